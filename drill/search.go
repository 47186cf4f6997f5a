package drill

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
)

// searchForPlaintext looks for the start of a question in all that this host's servers and nodes
// have written. They are still running, so a file may go while it is read.
func (h *host) searchForPlaintext(ctx context.Context) (leaks []record.Record) {
	logs := h.rig.Folder().Path("logs")
	roots := []string{logs, h.rig.TempDir()}
	for _, m := range h.machines() {
		roots = append(roots, h.rig.Folder().Data(m))
	}
	for _, root := range roots {
		_ = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || isProgram(entry) {
				return nil //nolint:nilerr // the file has gone
			}
			path, where := filepath.Join(root, name), filepath.Join(filepath.Base(root), name)
			if holdsPlaintext(path) {
				leaks = append(leaks, &record.Leak{Where: where})
			}
			if root == logs && tellsOfTrap(path) {
				leaks = append(leaks, &record.Breach{Promise: record.Written, What: where + " tells of a node that opened a file for writing"})
			}
			return nil
		})
	}
	return append(leaks, h.searchOpenFiles(ctx)...)
}

// isProgram spares the search a platform's copies of the releases, which it checks by their digests.
func isProgram(entry fs.DirEntry) bool {
	info, err := entry.Info()
	return err == nil && info.Mode().Perm() == 0o500
}

// searchOpenFiles looks in the files that nodes opened for writing before their trap was set, deleted ones too.
// Only root may list them.
func (h *host) searchOpenFiles(ctx context.Context) (leaks []record.Record) {
	searched := map[int]bool{} // Thin nodes share a process.
	for _, p := range h.rig.Processes(ctx) {
		if p.Seat == nil || !p.Running || searched[p.PID] {
			continue
		}
		searched[p.PID] = true
		descriptors := fmt.Sprintf("/proc/%d/fd", p.PID)
		entries, _ := os.ReadDir(descriptors) // none if it has ended
		for _, entry := range entries {
			path := filepath.Join(descriptors, entry.Name())
			// Standard error is the platform's log, which has been searched.
			if entry.Name() != "2" && isWritableFile(path) && holdsPlaintext(path) {
				name, _ := os.Readlink(path) // only for the message
				leaks = append(leaks, &record.Leak{Where: fmt.Sprintf("%s, which %s has open", name, p.Name)})
			}
		}
	}
	return leaks
}

// isWritableFile takes a link in /proc/PID/fd, whose own mode says how the file was opened.
func isWritableFile(descriptor string) bool {
	link, linkErr := os.Lstat(descriptor)
	file, fileErr := os.Stat(descriptor)
	return linkErr == nil && fileErr == nil && link.Mode()&0o200 != 0 && file.Mode().IsRegular()
}

func holdsPlaintext(path string) (found bool) {
	if f, err := os.Open(path); err == nil {
		defer f.Close()
		_, _ = io.Copy(&engine.Watch{Found: func() { found = true }, Encoded: true}, f)
	}
	return found
}

// trappedWords are in a platform's log if trapFileWrites has ended one of its nodes.
var trappedWords = []byte(syscall.SIGSYS.String())

func tellsOfTrap(log string) bool {
	f, err := os.Open(log)
	if err != nil {
		return false
	}
	defer f.Close()
	for lines := bufio.NewScanner(f); lines.Scan(); {
		if bytes.Contains(lines.Bytes(), trappedWords) {
			return true
		}
	}
	return false
}
