package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// Under another digest key every spent token would look new. So a replica refuses to start with another key than
// its spends were stored under, and it copies, and therefore votes, only with peers that have the same keys.

const (
	// keysField is on each reply to a peer. The first release sent none.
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
	if field == "" {
		return nil
	}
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

// pin checks the keys against those that the replica's spends were stored under, and records them for the next run.
func (k keyChecks) pin(dir string, r *core.Replica) error {
	path := filepath.Join(dir, keysFile)
	data, err := durable.ReadSummed(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrDamaged) {
		return err
	}
	// If the record is missing or damaged, both peers still have theirs.
	var last keyChecks
	if json.Unmarshal(data, &last) != nil {
		last = nil
	}
	pinned := keyChecks{}
	for _, terms := range r.State().Open {
		check, known := last[terms.DigestKey]
		if !known || r.Held(terms.Epoch) == 0 {
			continue
		}
		if k.differs(last, terms.DigestKey) {
			return fmt.Errorf("digest key %d is not the one that the spends of %s in %s were stored under: put its file back",
				terms.DigestKey, terms.Epoch, dir)
		}
		pinned[terms.DigestKey] = check // even if this run's config leaves the key out
	}
	for id, check := range k {
		pinned[id] = check
	}
	return durable.WriteSummed(path, []byte(pinned.String()), 0o600)
}
