package platform

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/operator/platform/fileevents"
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

// afterMappedWrite writes a measured file through a mapping, and undoes that.
func afterMappedWrite(t *testing.T) (_ *measuredFiles, file string) {
	return fileChange{do: func(path, _ string) error {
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
}

func TestOneNewTimeHidesNoWriteThroughAMapping(t *testing.T) {
	for name, times := range map[string][2]time.Time{"a new access time": {time.Now(), {}}, "the former modified time": {{}, longAgo}} {
		files, file := afterMappedWrite(t)
		if err := os.Chtimes(file, times[0], times[1]); err != nil || files.check() == nil {
			t.Errorf("%s hid it, or failed with %v", name, err)
		}
	}
}

func TestWithNoWatchAWriteCannotHideBehindItsFormerTime(t *testing.T) {
	files, file := fileChange{do: func(file, _ string) error {
		return errors.Join(os.WriteFile(file, []byte("a"), 0o600), os.Chtimes(file, longAgo, longAgo))
	}}.after(t)
	for path := range files.watches {
		files.watches[path] = &fileWatch{Watch: fileevents.Add(file + ".missing")}
	}
	if files.check() == nil {
		t.Error("it went unnoticed")
	}
}

func TestAnUndoneWriteThroughAMappingIsNoticedForGood(t *testing.T) {
	files, file := afterMappedWrite(t)
	if files.check() == nil {
		t.Error("it went unnoticed")
	}
	if err := touch(file, ""); err != nil || files.check() == nil {
		t.Errorf("a later touch excused it, or failed with %v", err)
	}
}
