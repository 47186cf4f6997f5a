package durable

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// Opening a named pipe that has no writer hangs as a dead disk does.
func TestAWriteThatHangsIsReportedUntilItEnds(t *testing.T) {
	pipe := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Skip("no named pipes here:", err)
	}
	began, ended := time.Now(), make(chan error)
	go func() { ended <- SyncDir(pipe) }()
	for Hung() == nil && time.Since(began) < 6*hungAfter {
		time.Sleep(50 * time.Millisecond)
	}
	if err := Hung(); err == nil || time.Since(began) < hungAfter {
		t.Errorf("after %v: %v", time.Since(began), err)
	}
	writer, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	<-ended
	if err := Hung(); err != nil {
		t.Error("once it has ended:", err)
	}
}
