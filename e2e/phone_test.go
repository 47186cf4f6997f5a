package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A phone is a config and a state folder for "blindlot ask".
type phone struct {
	t             testing.TB
	config, state string
}

// A report is what "ask --json" prints.
type report struct {
	Answer      string `json:"answer"`
	Hardware    string `json:"hardware"`
	Seat        *int   `json:"seat"`
	LiveSeats   int    `json:"live_seats"`
	Measurement string `json:"measurement"`
	Checkpoint  struct {
		Size uint64 `json:"size"`
		Root string `json:"root"`
	} `json:"checkpoint"`
	Draws    int `json:"draws"`
	Attempts int `json:"attempts"`
}

func newPhone(t testing.TB, config string) *phone {
	return &phone{t, config, filepath.Join(t.TempDir(), "not yet", "state")}
}

func (f *fleet) phone() *phone { return newPhone(f.t, f.Device()) }

// editJSON returns a JSON file's object with some keys replaced.
func editJSON(path string, changes map[string]any) []byte {
	var object map[string]any
	must(0, json.Unmarshal(must(os.ReadFile(path)), &object))
	for key, value := range changes {
		object[key] = value
	}
	return must(json.Marshal(object))
}

// with returns the same device under an edited config.
func (p *phone) with(changes map[string]any) *phone {
	return &phone{p.t, writeTemp(p.t, editJSON(p.config, changes)), p.state}
}

func (p *phone) args(more ...string) []string {
	return append([]string{"ask", "--config", p.config, "--state", p.state}, more...)
}

// try asks a new question, and fails the test only on a wrong answer.
func (p *phone) try(flags ...string) (r report, err error) {
	p.t.Helper()
	question := "Is " + rand.Text() + " serious?"
	res := run(p.args(append(flags, "--json", question)...)...)
	if res.code != 0 {
		return r, fmt.Errorf("ask: %+v", res)
	}
	if err := json.Unmarshal([]byte(res.stdout), &r); err != nil || r.Answer != digest([]byte(question)) {
		p.t.Fatalf("a wrong answer: %+v", res)
	}
	return r, nil
}

// ask asks a new question, which must get the right answer.
func (p *phone) ask() report {
	p.t.Helper()
	r, err := p.try()
	ok(p.t, err)
	return r
}

// askAfterABreak is ask within the 10 s that a break of the ledger may cost.
func (p *phone) askAfterABreak() report {
	p.t.Helper()
	r, err := p.try("--timeout", "10s")
	ok(p.t, err)
	return r
}

func (p *phone) askFile(question []byte) {
	p.t.Helper()
	if got := succeed(p.t, p.args("--raw", "--file", writeTemp(p.t, question))...); got != digest(question) {
		p.t.Errorf("a question of %d bytes got the wrong answer %q", len(question), got)
	}
}

// wantFailure checks that a command failed with that exit code, named the cause, and printed no answer.
func wantFailure(t testing.TB, r result, code int, cause string) {
	t.Helper()
	if r.code != code || r.stdout != "" || !strings.Contains(r.stderr, cause) {
		t.Errorf("got %+v, want exit %d for %q", r, code, cause)
	}
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}
