package platform

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestAServerStartsWithACopyOfItsHomeAndAPath(t *testing.T) {
	seed := filepath.Join(t.TempDir(), "a $seed")
	kernel := filepath.Join(seed, ".cache", "kernel")
	if err := os.MkdirAll(filepath.Dir(kernel), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(kernel, []byte("compiled "), 0o444); err != nil {
		t.Fatal(err)
	}
	const script = `cat "$HOME/.cache/kernel" && echo again >>"$HOME/.cache/kernel" && echo "$0 $PATH"`
	for _, confined := range []bool{false, sandbox.Try() == nil} {
		for env, path := range map[string]string{"TZ=UTC": "/bin:/usr/bin:/bin:/usr/sbin:/sbin", "PATH=/bin": "/bin"} {
			s := server{dir: t.TempDir(), config: &launch.Model{Server: launch.File{Path: "/bin/sh"}, Args: []string{"-c", script, "{socket}"}, Env: []string{env}, Home: seed}}
			spec := s.spec(s.dir)
			if confined {
				spec = s.spec(sandbox.Home)
			}
			var out strings.Builder
			spec.Stdout, spec.Stderr, spec.Reads = &out, &out, []string{seed}
			process, err := sandbox.Start(spec, confined)
			if err != nil {
				t.Fatal(err)
			}
			if exit, want := process.Wait(), "compiled "+s.socket()+" "+path+"\n"; exit != (sandbox.Exit{}) || out.String() != want {
				t.Errorf("confined %v: %v, and printed %q, want %q", confined, exit, out.String(), want)
			}
		}
	}
}
