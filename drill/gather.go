package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
)

func discard(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}

// clockEvery is the mean time between estimates of a clock, in which it drifts by a fifth of a millisecond or so.
const clockEvery = 20 * time.Second

// watchClocks keeps estimating how far ahead the clock of each other host with nodes is, since the
// delay of a chunk spans two clocks that drift. Light phones measure no delay.
func (s *share) watchClocks(ctx context.Context) func(seat uint32) time.Duration {
	bySeat := map[uint32]*atomic.Int64{}
	for _, h := range s.layout.Hosts {
		if s.local(h) || len(h.Seats) == 0 || s.layout.share(s.Index).Light() {
			continue
		}
		estimate := new(atomic.Int64)
		for _, seat := range h.Seats {
			bySeat[seat] = estimate
		}
		go func() {
			for wait := rand.N(getReady); timing.Sleep(ctx, time.Now().Add(wait)) == nil; wait = clockEvery/2 + rand.N(clockEvery) {
				if ahead, err := peer(h.Addr).ahead(ctx); err == nil { // or the last estimate stands
					estimate.Store(int64(ahead))
				}
			}
		}()
	}
	return func(seat uint32) time.Duration {
		if estimate := bySeat[seat]; estimate != nil {
			return time.Duration(estimate.Load())
		}
		return 0
	}
}

// gatherNotes adds to the history what every host's nodes opened of this share's questions. Each
// token belongs to one share, so one that two machines accepted shows up here.
func (s *share) gatherNotes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stragglers)
	defer cancel()
	var hosts errgroup.Group
	var unjudged atomic.Int64
	hosts.SetLimit(8)
	for i := range s.layout.Hosts {
		h := s.layout.Hosts[(i+s.Index)%len(s.layout.Hosts)] // shares do not all start at one host
		hosts.Go(func() error {
			err := peer(h.Addr).call(ctx, http.MethodGet, fmt.Sprint("/notes/", s.Index), func(notes io.Reader) error {
				for r, err := range record.Read(notes) {
					if err != nil {
						return err
					}
					if note, ok := r.(*record.Opened); ok && s.Salvage && !s.ended[note.Question] {
						unjudged.Add(1)
					} else {
						s.history.Add(r)
					}
				}
				return nil
			})
			if err != nil {
				s.history.Add(&record.Trouble{What: fmt.Sprintf("%s lacks the notes of %s: %v", sharePart(s.Index), h.Name, err)})
			}
			return nil
		})
	}
	if _ = hosts.Wait(); unjudged.Load() > 0 {
		s.history.Add(&record.Trouble{What: fmt.Sprintf("%s died with %d attempts open at nodes, which were not judged", sharePart(s.Index), unjudged.Load())})
	}
}

// salvage copies what a share that died had recorded of its phones, and waits for the run to end.
func (s *share) salvage(ctx context.Context) error {
	s.ended = map[record.ID]bool{}
	for r, err := range s.layout.history(sharePart(s.Index)).Records() {
		if errors.Is(err, io.ErrUnexpectedEOF) {
			break // it died in the middle of a write
		} else if err != nil {
			return err
		}
		switch r := r.(type) {
		case *record.Opened, *record.Released, *record.Entry, *record.LogHead, *record.Acknowledged, *record.Leak:
			continue // these are gathered again
		case *record.Question:
			s.ended[r.ID] = true
		}
		s.history.Add(r)
	}
	return s.Clock.sleep(ctx, s.plan.DurationS)
}

// readLog adds the whole log to the history, as any monitor would read it from a relay.
func (s *share) readLog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	client := newLogClient(s.root)
	defer client.CloseIdleConnections()
	for {
		head, entries, err := direct.ReadLog(ctx, client.Transport, s.root, s.Index)
		if err == nil {
			for i, entry := range entries {
				s.history.Add(&record.Entry{Index: uint64(i), Data: entry})
			}
			s.history.Add(&record.LogHead{Checkpoint: record.Checkpoint{Size: head.Size, Root: head.Root}})
			return
		}
		if timing.Sleep(ctx, time.Now().Add(time.Second)) != nil {
			s.history.Add(&record.Trouble{What: "reading the log: " + err.Error()})
			return
		}
	}
}
