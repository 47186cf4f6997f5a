package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
)

const day = 24 * time.Hour

// A year is a fleet on a calendar, with the people who look after it.
type year struct {
	appTeam
	*calendar
	t *testing.T
}

// try runs a command at the calendar's time.
func (y *year) try(args ...string) (string, error) {
	var stderr strings.Builder
	cmd := y.command(args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("day %d: blindlot %s: %w: %s%s", int(y.ahead/day), strings.Join(args, " "), err, out, &stderr)
	}
	return strings.TrimSpace(string(out)), err
}

// do repeats a command until it succeeds, since the fleet may still be waking from a jump.
func (y *year) do(args ...string) (out string) {
	y.t.Helper()
	eventually(y.t, func() (err error) {
		out, err = y.try(args...)
		return err
	})
	return out
}

func (y *year) ask(state string) {
	y.t.Helper()
	question := fmt.Sprint("Day ", int(y.ahead/day))
	if got := y.do("ask", "--config", y.Device(), "--state", state, "--timeout", "10s", question); got != digest([]byte(question)) {
		y.t.Fatalf("%s: a wrong answer: %s", question, got)
	}
}

func (y *year) status() (o overview) {
	ok(y.t, json.Unmarshal([]byte(y.do("status", "--dir", y.dir, "--json")), &o))
	return o
}

func (y *year) restart() {
	if y.up != nil {
		y.up.stop(syscall.SIGTERM)
	}
	y.up = spawn(y.t, y.command("up", "--dir", y.dir), y.Path("up.txt"))
}

func (y *year) provision(step string, flags ...string) {
	y.t.Helper()
	y.do(append([]string{"provision", step, "--topology", y.Topology(), "--dir", y.dir}, flags...)...)
}

// signed has the app team draft and sign an approval or a trust root, and the operator publish it.
func (y *year) signed(kind string, flags ...string) {
	y.t.Helper()
	proposal := y.Path("proposal.json")
	y.do(append([]string{kind, "draft", "--config", y.Device(), "--out", proposal}, flags...)...)
	for _, n := range []int{1, 2} {
		y.do(kind, "sign", "--key", y.key(n), proposal)
	}
	y.do(kind, "publish", "--dir", y.dir, proposal)
}

// left returns the time until the first expiry that a metric gives on any server.
func (y *year) left(metric string) time.Duration {
	least := 100 * 365 * day
	for _, p := range y.processes() {
		if p.Admin == "" {
			continue
		}
		metrics, _ := y.admin(p.Name, "/metrics")
		for _, found := range regexp.MustCompile(`(?m)^`+metric+`\S* ([1-9]\S*)$`).FindAllSubmatch(metrics, -1) {
			least = min(least, time.Unix(int64(must(strconv.ParseFloat(string(found[1]), 64))), 0).Sub(y.now()))
		}
	}
	return least
}

const (
	certificateExpiry = "blindlot_certificate_expiry_timestamp_seconds"
	approvalExpiry    = "blindlot_controller_approval_expiry_timestamp_seconds"
)

// The fleet lives through 400 days, twenty at a time, with the manual's jobs done on
// schedule. Then everybody forgets them, and the same jobs bring it back.
func TestFourHundredDays(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the product again")
	}
	takeTurn(t)
	c := newCalendar(t)
	f := prepareFleet(t, 3, func(top *topology.Topology) { top.CertificateLife = 0 })
	f.provision("all", "--renew")
	y := &year{appTeam{fleet: f}, c, t}
	daily, sleeper := t.TempDir(), t.TempDir()
	y.restart()
	y.ask(sleeper)
	y.appTeam = f.takeKeysOffline()

	operator := []string{"--party", string(provision.Operator)}
	rotation := func(step, key string) {
		y.provision(step, append(operator, "--key", key)...)
		y.provision("all")
	}
	jobs := map[int]func(){
		40: func() {
			said := strings.Fields(y.do("release", "publish", "--dir", y.dir, "--binary", filepath.Join(c.bin, "blindlot-node"),
				"--node-config", writeTemp(t, []byte(`{"slots": 9}`))))
			y.signed("approval", "--add", said[len(said)-1])
			y.do("release", "rollout", "--dir", y.dir, said[len(said)-1])
		},
		80:  func() { rotation("rotate", "digest"); y.restart() },
		100: func() { rotation("activate", "digest"); y.restart() },
		// Each jump is one turn of the token key, however many days it spans.
		180: func() { rotation("retire", "digest"); y.restart() },
		200: func() {
			rotation("rotate", "tls")
			y.restart()
			y.signed("trust-root", "--from", y.Path("trust-root.proposed.json"))
		},
		220: func() { rotation("activate", "tls") },
		240: func() {
			rotation("retire", "tls")
			y.signed("trust-root", "--from", y.Path("trust-root.proposed.json"))
		},
	}
	epochs := y.status().Fleet
	for today := 20; today <= 400; today += 20 {
		began := time.Now()
		c.advance(20 * day)
		y.ask(daily)
		t.Logf("day %d: answered %s after the jump", today, time.Since(began).Round(time.Second))
		eventually(t, func() error {
			s := y.status().Fleet
			rotated := s.TokenEpoch > epochs.TokenEpoch && s.GatewayEpoch > epochs.GatewayEpoch
			if rotated {
				epochs = s
			}
			return unless(rotated, "day %d: the keys have not rotated: %+v", today, s)
		})
		// These are the alerts' thresholds.
		if certificates, approval := y.left(certificateExpiry), y.left(approvalExpiry); certificates < 21*day || approval < 29*day {
			t.Errorf("day %d: the certificates have %s left, and the approval %s", today, certificates, approval)
		}
		if today%30 < 20 {
			y.provision("all")
		}
		if today%60 == 0 {
			y.signed("approval")
		}
		if job := jobs[today]; job != nil {
			job()
			y.ask(daily)
		}
	}
	y.ask(sleeper)
	y.ask(t.TempDir())

	c.advance(70 * day)
	eventually(t, func() error {
		_, err := y.try("ask", "--config", y.Device(), "--state", daily, "--timeout", "10s", "too late")
		return unless(err != nil && strings.Contains(err.Error(), "exit status 3"), "with an expired approval: %v", err)
	})
	if certificates, approval := y.left(certificateExpiry), y.left(approvalExpiry); certificates > 21*day || approval > 0 {
		t.Errorf("no alert fires: the certificates have %s left, and the approval %s", certificates, approval)
	}
	c.advance(30 * day)
	if _, err := y.admin("gateway-1", "/readyz"); err == nil {
		t.Error("a gateway is ready with an expired certificate")
	}
	y.provision("all")
	y.signed("approval")
	y.ask(daily)
}
