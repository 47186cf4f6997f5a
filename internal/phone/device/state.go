package device

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"larchmere.example/blindlot/internal/phone/draw"
)

// The records in a Storage.
const (
	// StateRecord holds the State.
	StateRecord = "state"
	// installedRecord is written once, after the first state. It tells a lost state from a new device.
	installedRecord = "installed"
	// EvidenceRecord holds the first proof that this device saw of the log contradicting itself.
	EvidenceRecord = "evidence"
)

// State is everything that a device keeps.
type State struct {
	Key    [32]byte // for the digests of questions
	Trust  Trust
	Draws  draw.State
	Wallet Wallet
}

// Trust is how far a device has followed the log.
type Trust struct {
	Fleet  string // empty until the first checkpoint
	Size   uint64 // of the largest checkpoint accepted
	Memory []byte // that checkpoint, its manifest and the trust root's successors, as package view encodes them
}

// Update calls change with the stored state, under the lock, and saves what it changed.
// If change or the save fails, the stored state is as it was.
//
// A state that is damaged, or missing where there has been one, is replaced by one with an empty redraw budget.
func Update(s Storage, change func(*State) error) error {
	_, err := visit(s, change)
	return err
}

// visit is Update with a change that may be nil. It returns the state as stored.
func visit(s Storage, change func(*State) error) (st *State, err error) {
	if err := s.Lock(); err != nil {
		return nil, &StorageError{err}
	}
	defer func() {
		if e := s.Unlock(); e != nil && err == nil {
			err = &StorageError{e}
		}
	}()
	old, err := s.Load(StateRecord)
	if err != nil {
		return nil, &StorageError{err}
	}
	st, err = Parse(old)
	fresh := errors.Is(err, errDamaged)
	if fresh {
		st, err = start(s, len(old) > 0)
	}
	if err != nil {
		return nil, err
	}
	if change != nil {
		if err := change(st); err != nil {
			return nil, err
		}
	} else if !fresh {
		return st, nil
	}
	data := changed(st, old)
	if data == nil {
		return st, nil
	}
	if err := s.Save(StateRecord, data); err != nil {
		return nil, &StorageError{err}
	}
	if fresh {
		if err := s.Save(installedRecord, []byte{version}); err != nil {
			return nil, &StorageError{err}
		}
	}
	return st, nil
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// changed returns the record of st, or nil if that is old. About half of all updates change nothing.
func changed(st *State, old []byte) []byte {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	if *buf = st.appendTo((*buf)[:0]); bytes.Equal(*buf, old) {
		return nil
	}
	return bytes.Clone(*buf)
}

func start(s Storage, damaged bool) (*State, error) {
	installed, err := s.Load(installedRecord)
	if err != nil {
		return nil, &StorageError{err}
	}
	st := new(State)
	rand.Read(st.Key[:])
	if !damaged && len(installed) == 0 {
		st.Draws = draw.New()
	}
	return st, nil
}

// Read returns the stored state.
func Read(s Storage) (*State, error) { return visit(s, nil) }

// Seed returns the storage of a new device that has followed the log as far as another has.
// It has a full redraw budget and no tokens. Nothing else that a device keeps outlasts an hour.
func Seed(t Trust) *Memory {
	st := State{Trust: t, Draws: draw.New()}
	rand.Read(st.Key[:])
	return &Memory{records: []record{{StateRecord, st.Marshal()}}}
}

// KeepEvidence stores evidence against the log, unless some is stored already.
func KeepEvidence(s Storage, evidence []byte) (err error) {
	if err := s.Lock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Unlock()) }()
	if old, err := s.Load(EvidenceRecord); err != nil || len(old) > 0 {
		return err
	}
	return s.Save(EvidenceRecord, evidence)
}

// Evidence returns what KeepEvidence stored, if anything.
func Evidence(s Storage) (evidence []byte, err error) {
	if err := s.Lock(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.Unlock()) }()
	return s.Load(EvidenceRecord)
}

// A StorageError is a failure of the Storage itself.
type StorageError struct{ Err error }

func (e *StorageError) Error() string { return fmt.Sprintf("device storage: %v", e.Err) }
func (e *StorageError) Unwrap() error { return e.Err }
