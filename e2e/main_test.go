package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// patience bounds each wait, for things that should take seconds at most.
var patience = 90 * time.Second

// bin holds the product's binaries.
var bin string

func TestMain(m *testing.M) {
	// BLINDLOT_BIN names a folder of binaries that are built already.
	if bin = os.Getenv("BLINDLOT_BIN"); bin != "" {
		os.Exit(m.Run())
	}
	var err error
	if bin, err = os.MkdirTemp("", "blindlot-e2e-"); err == nil {
		build := exec.Command("go", "build", "-o", bin, "../cmd/blindlot", "../cmd/blindlot-node")
		build.Stderr = os.Stderr
		err = build.Run()
	}
	code := 1
	if err == nil {
		code = m.Run()
	} else {
		fmt.Fprintln(os.Stderr, "building the binaries:", err)
	}
	os.RemoveAll(bin)
	os.Exit(code)
}

// must returns v. An error is a fault in the test's own preparations.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits until check returns nil.
func eventually(t testing.TB, check func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Since(start) > patience {
			t.Fatal("gave up waiting:", err)
		}
	}
}

func unless(good bool, format string, args ...any) error {
	if good {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// digest is the built-in inference's answer, worked out from its definition.
func digest(question []byte) string {
	h := sha256.Sum256(question)
	for range 10_000 {
		h = sha256.Sum256(h[:])
	}
	return hex.EncodeToString(h[:])
}

func command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, filepath.Join(bin, "blindlot"), args...)
}

// A result is how a command ended.
type result struct {
	code           int
	stdout, stderr string
}

func run(args ...string) result {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := command(ctx, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cmd.Run()
	return result{cmd.ProcessState.ExitCode(), strings.TrimSpace(stdout.String()), strings.TrimSpace(stderr.String())}
}

// succeed runs a command that must exit 0, and returns its output.
func succeed(t testing.TB, args ...string) string {
	t.Helper()
	r := run(args...)
	if r.code != 0 {
		t.Fatalf("blindlot %s: %+v", strings.Join(args, " "), r)
	}
	return r.stdout
}

func writeTemp(t testing.TB, data []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	ok(t, os.WriteFile(path, data, 0o700))
	return path
}
