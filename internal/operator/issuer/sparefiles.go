package issuer

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
)

// sparesDir is in the data folder. It has a folder for each day, and in that summed files with a line of JSON for each account.
const sparesDir = "spare-slots"

// spareFiles stores accounts' spare slots, for one goroutine. One fault of the ledger fails thousands of requests,
// so all the entries that a sweep changes in a day share one new file, and its syncs. A file goes once all its entries are out of date.
type spareFiles struct {
	dir  string
	days map[uint32]*spareDay
	// pruned is the latest day for which the old ones have been removed.
	pruned uint32
}

type spareDay struct {
	// unstored has the entries that have yet to reach the disk. It is nil for an account that needs none any more.
	unstored map[shortID][]byte
	// paths has the files that each account needs, and needed counts the accounts that need each file.
	paths  map[shortID][]string
	needed map[string]int
}

// openSpareFiles calls found with each entry that is stored. A file that is damaged costs its accounts their spare slots.
func openSpareFiles(dataDir string, found func(s spares, entry []byte)) *spareFiles {
	f := &spareFiles{dir: filepath.Join(dataDir, sparesDir), days: map[uint32]*spareDay{}}
	names, _ := fs.Glob(os.DirFS(f.dir), "*/*") // the pattern is well formed
	for _, name := range names {
		path := filepath.Join(f.dir, name)
		content, _ := summed.Read(path) // nil if it is damaged
		for entry := range bytes.SplitSeq(content, []byte("\n")) {
			if s := (spares{}); json.Unmarshal(entry, &s) == nil {
				f.day(s.Number).need(s.ID, path)
				found(s, entry)
			}
		}
	}
	return f
}

func (f *spareFiles) day(number uint32) *spareDay {
	if f.days[number] == nil {
		f.days[number] = &spareDay{map[shortID][]byte{}, map[shortID][]string{}, map[string]int{}}
	}
	return f.days[number]
}

func (d *spareDay) need(id shortID, path string) {
	d.paths[id] = append(d.paths[id], path)
	d.needed[path]++
}

// store brings the unstored entries to the disk. Those that it cannot write wait for the next call.
func (f *spareFiles) store() (err error) {
	for number, d := range f.days {
		err = errors.Join(err, d.store(filepath.Join(f.dir, fmt.Sprint(number), rand.Text())))
	}
	return err
}

func (d *spareDay) store(path string) (err error) {
	if entries := slices.DeleteFunc(slices.Collect(maps.Values(d.unstored)), func(e []byte) bool { return e == nil }); len(entries) > 0 {
		if err := errors.Join(durable.MkdirAll(filepath.Dir(path)), summed.Write(path, bytes.Join(entries, []byte("\n")), 0o600)); err != nil {
			return err
		}
	}
	// A crash from here on leaves old entries beside the new ones, and the next run takes up both.
	for id, entry := range d.unstored {
		for _, former := range d.paths[id] {
			if d.needed[former]--; d.needed[former] == 0 {
				delete(d.needed, former)
				err = errors.Join(err, os.RemoveAll(former))
			}
		}
		if delete(d.paths, id); entry != nil {
			d.need(id, path)
		}
	}
	clear(d.unstored)
	return err
}

// prune removes the days before yesterday.
func (f *spareFiles) prune(today uint32) error {
	if today <= f.pruned {
		return nil
	}
	f.pruned = today
	maps.DeleteFunc(f.days, func(number uint32, _ *spareDay) bool { return number+1 < today })
	days, err := os.ReadDir(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, day := range days {
		if number, bad := strconv.ParseUint(day.Name(), 10, 32); bad == nil && number+1 < uint64(today) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(f.dir, day.Name())))
		}
	}
	return err
}
