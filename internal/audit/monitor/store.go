package monitor

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	stateVersion = 2
	stateFile    = "monitor.json"
	leavesFile   = "leaves"
	// checkpointFile holds state.Checkpoint again. It is all that a monitor knows and cannot read from the log,
	// and its signature shows whether it is whole.
	checkpointFile = "checkpoint"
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
	if err := json.Unmarshal(file.State, &s); err != nil || s.Version != stateVersion {
		return s, errors.Join(fmt.Errorf("it has version %d, and this program reads up to version %d", s.Version, stateVersion), err)
	}
	return s, nil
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
	m.state.Version = stateVersion
	m.state.Audit.emit = m.opts.Found
	if err := m.state.Audit.resume(m.shipped); err != nil || m.state.Checkpoint == "" {
		return err
	}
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

// salvage takes from the folder what proves itself: the last checkpoint, and evidence of forks.
func (m *Monitor) salvage() {
	m.salvaged, _ = os.ReadFile(filepath.Join(m.dir, checkpointFile)) // a new monitor has none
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

// judgeSalvaged holds the salvaged checkpoint against the log, once that has been read again. It needs mu.
func (m *Monitor) judgeSalvaged() error {
	if m.salvaged == nil || m.state.Audit.Cosigned.IsZero() {
		return nil
	}
	c, root, err := m.parseHanded(m.salvaged)
	m.salvaged = nil
	if err != nil {
		return nil //nolint:nilerr // it was damaged too
	}
	_, err = m.judge(c, root)
	return err
}

// save needs mu.
func (m *Monitor) save() error {
	// A crash before the salvaged checkpoint is judged must find the state still damaged.
	if m.salvaged != nil {
		return nil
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
