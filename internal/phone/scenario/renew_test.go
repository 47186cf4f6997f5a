package scenario

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// useFolder has the phone start again, with its storage in a folder.
func (p *phone) useFolder(t *testing.T, dir string) {
	storage, err := blindlot.DirStorage(dir)
	if err != nil {
		t.Fatal(err)
	}
	p.opts.Storage = storage
	p.restart()
}

// withFullWallet gives the phone a folder, and so many tokens that no refill is due for twenty more.
func (p *phone) withFullWallet(t *testing.T) (dir string) {
	dir = t.TempDir()
	p.useFolder(t, dir)
	p.answer("first")
	p.change(func(st *device.State) { st.Wallet.Used = 128 })
	if err := p.Refill(t.Context()); err != nil {
		t.Fatal(err)
	}
	time.Sleep(5 * time.Minute)
	return dir
}

// refuseTokens has the gateway refuse the next n tokens.
func refuseTokens(f *fabrictest.Fabric, n int) {
	f.Gateway = func(r fabrictest.Request) error {
		if r.Sealed && n > 0 {
			n--
			return problem.TokenExpired
		}
		return nil
	}
}

func TestAGatewayCannotSendAPhoneToAnIssuerUnnoticed(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.withFullWallet(t)
		batches := countBatches(f)
		for i := range 4 {
			refuseTokens(f, 3)
			p.answer(fmt.Sprint(i))
			p.restart()
		}
		if batches.Load() != 0 {
			t.Errorf("it bought %d batches", batches.Load())
		}
	})
}

func TestARestoredFolderFailsNoQuestionAndAnUnseenRestoreOne(t *testing.T) {
	for name, seen := range map[string]bool{"a copy of the folder": true, "a snapshot that leaves no trace": false} {
		restore := func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
			dir, backup := p.withFullWallet(t), t.TempDir()
			wallet := p.state().Wallet
			if err := os.CopyFS(backup, os.DirFS(dir)); err != nil {
				t.Fatal(err)
			}
			for i := range wallet.Tokens {
				p.answer(fmt.Sprint(i))
			}
			time.Sleep(5 * time.Minute)
			if seen {
				p.useFolder(t, backup)
			} else {
				p.change(func(st *device.State) { st.Wallet.Tokens = wallet.Tokens })
				p.fail("restored", blindlot.Unavailable)
			}
			for range 10 {
				p.answer("restored")
			}
		}
		t.Run(name, func(t *testing.T) { simulate(t, restore) })
	}
}

func TestARestoredStateFileFailsNoQuestion(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		file := p.withFullWallet(t) + "/" + device.StateRecord
		backup, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for i := range p.state().Wallet.Tokens {
			p.answer(fmt.Sprint(i))
		}
		time.Sleep(5 * time.Minute)
		if err := os.WriteFile(file, backup, 0o600); err != nil {
			t.Fatal(err)
		}
		for range 10 {
			p.answer("restored")
		}
	})
}

func TestARestoreOfMoreThanABatchFailsNoQuestion(t *testing.T) {
	for name, c := range map[string]struct {
		unspent  int
		issue    time.Duration
		restarts bool
		// refused is how many tokens of one question are refused, whether or not they are good.
		refused int
	}{
		"all of it spent":        {},
		"most of it spent":       {unspent: 10},
		"an issuer that is slow": {issue: 8 * time.Second},
		"an app that restarts":   {restarts: true},
		"a fresh token is lost":  {refused: 2},
	} {
		restore := func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			dir, backup := p.withFullWallet(t), t.TempDir()
			ask := func(what string, n int) {
				for i := range n {
					p.answer(fmt.Sprint(what, i))
					time.Sleep(100 * time.Millisecond)
				}
			}
			status, _ := p.Status()
			ask("first", status.Tokens-63)
			if err := errors.Join(p.Refill(t.Context()), os.CopyFS(backup, os.DirFS(dir))); err != nil {
				t.Fatal(err)
			}
			ask("lost", 127-c.unspent)
			time.Sleep(5 * time.Minute)
			p.useFolder(t, backup)
			ask("restored", 1)
			refuseTokens(f, c.refused)
			f.Intercept = func(req *http.Request) (*http.Response, error) {
				if req.URL.Path == token.RequestPath {
					time.Sleep(c.issue)
				}
				return nil, nil
			}
			for round := range 10 {
				ask(fmt.Sprint("later", round, "-"), 10)
				if c.restarts {
					p.useFolder(t, backup)
				}
			}
		}
		t.Run(name, func(t *testing.T) { simulate(t, restore) })
	}
}

func TestAGatewayCannotTimeTheRefillOfAProgramThatEndsEachTime(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var began time.Time
		var visits []time.Duration
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.URL.Path == token.RequestPath {
				visits = append(visits, time.Since(began))
			}
			return nil, nil
		}
		p.answer("first")
		p.Close()
		p.restart()
		visits = nil
		f.AfterSpend = func() bool { time.Sleep(700 * time.Millisecond); return true }
		for i := range 30 {
			began = time.Now()
			p.answer(fmt.Sprint(i))
			p.Close()
			p.restart()
		}
		for _, after := range visits {
			if after > 600*time.Millisecond {
				t.Errorf("a refill came %v after its question, when the gateway let that end", after)
			}
		}
		if len(visits) == 0 {
			t.Error("it never refilled")
		}
	})
}

func TestAGatewayCannotSendAnAppWithItsOwnStorageToAnIssuer(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		time.Sleep(5 * time.Minute)
		batches := countBatches(f)
		refuseTokens(f, 3)
		p.answer("q")
		if batches.Load() > 0 {
			t.Errorf("three refusals sent the phone to an issuer %d times", batches.Load())
		}
	})
}

// The phone sees just what it sees when a gateway lies.
func TestAnAppsOwnStorageThatIsRestoredWithItsStampFailsOneQuestion(t *testing.T) {
	simulate(t, func(_ *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.answer("first")
		backup, records := p.state().Wallet, map[string][]byte{}
		for _, name := range []string{"state", "stamp"} {
			records[name], _ = p.opts.Storage.Load(name)
		}
		for i := range backup.Tokens {
			p.answer(fmt.Sprint(i))
		}
		p.Close()
		for name, record := range records {
			p.opts.Storage.Save(name, record)
		}
		p.restart()
		p.fail("restored", blindlot.Unavailable)
		for range 3 * len(backup.Tokens) {
			p.answer("restored")
			time.Sleep(time.Second)
		}
	})
}

func TestARestoredWalletFailsNoQuestionInEitherOfTwoRegions(t *testing.T) {
	simulateRegions(t, euAndUS, nil, func(_ *testing.T, p *phone, f *fabrictest.Fabric) {
		askEach := func(questions int) {
			for _, region := range []string{"eu", "us"} {
				p.Close()
				f.Allowed = []string{region}
				p.restart()
				for i := range questions {
					p.answerIn(region, fmt.Sprint(i))
				}
				time.Sleep(5 * time.Minute)
			}
		}
		askEach(1)
		backup := p.state().Wallet
		askEach(8)
		p.change(func(st *device.State) { st.Wallet = backup })
		p.opts.Storage.Save("stamp", nil)
		askEach(2)
	})
}

// journal/bugs/timing-ties-an-account.md says why this is left.
func TestKnownIssueAQuestionThatWaitedForTokensFollowsThem(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("first")
		time.Sleep(5 * time.Minute)
		p.change(func(st *device.State) { st.Wallet.Tokens = nil })
		var issued, asked time.Time
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if req.URL.Path == token.RequestPath && issued.IsZero() {
				issued = time.Now()
			}
			return nil, nil
		}
		f.AfterSpend = func() bool { asked = time.Now(); return true }
		p.answer("q")
		known.Issue(t, asked.Sub(issued) < time.Second, "the question reached a gateway %v after its account reached an issuer", asked.Sub(issued))
	})
}

// The second question takes its first token before the first one's purchase casts doubt on the wallet.
func TestARestoredFolderFailsNeitherOfTwoQuestionsForTwoRegionsAtOnce(t *testing.T) {
	// The gateway of the second region holds one refusal until that purchase is over.
	for _, held := range []int{0, 1, 2, 3} {
		restore := func(t *testing.T, p *phone, f *fabrictest.Fabric) {
			dir, backup := t.TempDir(), t.TempDir()
			in := func(region, dir string) *phone {
				f.Allowed = []string{region}
				p := newPhone(t, f, blindlot.MemoryStorage())
				p.useFolder(t, dir)
				return p
			}
			askEach := func(questions int) {
				for _, region := range []string{"eu", "us"} {
					p := in(region, dir)
					for i := range questions {
						p.answerIn(region, fmt.Sprint(i))
					}
					time.Sleep(5 * time.Minute)
				}
			}
			askEach(1)
			if err := os.CopyFS(backup, os.DirFS(dir)); err != nil {
				t.Fatal(err)
			}
			askEach(8)

			eu, us := in("eu", backup), in("us", backup)
			var messages atomic.Int32
			bought := make(chan struct{})
			p.intercept(func(req *http.Request) (*http.Response, error) {
				if isMessage(req) && slices.Contains(f.Machines(1), req.URL.Host) && int(messages.Add(1)) == held {
					fabrictest.Heartbeat(req)
					<-bought
				}
				return nil, nil
			})
			go func() {
				defer close(bought)
				if _, err := eu.ask("one"); err != nil {
					t.Error(err)
				}
			}()
			_, err := us.ask("the other")
			if <-bought; err != nil {
				t.Error(err)
			}
		}
		t.Run(fmt.Sprint(held), func(t *testing.T) { simulateRegions(t, euAndUS, nil, restore) })
	}
}
