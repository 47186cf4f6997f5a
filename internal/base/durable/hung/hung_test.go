package hung

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
)

// Opening a named pipe that has no writer hangs as a dead disk does.
func TestAWriteThatHangsIsReportedUntilItEnds(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "pipe")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Skip("no named pipes here:", err)
	}
	began, ended := time.Now(), make(chan error)
	go func() { ended <- durable.SyncDir(pipe) }()
	for Check(dir) == nil && time.Since(began) < 6*hungAfter {
		time.Sleep(50 * time.Millisecond)
	}
	if err := Check(dir); err == nil || time.Since(began) < hungAfter {
		t.Errorf("after %v: %v", time.Since(began), err)
	}
	if err := Check(t.TempDir()); err != nil {
		t.Error("in another folder:", err)
	}
	writer, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	<-ended
	if err := Check(dir); err != nil {
		t.Error("once it has ended:", err)
	}
}
