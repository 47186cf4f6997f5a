package keys

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/durable"
)

// A folder holds one file for each key, called EPOCH-TAG.key, with the key's secret in it.
// The tag is also the file's checksum.
type folder struct {
	path string
	// writing has room for one writer. Others give up with their context if the disk hangs.
	writing chan struct{}
	// synced is false after a failed write, which may have left a file that is not durable.
	synced bool
}

func newFolder(path string) *folder { return &folder{path: path, writing: make(chan struct{}, 1)} }

func (f *folder) file(name Name) string { return filepath.Join(f.path, name.String()+".key") }

// read returns the content of every key's file. That of an unreadable file is nil, and of no other.
func (f *folder) read() (map[Name][]byte, error) {
	files, err := os.ReadDir(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	secrets := map[Name][]byte{}
	for _, file := range files {
		var name Name
		var tag []byte
		if _, err := fmt.Sscanf(file.Name(), "%d-%x.key", &name.Epoch, &tag); err != nil {
			continue
		}
		copy(name.Tag[:], tag)
		if filepath.Base(f.file(name)) == file.Name() {
			if secrets[name], err = os.ReadFile(f.file(name)); err != nil {
				secrets[name] = nil
			}
		}
	}
	return secrets, nil
}

// replace makes the folder hold what wanted returns, durably. It reads every file, so it
// also mends those that have been damaged or removed. It calls wanted only once it is
// the one writer, so that a slow caller cannot bring back an erased key. wanted is given what the
// folder holds, and keeps a file as it is by listing it with a nil secret. If it gives an error too, keys are only erased.
func (f *folder) replace(ctx context.Context, wanted func(present map[Name][]byte) (map[Name][]byte, error)) error {
	select {
	case f.writing <- struct{}{}:
		defer func() { <-f.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	present, err := f.read()
	if err != nil {
		return err
	}
	secrets, unready := wanted(present)
	for name := range present {
		if _, keep := secrets[name]; !keep {
			f.synced = false
			err = errors.Join(err, os.Remove(f.file(name)))
		}
	}
	if unready != nil {
		return errors.Join(err, unready)
	}
	for name, secret := range secrets {
		if secret != nil && !bytes.Equal(present[name], secret) {
			f.synced = false
			err = errors.Join(err, durable.MkdirAll(f.path), durable.WriteFile(f.file(name), secret, 0o600))
		}
	}
	if err != nil || f.synced || len(present)+len(secrets) == 0 {
		return err
	}
	// A crash in the middle of a write leaves a secret under another name.
	err = errors.Join(durable.Sweep(f.path, "*.key"), durable.SyncDir(f.path))
	f.synced = err == nil
	return err
}
