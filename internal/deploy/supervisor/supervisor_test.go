package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func sleeper(t *testing.T) Spec {
	return Spec{Name: "sleeper", Argv: []string{"sleep", "60"}, Log: filepath.Join(t.TempDir(), "log")}
}

func TestRestartsTheDeadButNotTheKilled(t *testing.T) {
	exits := make(chan Exit, 2)
	s, err := New(Options{Restart: true, OnExit: func(e Exit) { exits <- e }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close(0)
	if err := s.Start(sleeper(t)); err != nil {
		t.Fatal(err)
	}
	first, _ := s.PID("sleeper")
	syscall.Kill(first, syscall.SIGKILL)
	if e := <-exits; e.Asked {
		t.Error("a death from outside was reported as asked for")
	}
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if pid, running := s.PID("sleeper"); running && pid != first {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the server was not restarted")
		}
	}

	s.Kill("sleeper")
	if e := <-exits; !e.Asked {
		t.Error("Kill was not reported as asked for")
	}
	time.Sleep(4 * firstBackoff)
	if _, running := s.PID("sleeper"); running {
		t.Error("a killed server was restarted")
	}
}

// The test runs itself as a supervisor whose paused child and grandchild hold a pipe open.
// The pipe ends only when all of them have.
func TestGroupDiesWithItsOwner(t *testing.T) {
	if os.Getenv("BE_THE_OWNER") != "" {
		group, _ := NewGroup()
		child := exec.Command("/bin/sh", "-c", "sleep 60 & echo started; kill -s STOP $$")
		child.Stdout = os.Stdout
		if err := group.Start(child); err != nil {
			fmt.Println(err)
		}
		time.Sleep(time.Minute)
		group.Close()
		return
	}
	r, w, _ := os.Pipe()
	owner := exec.Command(os.Args[0], "-test.run=^TestGroupDiesWithItsOwner$")
	owner.Env, owner.Stdout = append(os.Environ(), "BE_THE_OWNER=1"), w
	if err := owner.Start(); err != nil {
		t.Fatal(err)
	}
	w.Close()
	r.SetReadDeadline(time.Now().Add(30 * time.Second))
	line, _ := bufio.NewReader(r).ReadString('\n')
	owner.Process.Kill()
	owner.Wait()
	if line != "started\n" {
		t.Fatalf("the owner said %q", line)
	}
	if _, err := io.ReadAll(r); err != nil {
		t.Errorf("a member outlived the group's owner: %v", err)
	}
}
