package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
)

// traces returns a marker as it might be written down. A question repeats its
// marker, whose length is no multiple of three, so base64 meets it in step.
func traces(marker string) [][]byte {
	m := []byte(marker)
	return [][]byte{m, hex.AppendEncode(nil, m), base64.StdEncoding.AppendEncode(nil, m[:24])}
}

func holds(data []byte, needles ...[]byte) bool {
	for _, needle := range needles {
		if bytes.Contains(data, needle) {
			return true
		}
	}
	return false
}

// memoryHolds searches the writable memory of one of the test's own processes.
func memoryHolds(pid int, needles ...[]byte) (bool, error) {
	regions, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return false, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return false, err
	}
	defer memory.Close()
	for line := range strings.Lines(string(regions)) {
		var start, end int64
		var mode string
		if fmt.Sscanf(line, "%x-%x %s", &start, &end, &mode); strings.HasPrefix(mode, "rw") {
			data := make([]byte, end-start)
			if n, _ := memory.ReadAt(data, start); holds(data[:n], needles...) {
				return true, nil
			}
		}
	}
	return false, nil
}

func TestMarkedQuestionsLeaveNoTrace(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 2)
	p, marker := f.phone(), rand.Text()
	needles := traces(marker)
	for _, repeats := range []int{3, 3, 1000, 100_000} {
		question := []byte(strings.Repeat(marker, repeats))
		p.askFile(question)
		needles = append(needles, []byte(digest(question)))
	}
	// A failed question is remembered, so that it can be asked again.
	cut := p.with(map[string]any{"relays": []string{f.root().Issuers[0]}})
	if r := run(cut.args("--timeout", "1s", strings.Repeat(marker, 4))...); r.code != 1 || holds([]byte(r.stderr), needles...) {
		t.Errorf("with no relay: %+v", r)
	}

	t.Run("on any disk or in any log", func(t *testing.T) {
		for _, dir := range []string{f.dir, p.state} {
			ok(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
				if data, _ := os.ReadFile(path); holds(append(data, path...), needles...) {
					t.Errorf("%s holds a question or an answer", path)
				}
				return nil
			}))
		}
	})

	t.Run("in any metric", func(t *testing.T) {
		for _, server := range f.processes() {
			if server.Role != mtls.Node && holds(must(f.admin(server.Name, "/metrics")), needles...) {
				t.Errorf("%s's metrics hold a question or an answer", server.Name)
			}
		}
	})

	search := func(t *testing.T, roles ...mtls.Role) {
		for _, process := range f.processes(roles...) {
			if sees, err := memoryHolds(process.PID, []byte(process.Addr)); err != nil {
				t.Skip("this system does not let the test read the memory of a", process.Role, err)
			} else if !sees {
				t.Fatalf("the search is blind: it misses %s's own address", process.Name)
			}
			if must(memoryHolds(process.PID, needles...)) {
				t.Errorf("%s's memory holds a question or an answer", process.Name)
			}
		}
	}
	t.Run("in the memory of a server on the way", func(t *testing.T) {
		search(t, mtls.Relay, mtls.Gateway, mtls.Issuer, mtls.Platform)
	})
	t.Run("in a restarted node's memory", func(t *testing.T) {
		for _, node := range f.processes(mtls.Node) {
			f.crashNode(node.Name)
		}
		f.awaitLive(2)
		f.phone().ask()
		search(t, mtls.Node)
	})
}

// The operator records a sealed question and keeps it from the node, so that its
// token stays good and no replay check has seen it.
func TestRecordedCiphertextIsUselessAfterARestart(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	w := f.wire()
	recorded := w.seal(0, w.token())
	ok(t, w.ask(w.relay, w.seal(0, w.token())))
	old := must(envelope.ParseHeader(recorded.envelope)).KeyID

	f.crashNode(f.processes(mtls.Node)[0].Name)
	var current attest.KeyID
	for _, gateway := range w.gateways {
		eventually(t, func() error {
			bundle, err := w.bundleVia(gateway, 0)
			if err != nil {
				return err
			}
			current = attest.KeyIDOf(must(attest.ParseBundle(bundle)).Quote.HPKEKey)
			return unless(current != old, "the seat has its old key")
		})
	}
	wantProblem(t, "as recorded", w.ask(w.relay, recorded), problem.StaleKey)
	recorded.envelope = bytes.Replace(recorded.envelope, old[:], current[:], 1)
	wantProblem(t, "relabelled for the new key", w.ask(w.relay, recorded), problem.Malformed)
	ok(t, w.ask(w.relay, w.seal(0, w.token())))
}
