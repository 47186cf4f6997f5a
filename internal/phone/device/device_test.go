package device

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/problem"
)

var at = time.UnixMilli(1_800_000_000_000)

func sampleOfVersion1() *State {
	return &State{
		Trust: Trust{Fleet: "fleet", Size: 9, Memory: []byte("view")},
		Draws: draw.State{
			Key:    [32]byte{1, 2, 3},
			Budget: 70,
			PoolState: draw.PoolState{
				Held:  &draw.Held{Pick: draw.Pick{Seat: 5, Live: 20}, At: at, Pinned: true},
				Alarm: draw.Alarm{Run: 3, Score: 6, Doublings: 1, LastDraw: at},
				Debt:  draw.MaxBudget - 70,
			},
			Ties: []*draw.Tie{{
				ID: 1, Key: draw.Digest{7}, Pick: draw.Pick{Seat: 6, Live: 19}, Drawn: at, Used: at, Expiry: at, Failed: true, Counted: true,
			}},
			LastTie: 1,
			Clock:   at,
		},
		Wallet: Wallet{Used: 11, Tokens: []Token{{Epoch: 4, Bytes: []byte("token")}}},
	}
}

func sampleOfVersion2() *State {
	s := sampleOfVersion1()
	s.Trust.Fetched = at.Add(time.Second)
	s.Overloaded = at.Add(2 * time.Second)
	s.Draws.Budget = -70
	s.Draws.Aside = 1
	s.Draws.Debt = draw.MaxBudget + 70 - draw.Unit
	s.Draws.Ties = nil // The record's one tie is an unnamed chat's, as in versions 3 and 4.
	s.Wallet.Tokens = append(s.Wallet.Tokens, Token{Epoch: 5, Bytes: []byte("tomorrow's"), Reserved: true})
	return s
}

func sampleOfVersion3() *State {
	s := sampleOfVersion2()
	s.Stamp = 12
	s.Draws.Waits = []time.Time{at.Add(5 * time.Second)}
	return s
}

func sampleOfVersion4() *State {
	s := sampleOfVersion3()
	s.Wallet.Tokens[0].Doubted = true
	s.Draws.Excess = draw.Excess{Sum: 17, Draws: at.Add(7 * time.Second), Follows: at.Add(8 * time.Second)}
	s.Draws.Held.Toll = -18
	return s
}

func sample() *State {
	s := sampleOfVersion4()
	request := draw.Tie{Pick: draw.Pick{Seat: 6, Live: 19, Release: [32]byte{8}}, Moves: 3, Drawn: at, Used: at, BarredSince: at.Add(3 * time.Second)}
	chat := request
	request.ID, request.Key, request.Started, request.Expiry = 2, draw.Digest{7}, at.Add(4*time.Second), at
	request.Failed, request.Counted, request.Claimed = true, true, true
	chat.ID, chat.Of, chat.Key, chat.Request, chat.Asked, chat.Continued, chat.Displaced = 1, draw.OfChat, draw.Digest{20}, 2, draw.Digest{7}, true, true
	s.Draws.Ties, s.Draws.LastTie = []*draw.Tie{&request, &chat}, 2
	return s
}

func sampleWithPools() *State {
	s := sample()
	s.Draws.Ties[0].Pool, s.Draws.Ties[1].Pool, s.Draws.Debt = 21, 21, 0
	*s.Draws.In(23) = draw.PoolState{
		Excess: draw.Excess{Sum: 24, Draws: at},
		Held:   &draw.Held{Pick: draw.Pick{Seat: 25, Live: 26, Pool: 23}, Toll: 27, At: at},
		Alarm:  draw.Alarm{Run: 2, LastDraw: at},
	}
	return s
}

func sampleWithLoss() *State {
	s := sample()
	s.Lost = []Loss{{"eu", s.Trust.Fetched}}
	return s
}

func sampleWithDebts() *State {
	s := sampleWithPools()
	s.Draws.Debt = 31
	for _, p := range s.Draws.Others {
		p.Debt = 64
	}
	return s
}

func sampleWithSenders() *State {
	s := sample()
	s.Draws.Ties[0].Sender, s.Draws.Ties[1].Sender = draw.Mark{33}, draw.Mark{33}
	return s
}

func sampleOfVersion6() *State {
	s := sampleWithDebts()
	s.Draws.Ties[0].FailingSince, s.Draws.Ties[1].FailingSince = at.Add(9*time.Second), at.Add(9*time.Second)
	return s
}

func sampleOfVersion7() *State {
	s := sampleOfVersion6()
	s.Wallet.Batches = 3
	return s
}

func sampleOfVersion8() *State {
	s := sampleOfVersion7()
	s.Lost = []Loss{{"eu", at}}
	s.Draws.Shelved, s.Draws.Ties[1].Shelved, s.Draws.Ties[1].Owed, s.Draws.Ties[1].Sender = true, true, true, draw.Mark{33}
	daily := draw.Pick{Seat: 34, Live: 35, Daily: true, Rostered: at.Add(time.Hour)}
	s.Draws.Ties = append(s.Draws.Ties, &draw.Tie{ID: 36, Of: draw.OfSender, Key: draw.Digest{37}, Pick: daily, Drawn: at, Used: at})
	s.Draws.Held.Rostered = at.Add(time.Minute)
	*s.Draws.In(daily.Account()) = draw.PoolState{Excess: draw.Excess{Sum: 38}, Debt: 39}
	return s
}

func TestVersion8OfAPageStillOpens(t *testing.T) {
	data, err := os.ReadFile(filepath.Join("testdata", "page-v8"))
	if err != nil {
		t.Fatal(err)
	}
	if got, err := parsePage(data); err != nil || !reflect.DeepEqual(got, sampleOfVersion8().Draws.Ties) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestEveryVersionStillOpens(t *testing.T) {
	for name, want := range map[string]*State{
		"state-v1": sampleOfVersion1(), "state-v2": sampleOfVersion2(), "state-v3": sampleOfVersion3(),
		"state-v4": sampleOfVersion4(), "state-v5": sample(), "state-v5-pools": sampleWithPools(), "state-v5-regions": sampleWithLoss(),
		"state-v5-debts": sampleWithDebts(), "state-v5-senders": sampleWithSenders(), "state-v6": sampleOfVersion6(),
		"state-v7": sampleOfVersion7(), "state-v8": sampleOfVersion8(),
	} {
		data, err := os.ReadFile(filepath.Join("testdata", name))
		if err != nil {
			t.Fatal(err)
		}
		got, err := Parse(data)
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave %+v, %v", name, got, err)
		}
	}
}

func sealed(body []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(body), crc32.Checksum(body, castagnoli))
}

func FuzzParse(f *testing.F) {
	for _, data := range [][]byte{sample().Marshal(), sampleWithPools().Marshal(), sampleWithLoss().Marshal(), sampleOfVersion8().Marshal()} {
		f.Add(data[:len(data)-crc32.Size])
	}
	earlier, _ := filepath.Glob("testdata/state-v*")
	for _, name := range earlier {
		data, _ := os.ReadFile(name)
		f.Add(data[:len(data)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		data := sealed(body)
		if s, err := Parse(data); err == nil && data[0] == version && !bytes.Equal(s.Marshal(), data) {
			t.Fatal("a state has two encodings")
		}
	})
}

func TestOnlyANewDeviceGetsABudget(t *testing.T) {
	for name, damage := range map[string]func(path string, data []byte) error{
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
		"emptied":   func(path string, _ []byte) error { return os.WriteFile(path, nil, 0o600) },
		"cut short": func(path string, data []byte) error { return os.WriteFile(path, data[:40], 0o600) },
		"flipped":   func(path string, data []byte) error { data[9] ^= 1; return os.WriteFile(path, data, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s, err := OpenDir(dir)
			if err != nil {
				t.Fatal(err)
			}
			st, err := Read(t.Context(), s)
			if err != nil || st.Draws.Budget != draw.MaxBudget {
				t.Fatalf("new device: %+v, %v", st, err)
			}
			if err := damage(filepath.Join(dir, StateRecord), st.Marshal()); err != nil {
				t.Fatal(err)
			}
			if st, err = Read(t.Context(), s); err != nil || st.Draws.Budget != 0 {
				t.Fatalf("after the damage: %+v, %v", st, err)
			}
		})
	}
}

func TestNewerStateIsLeftAlone(t *testing.T) {
	newer := sealed([]byte{version + 1})
	m := &Memory{records: map[string][]byte{StateRecord: newer}}
	if _, err := Read(t.Context(), m); !errors.Is(err, problem.UpdateApp) || !bytes.Equal(m.records[StateRecord], newer) {
		t.Fatalf("got %v", err)
	}
}

func TestAnUpdateEndsByItsDeadlineWhileTheStorageHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &hanging{goOn: make(chan struct{})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := Update(ctx, s, func(*State) error {
			t.Error("the change ran after its caller had left")
			return nil
		})
		if _, ok := errors.AsType[*StorageError](err); !ok || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
		close(s.goOn)
		synctest.Wait()
		if _, err := Read(t.Context(), s); err != nil {
			t.Errorf("once the storage is well: %v", err)
		}
	})
}

type hanging struct {
	Memory
	goOn chan struct{}
}

func (h *hanging) Load(name string) ([]byte, error) {
	<-h.goOn
	return h.Memory.Load(name)
}

func TestNoRelayCanCrowdOutTheProofOfAFork(t *testing.T) {
	s := new(Memory)
	keep := func(piece string, proven bool) {
		if err := KeepEvidence(t.Context(), s, []byte(piece), proven); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 4 * maxEvidence {
		keep(fmt.Sprint("doubt ", i), false)
		if i == 2*maxEvidence {
			keep("fork", true)
		}
	}
	if err := DropEvidence(t.Context(), s, func(piece []byte) bool { return string(piece) == "doubt 0" }); err != nil {
		t.Fatal(err)
	}
	pieces, err := Evidence(t.Context(), s)
	if err != nil || len(pieces) != maxEvidence-1 || string(pieces[0]) != "fork" || string(pieces[1]) != "doubt 1" {
		t.Fatalf("got %q, %v", pieces, err)
	}
}

// Processes count in one state until they are killed. No number is handed out twice, and none is lost.
func TestProcessesShareAStateAndDieAtAnyMoment(t *testing.T) {
	if dir := os.Getenv("DEVICE_TEST_DIR"); dir != "" {
		count(t, dir)
	}
	dir := t.TempDir()
	counted := make(chan []string)
	const processes = 6
	for i := range processes {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "DEVICE_TEST_DIR="+dir)
		out, err := cmd.StdoutPipe()
		if err == nil {
			err = cmd.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			var lines []string
			for s := bufio.NewScanner(out); s.Scan(); {
				if lines = append(lines, s.Text()); len(lines) == 10+3*i {
					_ = cmd.Process.Kill()
				}
			}
			_ = cmd.Wait()
			counted <- lines
		}()
	}
	seen := map[string]bool{}
	for range processes {
		for _, n := range <-counted {
			if seen[n] {
				t.Errorf("%q was handed out twice", n)
			}
			seen[n] = true
		}
	}
	s, _ := OpenDir(dir)
	if files, _ := os.ReadDir(dir); len(files) != 4 {
		t.Errorf("the folder holds %v", files)
	}
	st, err := Read(t.Context(), s)
	if err != nil || len(seen) < 10*processes || st.Trust.Size < uint64(len(seen)) || st.Draws.Budget != draw.MaxBudget {
		t.Fatalf("%d numbers handed out; state %+v, %v", len(seen), st, err)
	}
}

func count(t *testing.T, dir string) {
	s, err := OpenDir(dir)
	for err == nil {
		var n uint64
		if err = Update(t.Context(), s, func(st *State) error { st.Trust.Size++; n = st.Trust.Size; return nil }); err == nil {
			fmt.Println(n)
		}
	}
	t.Fatal(err)
}

// An app may remove its folder once Close has returned, and Close ends a refill by its context.
func TestAnUpdateWhoseContextHasEndedLeavesTheStorageAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		s := &lockCounter{Storage: new(Memory)}
		err := Update(ctx, s, func(*State) error { return nil })
		synctest.Wait()
		if !errors.Is(err, context.Canceled) || s.locks != 0 {
			t.Errorf("got %v, and %d locks", err, s.locks)
		}
	})
}

type lockCounter struct {
	Storage
	locks int
}

func (s *lockCounter) Lock() error {
	s.locks++
	return s.Storage.Lock()
}
