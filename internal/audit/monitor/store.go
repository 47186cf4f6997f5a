package monitor

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	stateVersion = 3
	stateFile    = "monitor.json"
	leavesFile   = "leaves"
	// checkpointFile holds state.Checkpoint again, and aheadFile the notes of state.Ahead. They are all that a
	// monitor knows and cannot read from the log, and each one's signature shows whether it is whole.
	checkpointFile = "checkpoint"
	aheadFile      = "ahead"
	// noteEnd parts the notes in aheadFile. No note holds it.
	noteEnd = '\f'
)

var errDamaged = errors.New("the state is damaged")

// state is the stored form, beside the leaf hashes.
type state struct {
	Version int `json:"version"`
	// Checkpoint is the newest whose tree the monitor has rebuilt, as a note.
	Checkpoint string    `json:"checkpoint"`
	Audit      audit     `json:"audit"`
	Forks      []Finding `json:"forks,omitempty"`
	// Ahead holds signed checkpoints that are larger than Checkpoint.
	Ahead []handed `json:"ahead,omitempty"`
	// Outage is zero unless the relays' last word was that the log is down.
	Outage outage `json:"outage,omitzero"`
}

// sealed is the state file from version 2 on. Version 1 was the bare state.
type sealed struct {
	SHA256 string          `json:"sha256"`
	State  json.RawMessage `json:"state"`
}

func sum(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

func parseState(data []byte) (s state, err error) {
	var file sealed
	if json.Unmarshal(data, &file) != nil {
		return s, errDamaged
	}
	if file.SHA256 != sum(file.State) {
		if json.Unmarshal(data, &s) != nil || s.Version != 1 {
			return state{}, errDamaged
		}
		return s, nil
	}
	if err := json.Unmarshal(file.State, &s); err != nil || s.Version < 2 || s.Version > stateVersion {
		return s, errors.Join(fmt.Errorf("it has version %d, and this program reads up to version %d", s.Version, stateVersion), err)
	}
	return s, nil
}

// migrate brings a state to this version. Before version 3 a time was a lower bound or an upper one,
// with nothing to say which, so only the last confirmation bounds it.
func (s *state) migrate(now time.Time) {
	if a := &s.Audit; s.Version < 3 {
		known := Span{By: cmp.Or(a.Cosigned, now)}
		for _, r := range a.Releases {
			if r.Serving || !r.ServedFrom.IsZero() || !r.ServedUntil.IsZero() || slices.Contains(a.Fleet.Ran, r.Entry+1) {
				r.Began = known
			}
			if !r.ServedUntil.IsZero() {
				r.Ended = known
			}
		}
		for i := range a.Events {
			a.Events[i].Logged = known
		}
		for i, e := range a.Fleet.Evictions {
			a.Fleet.Evictions[i].By = e.After
		}
	}
	s.Version = stateVersion
}

// load reads the folder. A damaged state must accuse nobody, so the monitor then reads the log again.
func (m *Monitor) load() error {
	data, err := os.ReadFile(filepath.Join(m.dir, stateFile))
	if err == nil {
		m.state, err = parseState(data)
	}
	switch {
	case errors.Is(err, errDamaged):
		m.opts.Found(Finding{Kind: KindMonitor, Time: m.opts.Now(), Text: stateFile + " is damaged; reading the log again"})
		fallthrough
	case errors.Is(err, os.ErrNotExist):
		m.salvage()
	case err != nil:
		return err
	}
	m.state.migrate(m.opts.Now())
	m.state.Audit.emit = m.opts.Found
	if err := m.state.Audit.resume(m.shipped); err != nil || m.state.Checkpoint == "" {
		return err
	}
	m.state.Audit.trials = trials.Of(m.state.Audit.last, m.state.Audit.root)
	n, err := checkpoint.ParseNote([]byte(m.state.Checkpoint))
	if err != nil {
		return err
	}
	if n.Origin != m.shipped.Log.Origin {
		return fmt.Errorf("it is for log %q; give each log a state folder of its own", n.Origin)
	}
	m.head = n.Cosigned
	// Damaged hashes are fetched again, and must still match the checkpoint.
	m.hashes, _ = tiles.LoadLeaves(filepath.Join(m.dir, leavesFile), m.head.Tree)
	m.savedLeaves = m.hashes.Size()
	return nil
}

// salvage takes from the folder what proves itself: the last checkpoint, those that were ahead, and evidence of forks.
func (m *Monitor) salvage() {
	for _, name := range []string{checkpointFile, aheadFile} {
		notes, _ := os.ReadFile(filepath.Join(m.dir, name)) // a new monitor has none
		m.salvaged = slices.AppendSeq(m.salvaged, bytes.FieldsFuncSeq(notes, func(r rune) bool { return r == noteEnd }))
	}
	files, _ := os.ReadDir(m.dir)
	for _, file := range files {
		var e Evidence
		if isFork, _ := filepath.Match("fork-*.json", file.Name()); !isFork || config.Load(filepath.Join(m.dir, file.Name()), &e) != nil {
			continue
		}
		if proven, err := e.Check(m.shipped); err == nil {
			m.state.Forks = append(m.state.Forks, Finding{Alert: true, Kind: KindFork, Time: m.opts.Now(), Text: proven, Evidence: file.Name()})
		}
	}
}

// judgeSalvaged holds the salvaged checkpoints against the log, once that has been read again. It needs mu.
func (m *Monitor) judgeSalvaged() error {
	if m.state.Audit.Cosigned.IsZero() {
		return nil
	}
	for _, note := range m.salvaged {
		c, root, damaged := m.parseHanded(note)
		if damaged != nil {
			continue
		}
		if _, err := m.judge(c, root); err != nil {
			return err
		}
	}
	m.salvaged = nil
	return nil
}

// saveAhead stores the checkpoints that wait to be judged. It needs mu.
func (m *Monitor) saveAhead() error {
	notes := slices.Clone(m.salvaged)
	for _, h := range m.state.Ahead {
		notes = append(notes, []byte(h.Note))
	}
	slices.SortFunc(notes, bytes.Compare)
	data := bytes.Join(slices.CompactFunc(notes, bytes.Equal), []byte{noteEnd})
	if sum(data) == m.savedAhead {
		return nil
	}
	if err := durable.WriteFile(filepath.Join(m.dir, aheadFile), data, 0o600); err != nil {
		return err
	}
	m.savedAhead = sum(data)
	return nil
}

// save needs mu.
func (m *Monitor) save() error {
	// A crash before the salvaged checkpoints are judged must find the state still damaged.
	if err := m.saveAhead(); err != nil || m.salvaged != nil {
		return err
	}
	body, err := json.Marshal(m.state)
	if err != nil {
		return err
	}
	file := fmt.Appendf(nil, `{"sha256":%q,"state":%s}`, sum(body), body)
	if err := durable.WriteFile(filepath.Join(m.dir, stateFile), file, 0o600); err != nil || m.savedTree == m.head.Tree {
		return err
	}
	m.savedTree = m.head.Tree
	return durable.WriteFile(filepath.Join(m.dir, checkpointFile), []byte(m.state.Checkpoint), 0o600)
}
