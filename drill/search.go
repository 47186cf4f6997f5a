package drill

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
)

// searchForPlaintext looks for the start of a question in all that this host's servers and nodes
// have written. They are still running, so a file may go while it is read.
func (h *host) searchForPlaintext() (leaks []record.Record) {
	roots := []string{h.rig.Folder().Path("logs")}
	for _, m := range h.machines() {
		roots = append(roots, h.rig.Folder().Data(m))
	}
	for _, root := range roots {
		disk := os.DirFS(root)
		_ = fs.WalkDir(disk, ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && holdsPlaintext(disk, name) {
				leaks = append(leaks, &record.Leak{Where: filepath.Join(filepath.Base(root), name)})
			}
			return nil
		})
	}
	return leaks
}

func holdsPlaintext(disk fs.FS, name string) (found bool) {
	if f, err := disk.Open(name); err == nil {
		defer f.Close()
		_, _ = io.Copy(&engine.Watch{Found: func() { found = true }, Encoded: true}, f)
	}
	return found
}
