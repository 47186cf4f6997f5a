package log

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A machine is the state that Raft replicates. It is immutable.
type machine struct {
	tree       merkle.Tree
	state      []byte // the App's
	checkpoint []byte // the newest cosigned note, or nil
	cosigned   int64  // its size
}

// Commands and snapshots start with this version.
const machineVersion = 1

// Kinds of command. An empty command does nothing.
const (
	commandEntries    = 1 // an entry bundle
	commandState      = 2 // the App's state, then an entry bundle
	commandCheckpoint = 3 // a cosigned note
	commandPatch      = 4 // a patch of the App's state, then an entry bundle
)

var (
	errFormat     = fmt.Errorf("malformed, or not of format version %d", machineVersion)
	errOtherState = errors.New("it patches a state that this replica does not have: empty its data folder")
)

// appendCommand returns the command that adds entries to m and sets its state.
func (m machine) appendCommand(entries [][]byte, state []byte, mayPatch bool) ([]byte, error) {
	if len(entries) > MaxEntries || len(state) > MaxStateSize {
		return nil, fmt.Errorf("one append takes at most %d entries and %d bytes of state", MaxEntries, MaxStateSize)
	}
	command := []byte{machineVersion, commandEntries}
	if !bytes.Equal(state, m.state) {
		kind, blob := byte(commandState), state
		if mayPatch && len(state) >= leastPatched {
			if patch := diff(m.state, state); len(patch) < len(state) {
				kind, blob = commandPatch, patch
			}
		}
		b := cryptobyte.NewBuilder([]byte{machineVersion, kind})
		codec.AddBlob(b, blob)
		command = b.BytesOrPanic()
	}
	for _, e := range entries {
		if len(e) > MaxEntrySize {
			return nil, fmt.Errorf("an entry of %d bytes is over the limit of %d", len(e), MaxEntrySize)
		}
	}
	return append(command, tiles.Bundle(entries)...), nil
}

func checkpointCommand(note []byte) []byte {
	return append([]byte{machineVersion, commandCheckpoint}, note...)
}

// A command is a Raft entry's data, parsed.
type command struct {
	kind        uint8  // zero if it does nothing
	state, note []byte // state may be a patch
	entries     [][]byte
}

func parseCommand(data cryptobyte.String) (c command, err error) {
	if data.Empty() {
		return c, nil
	}
	var version uint8
	switch {
	case !data.ReadUint8(&version) || version != machineVersion || !data.ReadUint8(&c.kind):
	case c.kind == commandCheckpoint:
		c.note = data
		return c, nil
	case c.kind == commandEntries, (c.kind == commandState || c.kind == commandPatch) && codec.ReadBlob(&data, &c.state):
		c.entries, err = tiles.SplitBundle(data)
		return c, err
	}
	return c, errFormat
}

// apply returns m after a committed command.
func (m machine) apply(store *merkle.Store, data []byte) (machine, error) {
	c, err := parseCommand(data)
	switch {
	case err != nil || c.kind == 0:
		return m, err
	case c.kind == commandCheckpoint:
		return m.publish(c.note)
	case c.kind == commandState:
		m.state = c.state
	case c.kind == commandPatch:
		if m.state, err = applyPatch(m.state, c.state); err != nil {
			return m, err
		}
	}
	m.tree, err = store.Append(m.tree, c.entries)
	return m, err
}

// otherTree is the error of a machine that meets a checkpoint which is not of its tree.
type otherTree struct{ cosigned checkpoint.Tree }

func (*otherTree) Error() string {
	return "this replica's tree is not the one that the witnesses cosigned, and most replicas do not show that theirs is"
}

// publish makes a note the checkpoint, unless entries have overtaken it.
func (m machine) publish(note []byte) (machine, error) {
	switch c, err := checkpoint.ParseNote(note); {
	case err != nil:
		return m, err
	case c.Size < uint64(m.tree.Size()):
		return m, nil
	case c.Tree != m.tree.Head():
		return m, &otherTree{c.Tree}
	}
	m.checkpoint, m.cosigned = note, m.tree.Size()
	return m, nil
}

// timestamps returns those of a checkpoint's cosignatures, newest first.
func timestamps(note []byte) (times []time.Time) {
	if c, err := checkpoint.ParseNote(note); err == nil {
		for _, s := range c.Cosignatures {
			times = append(times, time.Unix(s.Time, 0))
		}
	}
	return times
}

// witnessed returns the median time of the checkpoint's cosignatures, or zero.
func (m machine) witnessed() time.Time {
	times := timestamps(m.checkpoint)
	if len(times) == 0 {
		return time.Time{}
	}
	return times[len(times)/2]
}

func (m machine) marshal() []byte {
	b := cryptobyte.NewBuilder([]byte{machineVersion})
	codec.AddBlob(b, m.state)
	codec.AddBlob(b, m.checkpoint)
	b.AddUint64(uint64(m.cosigned))
	codec.AddBlob(b, m.tree.Marshal())
	return b.BytesOrPanic()
}

// parseMachine is the inverse of marshal. No bytes stand for a new log.
func parseMachine(s cryptobyte.String) (m machine, err error) {
	if s.Empty() {
		return m, nil
	}
	var version uint8
	var cosigned uint64
	var tree []byte
	if !s.ReadUint8(&version) || version != machineVersion || !codec.ReadBlob(&s, &m.state) ||
		!codec.ReadBlob(&s, &m.checkpoint) || !s.ReadUint64(&cosigned) || !codec.ReadBlob(&s, &tree) || !s.Empty() {
		return m, errFormat
	}
	m.cosigned = int64(cosigned)
	m.tree, err = merkle.ParseTree(tree)
	return m, err
}
