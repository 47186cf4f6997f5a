package device

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
)

// The records in a Storage.
const (
	// StateRecord holds the State.
	StateRecord = "state"
	// installedRecord is written once, after the first state. It tells a lost state from a new device.
	installedRecord = "installed"
	// stampRecord repeats the Stamp of the state. It tells the device's latest state from one that has been restored.
	stampRecord = "stamp"
	// EvidenceRecord holds what this device has seen of the log contradicting itself.
	EvidenceRecord = "evidence"
)

// State is everything that a device keeps.
type State struct {
	Trust  Trust
	Draws  draw.State
	Wallet Wallet
	// Overloaded is when the device last met overload, by its own clock, or zero.
	Overloaded time.Time
	// Lost lists the regions that new chats avoid until one of their relays answers again.
	Lost []Loss
	// Stamp is random, and changes with each redraw that is spent and each batch. An older version's is zero, or its Dir's oldStamp.
	Stamp uint64
}

// A Loss is a region that has failed the device while another answered.
type Loss struct {
	// Region is its name. A slash and a draw.PoolID follow if it has failed only the requests with that first choice.
	Region string
	Tried  time.Time // when it last was, by the device's clock
}

// Of reports whether the loss is a region's, for any requests.
func (l Loss) Of(region string) bool { return strings.HasPrefix(l.Region+"/", region+"/") }

// Trust is how far a device has followed the log.
type Trust struct {
	Fleet   string    // empty until the first checkpoint
	Size    uint64    // of the largest checkpoint accepted
	Memory  []byte    // that checkpoint, its manifest and the trust root's successors, as package view encodes them
	Fetched time.Time // when a view was last verified, by the device's clock, or zero
}

// MaxTokens is the most that a Wallet may hold.
const MaxTokens = 512

// A Wallet holds tokens that have never left the device. Package wallet has its rules.
type Wallet struct {
	// Tokens are taken in order, so those of earlier epochs come first.
	Tokens []Token
	// Used counts the tokens taken, and halves when some expire unused. It is 0 only until the first is taken.
	Used uint16
	// Batches counts those that it has been given. The stamp record repeats it, and so shows a wallet that has gone back.
	Batches uint32
}

// A Token is a Privacy Pass token in its wire form.
type Token struct {
	Epoch uint32 // of the key that signed it
	Bytes []byte
	// Reserved is set until this device has seen that key be the manifest's one key to issue under.
	Reserved bool
	// Doubted is set if the wallet held the token when the device had a reason to think it dead.
	Doubted bool
}

// NewState returns the state of a device that has just been installed.
func NewState() *State {
	st := &State{Draws: draw.State{Budget: draw.MaxBudget}}
	rand.Read(st.Draws.Key[:])
	return st
}

// Update calls change with the stored state, under the lock, and saves what it changed.
// If change or the save fails, the stored state is as it was.
//
// Update returns when ctx ends, even if the storage hangs. Then change is not running and never will,
// but a change that it has made may still be saved.
//
// A state that is damaged, or missing where there has been one, is replaced by one with an empty redraw budget.
// One that has been restored from a backup without its stamp keeps all but its budget.
func Update(ctx context.Context, s Storage, change func(*State) error) error {
	return UpdateFor(ctx, s, nil, change)
}

// UpdateFor is Update for a change that concerns a question, whose ties it first recalls from the shelf. A nil question is none.
func UpdateFor(ctx context.Context, s Storage, question *draw.Content, change func(*State) error) error {
	return updateThen(ctx, s, question, change, func() {})
}

// updateThen is UpdateFor, and calls saved under the same lock once the state has been stored. ctx may have ended by then.
func updateThen(ctx context.Context, s Storage, question *draw.Content, change func(*State) error, saved func()) error {
	if err := ctx.Err(); err != nil {
		return &StorageError{err} // Nobody would wait for the lock to be taken, and the app may have closed its client.
	}
	var caller sync.Mutex // is held while change runs, since change uses the caller's variables
	err := locked(ctx, s, func() error {
		err := update(s, question, func(st *State) error {
			caller.Lock()
			defer caller.Unlock()
			if err := ctx.Err(); err != nil {
				return err
			}
			return change(st)
		})
		if err == nil {
			saved()
		}
		return err
	})
	caller.Lock()
	defer caller.Unlock()
	return err
}

// Read returns the stored state.
func Read(ctx context.Context, s Storage) (*State, error) { return ReadFor(ctx, s, nil) }

// ReadFor returns the stored state with a question's ties in it.
func ReadFor(ctx context.Context, s Storage, question *draw.Content) (*State, error) {
	var state *State
	err := UpdateFor(ctx, s, question, func(st *State) error {
		state = st
		return nil
	})
	if err != nil {
		return nil, err
	}
	return state, nil
}

// locked runs work under the storage's lock. The storage is the app's and may hang, so work has its own goroutine.
func locked(ctx context.Context, s Storage, work func() error) error {
	done := make(chan error, 1)
	go func() {
		if err := s.Lock(); err != nil {
			done <- &StorageError{err}
			return
		}
		err := work()
		done <- cmp.Or(err, storageError(s.Unlock()))
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return &StorageError{ctx.Err()}
	}
}

func update(s Storage, question *draw.Content, change func(*State) error) error {
	old, err := s.Load(StateRecord)
	if err != nil {
		return &StorageError{err}
	}
	st, err := Parse(old)
	fresh := errors.Is(err, errDamaged)
	if fresh {
		st, err = start(s, len(old) > 0)
	}
	if err != nil {
		return err
	}
	stamped := false
	if !fresh {
		if stamped, err = noteRestore(s, st); err != nil {
			return &StorageError{err}
		}
	}
	had, batches := st.Draws.Funds(), st.Wallet.Batches
	if err := withShelf(s, st, question, change); err != nil {
		return err
	}
	if !stamped || st.Draws.Funds() < had || st.Wallet.Batches > batches {
		st.Stamp = stampDue
	}
	if data := changed(st, old); data != nil {
		if err := s.Save(StateRecord, data); err != nil {
			return &StorageError{err}
		}
	}
	if st.Stamp == stampDue {
		// The change is durable, so a failure here must not fail it. The next update tries again.
		_ = stamp(s, st)
	}
	if fresh {
		return storageError(s.Save(installedRecord, []byte{1}))
	}
	return nil
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// changed returns the record of st, or nil if that is old. About half of all updates change nothing.
func changed(st *State, old []byte) []byte {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	*buf = st.appendTo((*buf)[:0])
	if bytes.Equal(*buf, old) {
		return nil
	}
	return bytes.Clone(*buf)
}

func start(s Storage, damaged bool) (*State, error) {
	installed, err := s.Load(installedRecord)
	if err != nil {
		return nil, &StorageError{err}
	}
	st := NewState()
	if damaged || len(installed) > 0 {
		st.Draws.Budget = 0
	}
	return st, nil
}

// A StorageError is a failure of the Storage itself, or the end of the caller's context while it waited for it.
type StorageError struct{ Err error }

// storageError returns the StorageError for err, or nil for none.
func storageError(err error) error {
	if err == nil {
		return nil
	}
	return &StorageError{err}
}

func (e *StorageError) Error() string { return fmt.Sprintf("device storage: %v", e.Err) }
func (e *StorageError) Unwrap() error { return e.Err }
