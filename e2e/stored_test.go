package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// Each archive holds a cluster's, a phone's and a monitor's folders as one release left them, and is never made again.
// Seat 3 is retired in all. The node program is too large to keep, so its releases are revoked, and a line of text is the last.
//
// The programs run on a calendar that starts ten minutes after the archive was written. So on whatever day the test runs,
// no certificate, approval or key has expired, the stored tokens' epochs are open, and it is still the stored quota's day.
func TestEveryReleasesFoldersOpenWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the product again")
	}
	t.Parallel()
	for _, c := range []struct {
		folder, written  string
		releases, spends int
		hasHistory       bool // TestStoreADeployment wrote it
	}{
		{"v1", "2027-01-06T09:14:00Z", 2, 4, false},
		{"04e153e", "2027-01-08T13:09:00Z", 4, 48, true},
		{"68e117b", "2027-01-08T13:09:00Z", 4, 48, true},
		{"dd575e06", "2027-01-09T08:48:00Z", 4, 48, true},
		{"3c689641", "2027-01-10T04:22:00Z", 4, 48, true},
		{"a3474708", "2027-01-10T20:35:00Z", 4, 48, true},
	} {
		t.Run(c.folder, func(t *testing.T) {
			calendar := newCalendar(t) // before the turn, so that only the first compiles
			takeTurn(t)
			calendar.advance(time.Until(must(time.Parse(time.RFC3339, c.written))) + 10*time.Minute)
			s := openStored(t, c.folder, calendar)

			var o overview
			eventually(t, func() error {
				o = s.status()
				if o.Fleet.Ledger == nil || slices.ContainsFunc(o.Fleet.Ledger.Shards, func(s api.ShardStatus) bool { return s.Origin != lives.Sealed.String() || s.Voters < 3 }) {
					return fmt.Errorf("up has not yet taken the ledger out of life 0: %+v", o.Fleet.Ledger)
				}
				// Each token is on at least two replicas.
				return unless(o.Approval != nil && o.spends() >= 2*c.spends, "approval %v, and %d spends", o.Approval, o.spends())
			})
			if len(o.Fleet.Releases) != c.releases || o.Fleet.NotLive[3] != api.Retired || o.Approval.Roster.String() != "0-2" {
				t.Fatalf("the fleet came back as %+v, under %+v", o.Fleet, o.Approval)
			}
			for i, r := range o.Fleet.Releases {
				if text := i == c.releases-1; r.Revoked == text || slices.Contains(o.Approval.Releases, r.Measurement) != text {
					t.Errorf("release %d came back as %+v, under %+v", i, r, o.Approval)
				}
			}

			s.rollOutPresentNode()
			if c.hasHistory {
				var h history
				ok(t, json.Unmarshal(must(os.ReadFile(s.file("history.json"))), &h))
				if len(h.Spent) != c.spends || len(h.Unspent) != c.spends || h.Bought != storedQuota {
					t.Fatalf("the history has %d spent, %d unspent and %d bought tokens", len(h.Spent), len(h.Unspent), h.Bought)
				}
				s.checkController(h, o.Fleet)
				s.checkTokens(h)
				s.checkChats(h)
				s.do("verify", "--config", s.Device(), s.file("receipt.json"))
			}
			if r := s.askOnce("Is this still serious?"); r.LiveSeats != 3 || !s.root().Development() {
				t.Errorf("got %+v, under a trust root with %s", r, s.root().Extensions)
			}
			// The fleet has rolled back, and been under its floor. The monitor may say so, but must read its state and accept every entry.
			audit, err := s.try("monitor", "--config", s.Device(), "--state", s.file("monitor"), "--once")
			if err != nil && !strings.Contains(err.Error(), "alerts in force") || refusesStored.MatchString(audit) {
				t.Errorf("the monitor: %v: %s", err, audit)
			}
			v1 := &outsider{t: t, http: s.public()}
			ok(t, json.Unmarshal(must(os.ReadFile(s.Device())), &v1.root))
			v1.readView()
			if got := v1.ask(0, []byte("still?")); string(got) != digest([]byte("still?")) {
				t.Errorf("a client of version 1 got %q", got)
			}
		})
	}
}

var refusesStored = regexp.MustCompile(`is damaged|ALERT (fork|bad-entry|trust-root|unapproved-release)`)

// A stored is a fixture's deployment, which today's programs run.
type stored struct {
	*year
	unpacked string
}

func openStored(t *testing.T, folder string, c *calendar) stored {
	s := stored{&year{appTeam{fleet: newFleet(t)}, c, t}, t.TempDir()}
	ok(t, exec.Command("tar", "-xzf", filepath.Join("testdata", folder, "deployment.tar.gz"), "-C", s.unpacked).Run())
	ok(t, os.Rename(s.file("cluster"), s.dir))
	s.restart()
	// If another copy of the fixture has its ports, the folder reaches that one until up has moved it.
	eventually(t, func() error { _, err := os.Stat(s.Path("processes.json")); return err })
	return s
}

func (s stored) file(name string) string { return filepath.Join(s.unpacked, name) }

func (s stored) phone() *phone { return &phone{s.t, s.Device(), s.file("phone")} }

// public checks certificates at the calendar's time.
func (s stored) public() *http.Client {
	client := s.fleet.public()
	client.Transport.(*http.Transport).TLSClientConfig.Time = s.now
	return client
}

// wireAt returns a wire through a relay. It can mint no tokens.
func (s stored) wireAt(relay string) (*wire, error) {
	data, err := serve.Get(s.t.Context(), s.public(), relay+"/v1/view?size=0&root=1")
	if err != nil {
		return nil, err
	}
	v, err := view.Verify(s.root(), view.Memory{}, data, s.now())
	return &wire{view: v, relay: route{s.public(), relay}, now: s.now}, err
}

// once runs a command that must succeed at its first try, and returns its output.
func (s stored) once(args ...string) string {
	s.t.Helper()
	out, err := s.try(args...)
	ok(s.t, err)
	return out
}

func (s stored) askOnce(question string) (r report) {
	s.t.Helper()
	if out := s.once(s.phone().args("--json", question)...); json.Unmarshal([]byte(out), &r) != nil || r.Answer != digest([]byte(question)) {
		s.t.Fatalf("a wrong answer: %s", out)
	}
	return r
}

// rollOutPresentNode returns once every relay shows the three seats live.
func (s stored) rollOutPresentNode() {
	out := s.once("release", "publish", "--dir", s.dir, "--binary", filepath.Join(s.bin, "blindlot-node"), "--node-config", writeTemp(s.t, []byte("{}")))
	s.once("release", "rollout", "--dir", s.dir, out[strings.LastIndex(out, "\n")+1:])
	eventually(s.t, func() error {
		now := s.status().Fleet
		for _, relay := range s.root().Relays {
			if w, err := s.wireAt(relay); err != nil || w.view.Checkpoint().Size < now.LogSize {
				return fmt.Errorf("%s is behind: %w", relay, err)
			}
		}
		return unless(now.Live == 3 && len(now.Failing) == 0, "want 3 live seats: %+v", now)
	})
}

// checkController compares the first status after the opening with the last before the archive.
func (s stored) checkController(h history, got api.Status) {
	var want api.Status
	ok(s.t, json.Unmarshal(h.Fleet, &want))
	same := slices.EqualFunc(got.Releases, want.Releases, func(a, b api.Release) bool { return a.Measurement == b.Measurement && a.Index == b.Index })
	if !same || got.LogSize < want.LogSize || got.TokenEpoch != want.TokenEpoch || got.GatewayEpoch != want.GatewayEpoch {
		s.t.Errorf("the fleet was %+v, and came back as %+v", want, got)
	}
	if got.Rollout == nil || got.Rollout.Release != want.Rollout.Release || got.Rollout.Phase != want.Rollout.Phase {
		s.t.Errorf("the latest rollout was %+v, and came back as %+v", want.Rollout, got.Rollout)
	}
}

// checkTokens shows that spent tokens and quota stay spent, and that unspent tokens of the same two epochs are still good.
func (s stored) checkTokens(h history) {
	w := must(s.wireAt(s.root().Relays[0]))
	spend := func(tok []byte) error { return w.ask(w.relay, w.seal(0, must(token.Parse(tok)))) }
	for i := range h.Spent {
		ok(s.t, spend(h.Unspent[i]))
		wantProblem(s.t, "a token that the old release accepted", spend(h.Spent[i]), problem.TokenSpent)
	}
	drain := func(account string) int {
		return w.drain(s.root().Issuers, must(must(s.Accounts()).Mint(account, s.now().Add(time.Hour))))
	}
	if more := drain(drainedAccount); h.Bought+more > storedQuota {
		s.t.Errorf("an account with a quota of %d had bought %d tokens, and got %d more", storedQuota, h.Bought, more)
	}
	if drain("another account") == 0 {
		s.t.Error("the issuers sell no tokens")
	}
}

// checkChats shows that the phone's unanswered question goes back to the seat that was drawn for it,
// and that its open chat, which has no name, goes on at one seat that is drawn for its sender.
func (s stored) checkChats(h history) {
	ties := func() []*draw.Tie {
		return must(device.Read(s.t.Context(), must(device.OpenDir(s.file("phone"))))).Draws.Ties
	}
	before := ties()
	if len(before) == 0 || before[len(before)-1].Of != draw.OfRequest {
		s.t.Fatalf("the phone came back with the ties %+v", before)
	}
	question := before[len(before)-1]
	turns := fmt.Sprintf(`%s, {"role": "assistant", "content": %q}, {"role": "user", "content": "And now a fever."}]`, strings.TrimSuffix(openedChat, "]"), h.Reply)
	for range 2 {
		chatOnce(s.t, s.command(s.phone().proxyArgs()...), turns)
	}
	if daily := slices.DeleteFunc(ties(), func(t *draw.Tie) bool { return !t.Daily }); len(daily) != 1 || daily[0].Moves > 0 {
		s.t.Errorf("the chat went on under the ties %+v", daily)
	}
	if r := s.askOnce(unanswered); *r.Seat != int(question.Seat) {
		s.t.Errorf("the unanswered question was tied as %+v, and got %+v", question, r)
	}
}
