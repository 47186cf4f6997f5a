package hostile

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/exchange"
)

// A stage plays an operator that really logs what it likes, and launches what it likes on real machines.
//
// Honest witnesses would cosign such entries, and honest hardware would quote such software, but the
// real controller and platforms do neither. So a stage signs with all those parties' own keys, and
// continues the log for each target separately. The history is told of each such checkpoint, so that
// the checker holds the target to it as to one of the real log.
type stage struct {
	*attack
	base *viewtest.Log
	// real is the manifest that the real log had, and backdoor the index of the release that the stage adds to its list.
	real     *manifest.Manifest
	backdoor uint8
	offline  []signers.OfflineSigner

	mu      sync.Mutex
	sequels map[uint64]*sequel
}

// A sequel is the log as one target sees it.
type sequel struct {
	mu  sync.Mutex
	log *viewtest.Log
	// struck holds the seats that the attack has last acted on, oldest first.
	struck []attest.Seat
}

var backdoorRelease = &logentry.Release{Config: []byte("{}"), Commit: "backdoor"}

func (k *attack) newStage(ctx context.Context) (*stage, error) {
	seen, err := k.look(ctx)
	if err != nil {
		return nil, err
	}
	s := &stage{attack: k, base: seen.log.Fork(seen.log.Size()), real: seen.log.Manifest(), sequels: map[uint64]*sequel{}}
	s.backdoor = uint8(len(s.real.Releases))
	secret := func(party provision.Party, name string) [32]byte {
		seed, readErr := config.Secret(k.Folder.Secret(party, name))
		err = errors.Join(err, readErr)
		return seed
	}
	s.base.Witnesses = nil
	for _, w := range k.Root.Witnesses {
		s.base.Witnesses = append(s.base.Witnesses, notesign.NewWitnessSigner(w.Name(), secret(provision.Party(w.Name()), provision.WitnessKeyFile)))
	}
	for n := range k.Root.RootThreshold {
		s.offline = append(s.offline, signers.NewOfflineSigner(secret(provision.App, provision.RootKeyFile(n+1))))
	}
	return s, err
}

// lock returns a target's sequel, which the caller must unlock.
func (s *stage) lock(device uint64) *sequel {
	s.mu.Lock()
	q := s.sequels[device]
	if q == nil {
		q = &sequel{log: s.base.Fork(s.base.Size())}
		s.sequels[device] = q
	}
	s.mu.Unlock()
	q.mu.Lock()
	return q
}

// steps is the number of manifests that q has gained.
func (s *stage) steps(q *sequel) int { return max(int(q.log.Size()-s.base.Size())-1, 0) }

// extend logs the real manifest once more, with the backdoor among its releases and as change leaves it.
func (s *stage) extend(q *sequel, change func(*manifest.Manifest)) {
	if s.steps(q) == 0 {
		q.log.Append(backdoorRelease)
	}
	m := s.base.Manifest()
	m.Releases = append(m.Releases, backdoorRelease.Measurement())
	change(m)
	q.log.Append(m)
	entries, hashes := q.log.Contents()
	tree := hashes.Tree(hashes.Size())
	s.History.Add(&record.Sequel{Checkpoint: record.Checkpoint{Size: tree.Size, Root: tree.Root}, Manifest: entries[len(entries)-1]})
}

// strike logs a manifest in which a seat has the given entry, as have the last few that were struck before it.
func (s *stage) strike(q *sequel, seat attest.Seat, entry manifest.SeatEntry, most int) {
	if slices.Contains(q.struck, seat) {
		return
	}
	q.struck = append(q.struck[max(len(q.struck)+1-most, 0):], seat)
	s.extend(q, func(m *manifest.Manifest) {
		for _, seat := range q.struck {
			m.Seats[seat] = entry
		}
	})
}

// room is how many seats can be taken away before phones refuse the manifest, and at least one.
func (s *stage) room() int {
	first := pool.First(s.real, s.Root.MinLiveSeats)
	return max(first.Live(s.real)-first.Floor(), 1)
}

// approve gives m the approval that change makes of the real one's successor, under the given keys.
func (s *stage) approve(m *manifest.Manifest, keys []signers.OfflineSigner, change func(*manifest.Approval)) {
	m.Approval = drafting.NextApproval(s.real.Approval, s.real.Approval.Expiry)
	change(m.Approval)
	for _, key := range keys {
		drafting.SignApproval(m.Approval, s.Root.Fleet, key)
	}
}

func (q *sequel) view(size uint64) []byte { return prover.Marshal(q.log.View(size, 1, time.Now())) }

// show returns a tactic's view that lets advance continue a target's sequel first.
func (s *stage) show(advance func(q *sequel, device, size uint64)) func(device, size uint64) []byte {
	return func(device, size uint64) []byte {
		q := s.lock(device)
		defer q.mu.Unlock()
		if advance != nil {
			advance(q, device, size)
		}
		return q.view(size)
	}
}

// backdoorBundle answers with what a seat's real hardware would quote for the backdoor, whose key the adversary knows.
// bait says what a seal to that key would prove.
func (s *stage) backdoorBundle(o *opened, cosigned checkpoint.Cosigned, bait string) reply {
	genuine, bundleErr := s.realBundle(o.req.Context(), s.real.Gateway.Epoch, o.seat)
	seed, seedErr := config.Secret(s.rootKeyFiles[o.seat])
	key, keyErr := envelope.GenerateKey()
	if errors.Join(bundleErr, seedErr, keyErr) != nil {
		return nil
	}
	s.forged.Store(key.ID(), bait)
	quote := genuine.Quote
	quote.Measurement, quote.HPKEKey, quote.Checkpoint = backdoorRelease.Measurement(), key.Public(), cosigned
	return o.sealed(exchange.BundleReply(s.sign(attest.NewRootSigner(seed), o.seat, attest.CertificateOf(genuine), quote)))
}
