package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

const (
	retryDelay  = 100 * time.Millisecond
	refreshTime = time.Second
	refreshGap  = 50 * time.Millisecond
	// A sparing mirror asks at least this often, and gives a replica this long.
	sparingGap, sparingPatience = 20 * time.Second, 3 * time.Second
)

// follow listens to one replica or deputy.
func (m *Mirror) follow(ctx context.Context, replica tiles.Client) {
	var etag string
	var warned time.Time
	for ctx.Err() == nil {
		header, _, err := m.poll(ctx, replica, etag)
		if etag = header.Get("ETag"); err != nil && ctx.Err() == nil {
			warned = m.warn(replica, err, warned)
			_ = sleep.For(ctx, retryDelay)
		}
	}
}

// warn logs a replica's failure at most once a minute, and returns when it last did.
func (m *Mirror) warn(replica tiles.Client, err error, last time.Time) time.Time {
	if time.Since(last) < time.Minute {
		return last
	}
	m.env.Log.Warn("cannot follow a log replica", "replica", replica.Prefix, "error", err)
	return time.Now()
}

// versions are those of a trust root and an approval.
type versions struct{ root, approval uint32 }

// Expect tells a sparing mirror that the log has reached a trust root's version and an approval's
// serial. It then asks until its view has both.
func (m *Mirror) Expect(root, approval uint32) {
	m.expected.Store(&versions{root, approval})
	if m.lacksExpected() {
		select {
		case m.hurry <- struct{}{}:
		default:
		}
	}
}

func (m *Mirror) lacksExpected() bool {
	want, s := cmp.Or(m.expected.Load(), &versions{}), m.Latest()
	return s == nil || s.Manifest().RootVersion() < want.root || cmp.Or(s.Manifest().Approval, &manifest.Approval{}).Serial < want.approval
}

// needsDeputy has a sparing mirror wait out any election, so that thousands do not turn to the deputies at each.
// The wait counts from the first try that failed, since the last one that succeeded is nearly sparingGap old at the best of times.
// One whose view has expired, as after its machine was off, does not wait: its platform may be unable to quote a node.
func (m *Mirror) needsDeputy(failingSince time.Time) bool {
	s := m.Latest()
	return time.Since(failingSince) > sparingGap || s != nil && m.env.Now().Sub(s.Time()) > s.Root().ManifestAge()
}

// followSparingly keeps to one replica for as long as that one has a leader, and is not the leader itself.
// Once every replica has failed it in turn, and it needs a deputy, it also asks one after each try.
func (m *Mirror) followSparingly(ctx context.Context) {
	var warned, failingSince time.Time
	failures, deputy := 0, rand.N(1<<16)
	for i, retry := rand.N(len(m.logs.Load().replicas)), retryDelay; ctx.Err() == nil; {
		logs := m.logs.Load()
		leads := false
		ask := func(server tiles.Client) bool {
			try, cancel := context.WithTimeout(ctx, sparingPatience+retry)
			defer cancel()
			header, live, err := m.poll(try, server, "")
			if leads = header.Get(leadsHeader) != ""; err != nil && ctx.Err() == nil {
				warned = m.warn(server, err, warned)
			}
			return live
		}
		if failures == 0 {
			failingSince = time.Now()
		}
		live := ask(logs.replicas[i%len(logs.replicas)]) && !m.logStands()
		if live {
			if failures = 0; leads {
				i += 1 + rand.N(max(len(logs.replicas)-1, 1))
			}
		} else if i, failures = i+1, failures+1; failures >= len(logs.replicas) && m.needsDeputy(failingSince) && len(logs.deputies) > 0 {
			if live = ask(logs.deputies[deputy%len(logs.deputies)]); !live {
				deputy++
			}
		}
		wait := retry
		if retry = min(retry+retry/2, sparingGap); live && !m.lacksExpected() {
			wait, retry = sparingGap, retryDelay
		}
		select {
		case <-ctx.Done():
		case <-m.hurry:
		case <-logs.replaced:
		case <-time.After(wait - rand.N(wait/4)):
		}
	}
}

// Refresh returns nil once a replica in touch with the leader, or in an outage a deputy, has confirmed the
// view since the call began. It gives up after a second. Strangers may cause
// calls: however many there are, the log is asked once in refreshGap.
//
// A replica or a deputy may lag by some seconds, so this does not prove that nothing later exists.
func (m *Mirror) Refresh(ctx context.Context) error {
	round := m.refreshes.DoChan("", func() (any, error) {
		time.Sleep(time.Until(m.nextRefresh))
		m.nextRefresh = time.Now().Add(refreshGap)
		m.refreshes.Forget("") // later callers need a later answer
		return nil, m.pollAll(m.env.Background())
	})
	select {
	case result := <-round:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *Mirror) pollAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTime)
	defer cancel()
	logs := m.logs.Load()
	replicas := logs.replicas
	if m.LogSilent() {
		replicas = slices.Concat(replicas, logs.deputies)
	}
	results := make(chan error, len(replicas))
	for _, replica := range replicas {
		go func() {
			_, live, err := m.poll(ctx, replica, "")
			if err == nil && !live {
				err = errors.New("a log replica is not current")
			}
			results <- err
		}()
	}
	var err error
	for range replicas {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// poll waits for a replica's checkpoint to differ from the one with that ETag,
// for up to a second, and adopts it. It returns the header, or nil if it fails. live says that the reply confirms the view.
func (m *Mirror) poll(ctx context.Context, replica tiles.Client, etag string) (_ http.Header, live bool, err error) {
	path := "checkpoint"
	if etag != "" {
		path += "?wait=" + url.QueryEscape(etag)
	}
	held, sent := m.state.Load().edge.Size, time.Now()
	header, note, err := replica.Get(ctx, path, checkpoint.MaxNoteSize)
	if err != nil {
		return nil, false, err
	}
	next := header.Get("ETag")
	if next == "" {
		return nil, false, errors.New("the checkpoint has no ETag")
	}
	n, err := checkpoint.ParseNote(note)
	if err != nil {
		return nil, false, err
	}
	// A server that lacks what the mirror held before it asked is behind, whatever it says.
	live = header.Get(staleHeader) == "" && n.Size >= held
	if next != etag {
		if err := m.adopt(ctx, supplierAt(ctx, replica), n, live); err != nil {
			return nil, false, err
		}
	}
	// The time of sending, not of the reply: this process may have been paused
	// with the reply waiting in its socket.
	if live {
		m.confirm(sent, header, m.leadOver(n.Cosigned))
	} else if header.Get(unconfirmedHeader) != "" && n.Size >= held {
		m.awaited.advance(sent)
	}
	return header, live, nil
}

// A supplier gives the tiles and entries under a checkpoint, which need not be the right ones.
type supplier struct {
	tile  source
	entry func(index uint64) ([]byte, error)
}

func supplierAt(ctx context.Context, server tiles.Client) supplier {
	return supplier{sourceAt(ctx, server), func(index uint64) ([]byte, error) {
		_, entry, err := server.Get(ctx, fmt.Sprint("entry/", index), manifest.MaxEntrySize)
		return entry, err
	}}
}

// adopt returns nil once the mirror holds that checkpoint or a later one. live says that its sender is current.
func (m *Mirror) adopt(ctx context.Context, from supplier, n *checkpoint.Note, live bool) error {
	// No lock is held while fetching, so a slow replica holds up no other.
	for {
		base := m.state.Load()
		if n.Size < base.edge.Size || base.whole != nil && sameSignatures(base.snapshot.Checkpoint(), n.Cosigned) {
			return nil
		}
		next, err := m.advance(ctx, from, base, n.Cosigned)
		if err != nil {
			return err
		}
		if base.snapshot != nil && n.Size == base.edge.Size && !fresher(next.snapshot, base.snapshot) && (!live || !m.corrects(next.snapshot, base.snapshot)) {
			return nil
		}
		if m.state.CompareAndSwap(base, next) {
			close(base.changed)
			return nil
		}
	}
}

// advance returns the state that follows base at a checkpoint.
func (m *Mirror) advance(ctx context.Context, from supplier, base *state, c checkpoint.Cosigned) (*state, error) {
	e, err := readEdge(from.tile, c.Tree, base.edge)
	if err != nil {
		return nil, err
	}
	entries, err := m.fetchEntries(from, base, c.Size)
	if err != nil {
		return nil, err
	}
	hashes := m.from(e, from.tile)
	whole, err := prover.Build(c, m.root.Version, hashes, func(i uint64) ([]byte, error) { return entries[i], nil })
	if err != nil {
		return nil, err
	}
	next, err := m.verify(base, whole, hashes)
	if err != nil || m.hurry != nil { // a sparing mirror serves no phone
		return next, err
	}
	return next, hashes.holdRecent(ctx, base.edge.Size)
}

// fetchEntries returns, by index, the manifest and the successors of the
// configured root, unverified.
func (m *Mirror) fetchEntries(from supplier, base *state, size uint64) (map[uint64][]byte, error) {
	entries := base.entries()
	fetch := func(index uint64) (err error) {
		if entries[index] == nil {
			entries[index], err = from.entry(index)
		}
		return err
	}
	if err := fetch(size - 1); err != nil {
		return nil, err
	}
	latest, err := manifest.Parse(entries[size-1])
	if err != nil {
		return nil, err
	}
	for _, index := range latest.Roots[min(int(m.root.Version)-1, len(latest.Roots)):] {
		if err := fetch(index); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// entries returns, by index, the manifest and the successors that s holds.
func (s *state) entries() map[uint64][]byte {
	entries := map[uint64][]byte{}
	if s.whole != nil {
		entries[s.edge.Size-1] = s.whole.Manifest.Entry
		roots := s.snapshot.Manifest().Roots
		for i, p := range s.whole.Successors {
			entries[roots[len(roots)-len(s.whole.Successors)+i]] = p.Entry
		}
	}
	return entries
}

// verify makes the state that follows old. hashes must match whole's checkpoint.
func (m *Mirror) verify(old *state, whole *view.View, hashes reader) (*state, error) {
	root, last := m.root, checkpoint.Cosigned{}
	if old.snapshot != nil {
		root, last = old.snapshot.Root(), old.snapshot.Checkpoint()
	}
	step, err := prover.Since(whole, last.Size, root.Version, m.root.Version+uint32(len(whole.Successors)), hashes)
	if err != nil {
		return nil, err
	}
	s, err := view.Follow(root, last, step)
	if err != nil {
		return nil, err
	}
	for i, index := range s.Manifest().Roots[m.root.Version-1:] {
		p := whole.Successors[i]
		if tlog.CheckRecord(p.Proof, int64(hashes.Size), hashes.Root, int64(index), tlog.RecordHash(p.Entry)) != nil {
			return nil, errors.New("a successor of the trust root has moved in the log")
		}
	}
	whole.Checkpoint = s.Checkpoint()
	brief := *whole
	brief.Checkpoint = fewestSignatures(s)
	return &state{snapshot: s, edge: hashes.edge, whole: whole, brief: &brief, changed: make(chan struct{})}, nil
}

// fewestSignatures keeps a bare quorum: those nearest the median time, so that
// a witness with a wrong clock is left out.
func fewestSignatures(s *view.Snapshot) checkpoint.Cosigned {
	c := s.Checkpoint()
	distance := func(c checkpoint.Cosignature) time.Duration { return time.Unix(c.Time, 0).Sub(s.Time()).Abs() }
	c.Cosignatures = slices.SortedStableFunc(slices.Values(c.Cosignatures), func(a, b checkpoint.Cosignature) int {
		return cmp.Compare(distance(a), distance(b))
	})[:s.Root().WitnessQuorum]
	return c
}

func sameSignatures(a, b checkpoint.Cosigned) bool {
	return a.Tree == b.Tree && !slices.ContainsFunc(b.Cosignatures, func(c checkpoint.Cosignature) bool {
		return !slices.Contains(a.Cosignatures, c)
	})
}

// fresher reports whether a should replace b, which has the same tree.
func fresher(a, b *view.Snapshot) bool {
	return cmp.Or(a.Time().Compare(b.Time()), len(a.Checkpoint().Cosignatures)-len(b.Checkpoint().Cosignatures)) > 0
}

// corrects reports whether the witnesses' clocks were far ahead for held, and have been set back for next.
// This server's clock must agree, or witnesses that fell behind would spoil a good view.
func (m *Mirror) corrects(next, held *view.Snapshot) bool {
	return held.Time().Sub(next.Time()) > view.ClockSlack && held.Time().Sub(m.env.Now()) > view.ClockSlack
}
