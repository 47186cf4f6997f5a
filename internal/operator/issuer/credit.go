package issuer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A shortID is the start of a dayID.
type shortID [8]byte

// credits holds the tokens that accounts have paid for on one day and not had. It is far smaller than their tallies.
type credits struct {
	number uint32
	left   map[shortID]uint16
	// charged is what accounts with a quota of up to maxCounted have had from this run. It only serves their balances.
	charged map[shortID]uint16
}

// advance forgets the credit of earlier days.
func (c *credits) advance(number uint32) {
	if number > c.number || c.left == nil {
		*c = credits{number, map[shortID]uint16{}, map[shortID]uint16{}}
	}
}

func (c *credits) add(id shortID, n int) { c.left[id] = uint16(min(int(c.left[id])+n, math.MaxUint16)) }

func (c *credits) remove(day dayID) int {
	id := shortID(day[:])
	n := c.left[id]
	delete(c.left, id)
	return int(n)
}

// collect takes the day's credit out of tallies.
func (c *credits) collect(tallies map[tallyID]*tally) {
	for _, t := range tallies {
		t.mu.Lock()
		if t.number == c.number && t.credit > 0 {
			c.add(shortID(t.day[:]), t.credit)
			t.credit = 0
		}
		t.mu.Unlock()
	}
}

// count notes that n more tokens were charged to a tally's day.
func (q *quota) count(t *tally, n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if id := shortID(t.day[:]); t.daily <= maxCounted && t.number == q.spare.number && n != 0 {
		q.spare.charged[id] = uint16(max(int(q.spare.charged[id])+n, 0))
	}
}

// answer says what this issuer knows of an account's day, and gives up the credit that is asked for. It remembers no account that it did not know.
func (q *quota) answer(query tallyQuery) tallyReply {
	q.mu.Lock()
	defer q.mu.Unlock()
	id, short := tallyID{query.Day, query.Daily}, shortID(query.Day[:])
	reply := tallyReply{Credit: min(query.Want, q.spare.left[short]), Charged: q.spare.charged[short]}
	if reply.Credit > 0 {
		q.spare.left[short] -= reply.Credit
	}
	if t := cmp.Or(q.recent[id], q.old[id]); t != nil {
		reply.Credit += uint16(t.withdraw(int(query.Want - reply.Credit)))
		reply.Granted, reply.UnderWay = t.repeat(query.Request)
	}
	return reply
}

// A bequest is the credit that an issuer leaves to its next run. That run must first spend the bequest's
// random name in the ledger, so a copy of the file, or an old disk, gives nobody a token twice.
type bequest struct {
	name [32]byte
	path string
	credits
}

const (
	// bequestFile is in the data folder: version(1) ‖ name(32) ‖ day(4) ‖ (ID(8) ‖ credit(2))…, summed.
	bequestFile    = "credit"
	bequestVersion = 1
	bequestHead    = 1 + 32 + 4
	bequestEntry   = 8 + 2
)

// bequeath stores all credit. It is called once no request is open.
func (q *quota) bequeath(dir string) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.spare.collect(q.recent)
	q.spare.collect(q.old)
	if len(q.spare.left) == 0 {
		return nil // any bequest that this run has not claimed stays
	}
	var name [32]byte
	_, _ = rand.Read(name[:]) // it cannot fail
	data := binary.BigEndian.AppendUint32(append([]byte{bequestVersion}, name[:]...), q.spare.number)
	for id, n := range q.spare.left {
		data = binary.BigEndian.AppendUint16(append(data, id[:]...), n)
	}
	q.spare.left = nil
	return errors.Join(durable.MkdirAll(dir), summed.Write(filepath.Join(dir, bequestFile), data, 0o600))
}

// inherit reads what the last run left. A file that is missing or damaged costs accounts only their credit.
func (q *quota) inherit(dir string) {
	path := filepath.Join(dir, bequestFile)
	data, err := summed.Read(path)
	if err != nil || len(data) < bequestHead || data[0] != bequestVersion || (len(data)-bequestHead)%bequestEntry != 0 {
		return
	}
	b := &bequest{name: [32]byte(data[1:]), path: path}
	b.advance(binary.BigEndian.Uint32(data[33:]))
	for entry := range slices.Chunk(data[bequestHead:], bequestEntry) {
		b.add(shortID(entry), int(binary.BigEndian.Uint16(entry[8:])))
	}
	q.inherited.Store(b)
}

// claimInherited takes over the last run's credit. If the ledger is out of reach, a later request tries again.
func (q *quota) claimInherited(ctx context.Context, epoch manifest.LedgerEpoch) {
	b := q.inherited.Load()
	if b == nil || epoch.Number < b.number || !q.claiming.TryLock() {
		return
	}
	defer q.claiming.Unlock()
	var err error = problem.TokenExpired
	if epoch.Number == b.number {
		err = q.ledger.Spend(context.WithoutCancel(ctx), epoch, sha256.Sum256(append([]byte("blindlot quota bequest v1\n"), b.name[:]...)))
	}
	if err == nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.spare.advance(b.number)
		for id, n := range b.left {
			q.spare.add(id, int(n))
		}
	}
	if err == nil || errors.Is(err, problem.TokenSpent) || errors.Is(err, problem.TokenExpired) {
		q.inherited.Store(nil)
		_ = os.Remove(b.path) // a file that stays is of no use
	}
}
