package simulation

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/check"
	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
)

// judgeHistory completes the history with the nodes' notes, any leaks and the log, and has the drill's checker judge it.
func (r *run) judgeHistory() {
	if r.T.Failed() { // Questions may still be open, and the log out of reach.
		_ = r.history.Close()
		return
	}
	r.gatherNotes()
	r.findLeaks()
	head, entries, err := direct.ReadLog(context.Background(), r.NewPhone(fleet.PhoneOptions{}).Transport, r.root, 0)
	for i, entry := range entries {
		r.history.Add(&record.Entry{Index: uint64(i), Data: entry})
	}
	r.history.Add(&record.LogHead{Checkpoint: record.Checkpoint{Size: head.Size, Root: head.Root}})
	r.Must(err, r.history.Close())
	verdict, err := check.Run(r.historyFile())
	r.Must(err)
	for _, name := range check.Names {
		if f := verdict.Findings[name]; f.Violations > 0 {
			r.T.Errorf("%s, %d times: %q", name, f.Violations, f.Examples)
		}
	}
}

func (r *run) gatherNotes() {
	files, err := engine.Notes(r.dir)
	r.Must(err)
	for _, file := range files {
		for note, err := range file.Records() {
			r.Must(err)
			r.history.Add(note)
		}
	}
}

// findLeaks looks for questions in the servers' log, and on every disk.
func (r *run) findLeaks() {
	search := func(where string, data []byte) {
		_, _ = (&engine.Watch{Encoded: true, Found: func() { r.history.Add(&record.Leak{Where: where}) }}).Write(data)
	}
	search("the servers' log", r.Log())
	_ = filepath.WalkDir(string(r.Folder), func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // A folder, or a file that a server has just removed, holds nothing.
		search(path, data)
		return nil
	})
}

func (s strike) isOrder() bool { return faults[s.Do].begin == nil && s.Do != cutPhones }

func (s strike) count(roles ...mtls.Role) (n int) {
	for _, m := range s.machines {
		if slices.Contains(roles, m.Role) {
			n++
		}
	}
	return n
}

// aftermath is how long a machine may take to do its part again once its fault has ended.
const aftermath = 20 * time.Second

func (s strike) overlaps(from, to time.Duration) bool {
	return s.began <= to && from <= s.ended+aftermath
}

// mayHalt reports whether the faults can have made a sound release look unhealthy, which halts its rollout.
func (r *run) mayHalt() bool {
	return slices.ContainsFunc(r.played(), func(s strike) bool {
		return s.count(mtls.Platform) > 0 && !faults[s.Do].sparesNodes || s.count(mtls.Gateway) > 0
	})
}

// judgeUsers fails the run if a question failed, or an answer broke, for less than the fleet is built to bear.
func (r *run) judgeUsers() {
	played, answered, replayed := r.played(), 0, 0
	calmUntil := calmUntil(played)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, q := range r.questions {
		switch {
		case q.Purpose != record.Ordinary:
			replayed++
		case q.Result == record.Answered:
			answered++
		case q.Interrupted && !r.mayBreak(q, played):
			r.T.Errorf("the answer to question %d, from seat %d, broke at %v with no cause that excuses it: %s", q.ID, q.Seat, q.End, q.Error)
		case !q.Interrupted && q.End < calmUntil:
			r.T.Errorf("question %d failed at %v, when no more than one machine at a time had: %s", q.ID, q.End, q.Error)
		}
	}
	r.T.Logf("%d of %d questions were answered, and %d tokens replayed, in %v", answered, len(r.questions)-replayed, replayed, r.now().Round(time.Second))
}

// mayBreak reports whether an answer lost its node, or more than one of the things between that and its phone.
func (r *run) mayBreak(q *record.Question, played []strike) bool {
	onTheWay := 0
	for _, s := range played {
		if !s.overlaps(q.At, q.End) && s.Do != revoke && s.Do != retireSeat {
			continue
		}
		hitsNode := slices.ContainsFunc(s.machines, func(m *fleet.Machine) bool {
			spec, _ := r.Topology.Machine(m.Name) // Every machine is in the topology.
			return slices.Contains(spec.Seats, q.Seat)
		})
		if hitsNode && !faults[s.Do].sparesNodes && s.Do != "stop" || s.Do == revoke || s.Do == retireSeat {
			return true
		}
		if s.overlaps(q.End-aftermath, q.End) {
			if onTheWay += s.count(mtls.Relay, mtls.Gateway); s.Do == cutPhones {
				onTheWay++
			}
		}
	}
	return onTheWay > 1
}

// calmUntil returns when the run first did more than lose one server at a time beside routine orders. A platform is more,
// since phones pay for its seats with redraws, of which they have few.
func calmUntil(played []strike) time.Duration {
	var busyUntil time.Duration
	for _, s := range played {
		switch {
		case s.isOrder() && orders[s.Do].routine:
		case s.isOrder(), len(s.machines) > 1, s.count(mtls.Platform) > 0, s.began < busyUntil:
			return s.began
		default:
			busyUntil = s.ended + aftermath
		}
	}
	return forever
}
