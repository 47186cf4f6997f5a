package drill

import (
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
)

// A notebook sorts the notes of a host's nodes by the share that asked. It reads each note once,
// however many shares there are, and keeps up with nodes that are still writing.
type notebook struct {
	dir string

	mu      sync.Mutex
	read    map[record.History]int64 // bytes of whole notes
	byShare map[int][]byte
}

// of returns the frames of every note so far on a share's questions, with times counted from start.
func (n *notebook) of(share int, host *Host, start time.Time) ([]byte, error) {
	files, err := engine.Notes(n.dir)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.read == nil {
		n.read, n.byShare = map[record.History]int64{}, map[int][]byte{}
	}
	keep := func(r record.Record, id record.ID, seat uint32, at *time.Duration) {
		// Hosts that are one computer's addresses share a folder of notes.
		if *at -= time.Duration(start.UnixNano()); host.Machines == nil || slices.Contains(host.Seats, seat) {
			n.byShare[id.Share()] = record.Append(n.byShare[id.Share()], r)
		}
	}
	var troubles []byte
	for _, file := range files {
		err := n.readOn(file, func(r record.Record) {
			switch r := r.(type) {
			case *record.Opened:
				keep(r, r.Question, r.Seat, &r.At)
			case *record.Released:
				keep(r, r.Question, r.Seat, &r.At)
			}
		})
		// A node that is running, or was killed, may be in the middle of a note.
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, io.EOF) {
			troubles = record.Append(troubles, &record.Trouble{What: string(file) + ": " + err.Error()})
		}
	}
	return append(slices.Clip(n.byShare[share]), troubles...), nil
}

// readOn shows the notes that a file has gained.
func (n *notebook) readOn(file record.History, show func(record.Record)) error {
	f, err := os.Open(string(file))
	if err != nil {
		return err
	}
	defer f.Close()
	var stream io.Reader = f
	if read := n.read[file]; read > 0 {
		stream = io.MultiReader(strings.NewReader(record.Header), io.NewSectionReader(f, int64(len(record.Header))+read, math.MaxInt64))
	}
	var frame []byte
	for r, err := range record.Read(stream) {
		if err != nil {
			return err
		}
		frame = record.Append(frame[:0], r)
		n.read[file] += int64(len(frame))
		show(r)
	}
	return nil
}
