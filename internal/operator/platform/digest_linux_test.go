package platform

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/operator/platform/fileevents"
	"larchmere.example/blindlot/internal/wire/launch"
)

// mapWeights returns a writable mapping of a file that no descriptor holds open.
func mapWeights(t *testing.T, path string) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	return mapped
}

func TestNothingHidesAWriteThroughAMapping(t *testing.T) {
	for name, hide := range map[string]func(file, elsewhere string) error{
		"nothing": func(_, _ string) error { return nil },
		"touch":   func(file, _ string) error { return exec.Command("touch", file).Run() },
		"its former time and a link": func(file, elsewhere string) error {
			return errors.Join(os.Chtimes(file, longAgo, longAgo), os.Link(file, elsewhere))
		},
	} {
		for _, within := range []string{"/dev/shm", t.TempDir()} {
			for _, mapping := range []string{"is older than the launch", "stays", "ends"} {
				dir, err := os.MkdirTemp(within, "weights")
				defer os.RemoveAll(dir)
				file := filepath.Join(dir, "a")
				if err := errors.Join(err, os.WriteFile(file, []byte("a"), 0o600), os.Chtimes(file, longAgo, longAgo)); err != nil {
					t.Fatal(err)
				}
				var mapped []byte
				if mapping == "is older than the launch" {
					mapped = mapWeights(t, file)
					copy(mapped, "a") // The page is dirty, so a later write causes no fault.
				}
				time.Sleep(fileClockStep)
				files, err := measure(&launch.Model{Server: listed(t, file)}, true)
				if mapped == nil {
					if err != nil {
						t.Fatal(err)
					}
					mapped = mapWeights(t, file)
				}
				copy(mapped, "b")
				copy(mapped, "a")
				if mapping == "ends" {
					unix.Munmap(mapped)
				} else {
					defer unix.Munmap(mapped)
				}
				if err := hide(file, filepath.Join(dir, "b")); err != nil {
					t.Fatal(err)
				}
				if files.check() == nil {
					t.Errorf("in %s, with a mapping that %s, %s hid the write", within, mapping, name)
				}
			}
		}
	}
}

// afterMappedWrite writes a measured file through a mapping, and undoes that.
func afterMappedWrite(t *testing.T) (_ *measuredFiles, file string) {
	return fileChange{do: func(path, _ string) error {
		if !datesMappedWrites(path) {
			t.Skip("this file system does not date such a write")
		}
		mapped := mapWeights(t, path)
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
