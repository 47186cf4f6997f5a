package monitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// maxForks bounds the forks that are kept. One is enough for an alert.
	maxForks = 32
	// maxAhead bounds the checkpoints that wait to be judged. Any of them may be the only one of a fork, so more are refused.
	maxAhead = 1024
)

var errFull = problem.New(problem.Overloaded, "this monitor is too far behind the log to keep another checkpoint: hand it in again later")

// A Verdict says how a checkpoint stands to the monitor's copy of the log.
type Verdict string

// The verdicts.
const (
	Consistent Verdict = "consistent"
	Forked     Verdict = "fork"
	// Ahead means that the checkpoint is kept until the monitor's copy is as large.
	Ahead Verdict = "ahead"
)

type handed struct {
	Note string    `json:"note"`
	Time time.Time `json:"time"`
}

// notesIn returns a checkpoint's note, or the two of a view.Conflict.
func notesIn(data []byte) []string {
	if conflict := new(view.Conflict); json.Unmarshal(data, conflict) == nil {
		return []string{conflict.Accepted, conflict.Offered}
	}
	// No note holds a carriage return, unless a mail program or an editor put it there.
	return []string{strings.TrimSpace(strings.ReplaceAll(string(data), "\r\n", "\n")) + "\n"}
}

// Submit returns the worst verdict on what a client hands in. Each piece is a checkpoint
// as a C2SP note, or the JSON of a view.Conflict.
func (m *Monitor) Submit(pieces ...[]byte) (verdict Verdict, err error) {
	var notes []string
	for _, piece := range pieces {
		notes = append(notes, notesIn(piece)...)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	before := len(m.state.Forks) + len(m.state.Ahead)
	var unsigned error
	for _, note := range notes {
		c, root, parseErr := m.parseHanded([]byte(note))
		if parseErr != nil {
			unsigned = parseErr
			continue
		}
		if c.Size > m.hashes.Size() && len(m.state.Ahead) >= maxAhead && !m.keeps(c.Tree) {
			err = errors.Join(err, errFull)
			continue
		}
		v, judgeErr := m.judge(c, root)
		if err = errors.Join(err, judgeErr); verdict != Forked && (verdict != Ahead || v == Forked) {
			verdict = v
		}
	}
	if m.unsaved = m.unsaved || len(m.state.Forks)+len(m.state.Ahead) != before; m.unsaved {
		saveErr := m.save()
		m.unsaved, err = saveErr != nil, errors.Join(err, saveErr)
		m.publish()
	}
	// A note that cannot be verified may be the fork, under a key that the monitor has yet to read of.
	if unsigned != nil && verdict != Forked && err == nil {
		return "", problem.New(problem.Malformed, "%v", unsigned)
	}
	return verdict, err
}

// parseHanded returns a checkpoint that the log signed, and the trust root under which it did. A retired key may have been
// stolen, so it counts only with a quorum of its root's witnesses, as it did for phones. It needs mu.
func (m *Monitor) parseHanded(note []byte) (checkpoint.Cosigned, *trustroot.Root, error) {
	c, err := parseSigned(m.state.Audit.root, note)
	if err == nil {
		return c, m.state.Audit.root, nil
	}
	for _, root := range lineage(m.shipped, m.state.Audit.Successors) {
		if c, err := parseSigned(root, note); err == nil && len(view.Cosignatures(root, c)) >= root.WitnessQuorum {
			return c, root, nil
		}
	}
	return c, nil, err
}

// judge needs mu, and a checkpoint that the log signed under root.
func (m *Monitor) judge(c checkpoint.Cosigned, root *trustroot.Root) (Verdict, error) {
	switch {
	case c.Size > m.hashes.Size():
		if !m.keeps(c.Tree) {
			m.state.Ahead = append(m.state.Ahead, handed{string(root.Note(c)), m.opts.Now()})
		}
		return Ahead, nil
	case c.Size == 0 || m.hashes.Tree(c.Size) == c.Tree:
		return Consistent, nil
	}
	return Forked, m.recordFork(root.Note(c), []byte(m.state.Checkpoint), c.Tree, m.hashes)
}

// keeps reports whether a tree is among those that wait to be judged.
func (m *Monitor) keeps(tree checkpoint.Tree) bool {
	text := string(tree.Text(m.shipped.Log.Origin))
	return slices.ContainsFunc(m.state.Ahead, func(h handed) bool { return strings.HasPrefix(h.Note, text) })
}

// checkpoint returns the zero value if the stored note is damaged.
func (h handed) checkpoint() checkpoint.Cosigned {
	n, err := checkpoint.ParseNote([]byte(h.Note))
	if err != nil {
		return checkpoint.Cosigned{}
	}
	return n.Cosigned
}

// judgeAhead settles the checkpoints that the monitor's copy has reached.
func (m *Monitor) judgeAhead() (err error) {
	m.state.Ahead = slices.DeleteFunc(m.state.Ahead, func(h handed) bool {
		c := h.checkpoint()
		if c.Size > m.hashes.Size() {
			return false
		}
		var forkErr error
		if c.Size > 0 && m.hashes.Tree(c.Size) != c.Tree {
			forkErr = m.recordFork([]byte(h.Note), []byte(m.state.Checkpoint), c.Tree, m.hashes)
		}
		err = errors.Join(err, forkErr)
		return forkErr == nil
	})
	return err
}

// recordFork stores evidence against the smaller of two checkpoints, given the
// larger one's hashes.
func (m *Monitor) recordFork(smaller, larger []byte, small checkpoint.Tree, hashes tiles.Hashes) error {
	// Both roots at that size name the fork, whichever of them was handed in.
	ours, theirs := small.Root, hashes.Tree(small.Size).Root
	if string(ours[:]) > string(theirs[:]) {
		ours, theirs = theirs, ours
	}
	name := fmt.Sprintf("fork-%d-%x-%x.json", small.Size, ours[:4], theirs[:4])
	if len(m.state.Forks) >= maxForks || slices.ContainsFunc(m.state.Forks, func(f Finding) bool { return f.Evidence == name }) {
		return nil
	}
	e, err := prove(smaller, larger, small.Size, hashes, m.state.Audit.Successors)
	if err == nil {
		err = configfile.Save(filepath.Join(m.dir, name), e)
	}
	if err != nil {
		return err
	}
	f := Finding{
		Alert: true, Kind: KindFork, Time: m.opts.Now(), Entry: small.Size - 1, Evidence: name,
		Text: fmt.Sprintf("the log signed two different histories of its first %d entries; the evidence is %s", small.Size, name),
	}
	m.state.Forks = append(m.state.Forks, f)
	m.opts.Found(f)
	return nil
}
