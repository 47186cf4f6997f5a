// Package sweep clears a server's folders of the files that writes left when they were cut short.
package sweep

import (
	"io/fs"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/durable"
)

// Tree is durable.Sweep for every file below dir. It passes over what it cannot read or remove, such as lost+found.
func Tree(dir string) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() {
			_ = durable.Sweep(filepath.Join(dir, name), "*")
		}
		return nil
	})
}
