package platform

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/wire/launch"
)

func TestAWriteThroughAMappingIsNoticed(t *testing.T) {
	for _, dir := range []string{"/dev/shm", t.TempDir()} {
		file, err := os.CreateTemp(dir, "weights")
		if err != nil {
			t.Fatal(err)
		}
		defer os.Remove(file.Name())
		defer file.Close()
		file.WriteString("weights")
		mapped, err := unix.Mmap(int(file.Fd()), 0, 7, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Munmap(mapped)
		mapped[0] = 'W' // the page is dirty before the launch, so a later write causes no fault
		time.Sleep(fileClockStep)
		files, err := measure(&launch.Model{Server: listed(t, file.Name())}, true)
		if err != nil {
			t.Fatal(err)
		}
		mapped[1] = 'E'
		if files.check() == nil {
			t.Errorf("a write in %s went unnoticed", dir)
		}
	}
}

func TestAnUndoneWriteThroughAMappingIsNoticedForGood(t *testing.T) {
	files, file := fileChange{do: func(path, _ string) error {
		if !datesMappedWrites(path) {
			t.Skip("this file system does not date such a write")
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		copy(mapped, "b")
		copy(mapped, "a")
		return unix.Munmap(mapped)
	}}.after(t)
	if files.check() == nil {
		t.Error("it went unnoticed")
	}
	if err := touch(file, ""); err != nil || files.check() == nil {
		t.Errorf("a later touch excused it, or failed with %v", err)
	}
}
