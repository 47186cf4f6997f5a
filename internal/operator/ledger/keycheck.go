package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/server/economy"
)

// Under another digest key every spent token would look new. So a replica takes no other key than
// its spends were stored under, and it copies, and therefore votes, only with peers that have the same keys.

const (
	// keysField is on each reply to a peer.
	keysField = "Blindlot-Digest-Keys"
	// keysFile is in the data folder. It has the keyChecks of the last run, and the first release wrote none.
	keysFile = "digest-keys"
)

var errOtherKey = errors.New("the peer has another digest key")

// keyChecks holds the check value of each digest key, by ID. A check value tells nothing of its key.
type keyChecks map[uint16]uint64

func (k keyChecks) String() string {
	text, _ := json.Marshal(k) // numbers always encode
	return string(text)
}

// agree checks a peer's keysField.
func (k keyChecks) agree(field string) error {
	var theirs keyChecks
	if err := json.Unmarshal([]byte(field), &theirs); err != nil {
		return fmt.Errorf("the peer's %s: %w", keysField, err)
	}
	for id := range theirs {
		if k.differs(theirs, id) {
			return fmt.Errorf("%w %d", errOtherKey, id)
		}
	}
	return nil
}

func (k keyChecks) differs(other keyChecks, id uint16) bool {
	ours, weHave := k[id]
	theirs, theyHave := other[id]
	return weHave && theyHave && ours != theirs
}

// readPins returns what recordPins last wrote in dir. If the record is missing, damaged or on a bad sector, the peers still have theirs.
func readPins(dir string) (keyChecks, error) {
	data, err := summed.Read(filepath.Join(dir, keysFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, summed.ErrDamaged) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	var last keyChecks
	if json.Unmarshal(data, &last) != nil {
		last = nil
	}
	return last, nil
}

// pin gives the replica these keys, unless its spends were stored under others. It waits for no disk, since votes need its lock.
func (s *store) pin(keys keyChecks) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	pinned := maps.Clone(keys)
	for _, terms := range s.replica.State().Open {
		check, known := s.pinned[terms.DigestKey]
		if !known || s.replica.Held(terms.Epoch) == 0 {
			continue
		}
		if keys.differs(s.pinned, terms.DigestKey) {
			return fmt.Errorf("digest key %d is not the one that the spends of %s in %s were stored under: put its file back",
				terms.DigestKey, terms.Epoch, s.dir)
		}
		pinned[terms.DigestKey] = check // even if the config leaves the key out
	}
	s.pinned = pinned
	s.replica.HoldKeys(keys)
	offer(s.repinned, struct{}{})
	return nil
}

// recordPins keeps keysFile up to date until ctx ends. While it cannot, the log's check values and the peers' still bind the next run.
func (s *store) recordPins(ctx context.Context) {
	var retry <-chan time.Time
	for ctx.Err() == nil || len(s.repinned) > 0 {
		select {
		case <-s.repinned:
		case <-retry:
		case <-ctx.Done():
			continue
		}
		err := economy.Blocking(func() error { return summed.Write(filepath.Join(s.dir, keysFile), []byte(s.pins().String()), 0o600) })
		if err != nil && retry == nil {
			s.log.Error("cannot record the digest keys; the replica holds them in memory, and keeps trying", "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(failurePause)
		}
	}
}

// pins returns the keys that the replica holds or has spends under.
func (s *store) pins() keyChecks {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pinned
}
