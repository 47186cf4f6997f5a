package known

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

var play = flag.Bool("play", false, "run the scripts, which need Linux, root and Python")

// The scripts of stranded chats wait over ten minutes, and some wait for their minute of the hour.
const scriptTime = 45 * time.Minute

// Some bugs show only by chance, so a script that passes is reported and fails nothing.
func TestKnownIssues(t *testing.T) {
	files, err := os.ReadDir("testdata")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		if file.IsDir() {
			continue
		}
		t.Run(file.Name(), func(t *testing.T) {
			if !*play {
				t.Skip(`expected to fail: "make known" runs it`)
			}
			t.Parallel()
			if figure, err := runScript(t, file.Name()); err != nil {
				t.Skipf("failed, as expected (%v): %s", err, figure)
			} else {
				t.Logf("the bug did not show: %s", figure)
			}
		})
	}
}

// runScript returns a script's last line. It gets a copy of the source, since it builds there.
func runScript(t *testing.T, name string) (figure string, err error) {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	// Not t.TempDir, whose names are too long for sockets, and which fails the test if a script leaves a file in use.
	dir, err := os.MkdirTemp("", "known")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	copying := exec.Command("sh", "-c", `tar -c --exclude=./bin --exclude=./scratch --exclude=./.tools --exclude=node_modules . | tar -x -C "$0"`, dir)
	copying.Dir = root
	if out, err := copying.CombinedOutput(); err != nil {
		t.Fatalf("copying the source: %v: %s", err, out)
	}
	ctx, cancel := context.WithTimeout(t.Context(), scriptTime)
	defer cancel()
	script := exec.CommandContext(ctx, filepath.Join(root, "e2e/known/testdata", name))
	script.Dir, script.WaitDelay, script.SysProcAttr = dir, 30*time.Second, &syscall.SysProcAttr{Setpgid: true}
	script.Cancel = func() error { return syscall.Kill(-script.Process.Pid, syscall.SIGTERM) }
	out, err := script.CombinedOutput()
	text := strings.TrimSpace(string(out))
	return text[strings.LastIndex(text, "\n")+1:], err
}
