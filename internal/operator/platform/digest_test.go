package platform

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/platform/fileevents"
	"larchmere.example/blindlot/internal/wire/launch"
)

// fileClockStep is longer than the tick by which file systems date changes.
const fileClockStep = 30 * time.Millisecond

func listed(t *testing.T, path string) launch.File {
	digest, err := Digest(path)
	if err != nil {
		t.Fatal(err)
	}
	return launch.File{Path: path, SHA256: digest}
}

func TestAnyChangeToAMeasuredFolderIsNoticed(t *testing.T) {
	for name, change := range map[string]func(at func(string) string) error{
		"a new file":   func(at func(string) string) error { return os.WriteFile(at("v1/lib/new.py"), nil, 0o600) },
		"a new folder": func(at func(string) string) error { return os.Mkdir(at("v1/plugins"), 0o700) },
		"a link is moved": func(at func(string) string) error {
			return errors.Join(os.Remove(at("v1/lib/link")), os.Symlink("b", at("v1/lib/link")))
		},
		"the listed link is moved": func(at func(string) string) error {
			return errors.Join(os.Remove(at("current")), os.Symlink("v1/lib", at("current")))
		},
		"the listed link is moved and put back": func(at func(string) string) error {
			return errors.Join(os.Remove(at("current")), os.Symlink("v1/lib", at("current")), os.Remove(at("current")), os.Symlink("v1", at("current")))
		},
		"a folder above is moved and put back": func(at func(string) string) error {
			return errors.Join(os.Rename(at("."), at("../aside")), os.Rename(at("../aside"), at(".")))
		},
		"a copy that keeps size and time": func(at func(string) string) error {
			was, _ := os.Stat(at("v1/lib/a"))
			return errors.Join(os.WriteFile(at("v1/lib/a"), []byte("c"), 0o600), os.Chtimes(at("v1/lib/a"), was.ModTime(), was.ModTime()))
		},
	} {
		dir := t.TempDir()
		at := func(name string) string { return filepath.Join(dir, name) }
		err := errors.Join(os.MkdirAll(at("v1/lib"), 0o700), os.WriteFile(at("v1/lib/a"), []byte("a"), 0o600), os.WriteFile(at("v1/lib/b"), []byte("b"), 0o600),
			os.Symlink("a", at("v1/lib/link")), os.Symlink("v1", at("current")))
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(fileClockStep)
		files, err := measure(&launch.Model{Server: listed(t, at("v1/lib/b")), Files: []launch.File{listed(t, at("current"))}}, true)
		if err = errors.Join(err, files.check(), change(at)); err != nil {
			t.Fatal(err)
		}
		if files.check() == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

// The weights are a pipe here, so the test knows when the platform has come to them.
func TestAFileThatChangesWhileOthersAreHashedIsNotLaunched(t *testing.T) {
	template, weights := filepath.Join(t.TempDir(), "template"), filepath.Join(t.TempDir(), "weights")
	if err := errors.Join(os.WriteFile(template, []byte("approved"), 0o600), syscall.Mkfifo(weights, 0o600)); err != nil {
		t.Fatal(err)
	}
	model := &launch.Model{Server: listed(t, template), Files: []launch.File{{Path: weights, SHA256: fmt.Sprintf("%x", sha256.Sum256(nil))}}}
	go func() {
		pipe, _ := os.OpenFile(weights, os.O_WRONLY, 0)
		os.WriteFile(template, []byte("not approved"), 0o600)
		pipe.Close()
	}()
	if _, err := measure(model, true); err == nil || !strings.Contains(err.Error(), "template has changed") {
		t.Errorf("got %v", err)
	}
}

// A fileChange is done to a measured file, which holds "a". elsewhere is a free name in a folder that is not measured.
type fileChange struct {
	do func(file, elsewhere string) error
	// needsReports says that only Linux's inotify tells the change from one that must be judged otherwise.
	needsReports bool
}

var longAgo = time.Unix(1e9, 0)

// after measures a folder, and changes the file in it.
func (c fileChange) after(t *testing.T) (_ *measuredFiles, file string) {
	if c.needsReports && runtime.GOOS != "linux" {
		t.Skip("needs inotify")
	}
	file = filepath.Join(t.TempDir(), "a")
	if err := errors.Join(os.WriteFile(file, []byte("a"), 0o600), os.Chtimes(file, longAgo, longAgo)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(fileClockStep)
	files, err := measure(&launch.Model{Server: listed(t, filepath.Dir(file))}, true)
	if err = errors.Join(err, c.do(file, filepath.Join(t.TempDir(), "b"))); err != nil {
		t.Fatal(err)
	}
	return files, file
}

func touch(file, _ string) error { return exec.Command("touch", file, filepath.Dir(file)).Run() }

func touchAccessTime(file, _ string) error { return os.Chtimes(file, time.Now(), time.Time{}) }

func TestAFileThatWasNeverWrittenEndsNoNode(t *testing.T) {
	for name, change := range map[string]fileChange{
		"a new hard link": {do: os.Link},
		"a new mode":      {do: func(file, _ string) error { return os.Chmod(file, 0o644) }},
		"a new time":      {func(file, _ string) error { return os.Chtimes(file, time.Now(), time.Now()) }, true},
		"a hard link that came and went": {func(file, elsewhere string) error {
			return errors.Join(os.Link(file, elsewhere), os.Remove(elsewhere))
		}, true},
		"a hard link that is renamed, as by ln -f": {func(file, elsewhere string) error {
			return errors.Join(os.Link(file, elsewhere+"~"), os.Rename(elsewhere+"~", elsewhere))
		}, true},
		"a new access time alone": {touchAccessTime, true},
	} {
		t.Run(name, func(t *testing.T) {
			files, file := change.after(t)
			if !fileevents.Add(file).Complete() {
				t.Skip("this file system can be written with no report")
			}
			if err := errors.Join(files.check(), files.check(), change.do(file, filepath.Join(t.TempDir(), "c")), files.check()); err != nil {
				t.Error(err)
			}
			time.Sleep(fileClockStep)
			if os.WriteFile(file, []byte("b"), 0o600); files.check() == nil {
				t.Error("a write after it went unnoticed")
			}
		})
	}
}

// The folder is not measured here, so its other entries may change.
func TestOnlyTheListedNameOfAFileMustStayInPlace(t *testing.T) {
	if !fileevents.Add(t.TempDir()).Complete() {
		t.Skip("this file system can be written with no report")
	}
	for script, harmless := range map[string]bool{
		"touch b && ln -f a b":                         true,
		"ln a b && mv b c && rm c":                     true,
		"mv a b && echo x >a && mv b a":                false,
		"ln a b && rm a && echo x >a && ln -f b a":     false,
		"ln a b && echo x >c && mv c a && mv b a":      false,
		"ln a b && rm a && echo x >a && rm a; ln b a":  false,
		"ln a b && mv b c && printf x >c; printf a >c": false,
	} {
		for _, name := range []string{"a", "symlink"} {
			change := exec.Command("sh", "-c", script)
			change.Dir = t.TempDir()
			if err := errors.Join(os.WriteFile(filepath.Join(change.Dir, "a"), []byte("a"), 0o600), os.Symlink("a", filepath.Join(change.Dir, "symlink"))); err != nil {
				t.Fatal(err)
			}
			files, err := measure(&launch.Model{Server: listed(t, filepath.Join(change.Dir, name))}, true)
			if err = errors.Join(err, change.Run()); err != nil {
				t.Fatal(err)
			}
			if err := files.check(); (err == nil) != harmless {
				t.Errorf("with %s listed, %q gave %v", name, script, err)
			}
		}
	}
}

func TestAWriteIsNoticedEvenIfItIsUndone(t *testing.T) {
	rewrite := func(file, _ string) error {
		return errors.Join(os.WriteFile(file, []byte("b"), 0o600), os.WriteFile(file, []byte("a"), 0o600))
	}
	// Two runs of "cp -p" do this.
	keepingTime := func(file, _ string) error { return errors.Join(rewrite(file, ""), os.Chtimes(file, longAgo, longAgo)) }
	for name, change := range map[string]fileChange{
		"in place":               {do: rewrite},
		"with its time put back": {do: keepingTime},
		"behind a new time":      {do: func(file, _ string) error { return errors.Join(rewrite(file, ""), touch(file, "")) }},
		"behind a new mode":      {func(file, _ string) error { return errors.Join(keepingTime(file, ""), os.Chmod(file, 0o644)) }, true},
		"through a new hard link": {func(file, elsewhere string) error {
			return errors.Join(os.Link(file, elsewhere), keepingTime(elsewhere, ""))
		}, true},
		"by an equal copy": {do: func(file, elsewhere string) error {
			return errors.Join(os.WriteFile(elsewhere, []byte("a"), 0o600), os.Rename(elsewhere, file))
		}},
		"by moving the file back": {do: func(file, elsewhere string) error {
			return errors.Join(os.Rename(file, elsewhere), os.WriteFile(file, []byte("b"), 0o600), os.Rename(elsewhere, file), touch(file, ""))
		}},
		"of a file that came and went": {do: func(file, _ string) error {
			return errors.Join(os.WriteFile(file+".py", nil, 0o600), os.Remove(file+".py"), touch(file, ""))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if files, _ := change.after(t); files.check() == nil {
				t.Error("it went unnoticed")
			}
		})
	}
}
