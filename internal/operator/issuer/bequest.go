package issuer

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A bequest is the books that an issuer leaves to its next run. That run must first claim the bequest's random
// name in the ledger, under an owner of its own, so a copy of the file, or an old disk, gives nobody a token twice.
type bequest struct {
	Name [32]byte
	// Day is the latest of the books' days. The name is claimed in its epoch.
	Day   uint32
	Books map[uint32]*book
	// Issuer is the name that the run had. Earlier releases leave it out.
	Issuer string
	// Earlier is a bequest that the run inherited and had yet to win. Its Owners pass on with it, like any other claim's.
	Earlier *bequest
	Owners  []ledger.Owner

	path string
	// claiming is closed when the try that is under way ends.
	claiming chan struct{}
}

const (
	// bequestFile is in the data folder: version(1) ‖ the bequest as a gob, summed.
	bequestFile    = "credit"
	bequestVersion = 2
	// nameDraws is enough to find one voting shard among dozens.
	nameDraws = 1000
)

// claimed returns the value that stands for the bequest in the ledger.
func (b *bequest) claimed() [32]byte {
	return sha256.Sum256(append([]byte("blindlot quota bequest v1\n"), b.Name[:]...))
}

// bequeath stores the books. The quota gives nothing afterwards.
func (q *quota) bequeath(dir string) error {
	q.file.Lock()
	defer q.file.Unlock()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stopped = true
	b := bequest{Books: map[uint32]*book{}, Issuer: q.name, Earlier: q.inherited}
	if b.Earlier != nil {
		b.Day = b.Earlier.Day
	}
	for number, book := range q.books {
		if len(book.Plain)+len(book.Holdings)+len(book.Kept)+len(book.Vouchers)+len(book.Copies) > 0 {
			b.Books[number], b.Day = book, max(b.Day, number)
		}
		for _, h := range book.Holdings {
			for _, c := range h.Claims {
				c.Unanswered = c.Unanswered || c.underWay
			}
		}
	}
	if b.Day == 0 {
		return nil
	}
	// A name on a stopped shard would hold back all the books, wherever their slots lie.
	for range nameDraws {
		if _, _ = rand.Read(b.Name[:]); q.shardVotes(b.Day, b.claimed()) { // Read cannot fail
			break
		}
	}
	data := bytes.NewBuffer([]byte{bequestVersion})
	if err := gob.NewEncoder(data).Encode(b); err != nil {
		return err
	}
	return errors.Join(durable.MkdirAll(dir), summed.Write(filepath.Join(dir, bequestFile), data.Bytes(), 0o600))
}

// inherit reads what the last run left. A file that is missing or damaged costs accounts what a crash does.
func (q *quota) inherit(dir string) {
	b := &bequest{path: filepath.Join(dir, bequestFile)}
	data, err := summed.Read(b.path)
	if err != nil || len(data) == 0 {
		return
	}
	if data[0] == 1 && b.parseFirstVersion(data[1:]) || data[0] == bequestVersion && gob.NewDecoder(bytes.NewReader(data[1:])).Decode(b) == nil {
		b.Owners = newOwner()
		q.inherited = b
	}
}

// parseFirstVersion reads name(32) ‖ day(4) ‖ (ID(8) ‖ credit(2))…
func (b *bequest) parseFirstVersion(data []byte) bool {
	const head, entry = 32 + 4, 8 + 2
	if len(data) < head || (len(data)-head)%entry != 0 {
		return false
	}
	credit := &book{Plain: map[shortID]totals{}}
	for e := range slices.Chunk(data[head:], entry) {
		credit.Plain[shortID(e)] = totals{Net: int32(binary.BigEndian.Uint16(e[8:]))}
	}
	b.Name, b.Day = [32]byte(data), binary.BigEndian.Uint32(data[32:])
	b.Books = map[uint32]*book{b.Day: credit}
	return true
}

// claimInherited takes over the last run's books. If the ledger does not answer before ctx ends, a later request tries again.
func (q *quota) claimInherited(ctx context.Context, today, yesterday manifest.LedgerEpoch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for tried := (*bequest)(nil); q.inherited != nil && q.inherited != tried && q.inherited.Day <= today.Number; {
		tried = q.inherited
		if tried.claiming == nil {
			tried.claiming = make(chan struct{})
			epoch := today
			if tried.Day < today.Number {
				epoch = yesterday // what an account left of that day pays for its reserve
			}
			go q.claimBequest(context.WithoutCancel(ctx), epoch, tried)
		}
		q.awaitUnlocked(ctx, tried.claiming)
	}
}

// claimBequest claims b only in the epoch of its own day, so that every copy of it meets the same claim.
func (q *quota) claimBequest(ctx context.Context, epoch manifest.LedgerEpoch, b *bequest) {
	var answer error = problem.TokenExpired
	if b.Day == epoch.Number {
		answer = q.ledger.Claim(ctx, epoch, b.claimed(), b.Owners)
	}
	q.file.Lock()
	defer q.file.Unlock()
	if q.decideBequest(b, answer) {
		_ = os.Remove(b.path) // a file that stays is of no use
	}
}

// decideBequest takes in the ledger's answer, and reports whether the file holds nothing more.
func (q *quota) decideBequest(b *bequest, answer error) (done bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	close(b.claiming)
	b.claiming = nil
	switch {
	case q.stopped:
	case answer == nil:
		otherName := b.Issuer
		if otherName == q.name {
			otherName = ""
		}
		for number, book := range b.Books {
			q.book(number).inherit(book, otherName)
		}
		if q.inherited = b.Earlier; b.Earlier != nil {
			b.Earlier.path = b.path
		}
	case errors.Is(answer, problem.TokenSpent), errors.Is(answer, problem.TokenExpired):
		q.inherited = nil
	}
	return q.inherited == nil
}

// awaitsBequest reports whether claimInherited may yet wait for the ledger. Once false, it stays so.
func (q *quota) awaitsBequest() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.inherited != nil
}
