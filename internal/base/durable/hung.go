package durable

import (
	"fmt"
	"sync"
	"time"
)

// hungAfter is longer than a write takes on a disk that is merely slow.
const hungAfter = 10 * time.Second

// writes holds a *time.Time for each write under way: when it began.
var writes sync.Map

// watch notes a write until done is called.
func watch() (done func()) {
	began := time.Now()
	writes.Store(&began, nil)
	return func() { writes.Delete(&began) }
}

// Hung fails while one of this process's writes through the package has been under way for too long.
func Hung() error {
	for began := range writes.Range {
		if took := time.Since(*began.(*time.Time)); took > hungAfter {
			return fmt.Errorf("a write has hung for %v", took.Round(time.Second))
		}
	}
	return nil
}
