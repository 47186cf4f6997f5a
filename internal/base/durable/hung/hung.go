// Package hung tells a server that its disk hangs. A program that links it has every write of package durable watched.
package hung

import (
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
)

// hungAfter is longer than a write takes on a disk that is merely slow.
const hungAfter = 10 * time.Second

// writes holds the path of each write under way, by a *time.Time that says when it began.
var writes sync.Map

func init() { durable.Watch = watch }

// watch notes a write until done is called.
func watch(path string) (done func()) {
	began := time.Now()
	writes.Store(&began, path)
	return func() { writes.Delete(&began) }
}

// Check fails while a write in dir or below has been under way for too long.
func Check(dir string) error {
	for began, path := range writes.Range {
		below, err := filepath.Rel(dir, path.(string))
		if took := time.Since(*began.(*time.Time)); took > hungAfter && err == nil && filepath.IsLocal(below) {
			return fmt.Errorf("a write has hung for %v", took.Round(time.Second))
		}
	}
	return nil
}
