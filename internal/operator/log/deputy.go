package log

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/base/slow"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	// MaxOutage is the longest that deputies act for a log, since nothing can be revoked meanwhile.
	MaxOutage = 24 * time.Hour

	// A deputy asks the witnesses once its view has stood for deputyWait and a random part of deputySpread.
	// Deputies follow one another, so the first to ask spares the others, and the witnesses.
	deputyWait, deputySpread = mirror.QuorumLife - 6*time.Second, 3 * time.Second
	deputyLook               = time.Second

	heardFile = "log-heard.json"
	// heardLag is how far that file may fall behind.
	heardLag = time.Minute
)

// DeputyConfig is the "deputy" section of an issuer's config. The first three keys are as in Config.
// With no witnesses, the deputy does nothing.
type DeputyConfig struct {
	Witnesses    []Witness   `json:"witnesses"`
	Quorum       int         `json:"quorum"`
	WitnessRoots config.Path `json:"witness_roots,omitempty"`
	// MaxOutage is how long after the log was last heard the deputy stops. The default and the most is a day.
	MaxOutage OutageLimit `json:"max_outage,omitempty"`
}

// An OutageLimit is a config.Duration in which a written zero means no time at all, and not the default.
type OutageLimit config.Duration

// MarshalText implements encoding.TextMarshaler.
func (l OutageLimit) MarshalText() ([]byte, error) { return config.Duration(l).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *OutageLimit) UnmarshalText(text []byte) error {
	err := (*config.Duration)(l).UnmarshalText(text)
	*l = max(*l, 1)
	return err
}

func (l OutageLimit) duration() time.Duration { return config.Duration(l).Or(MaxOutage) }

// Validate reports the first key that makes no sense.
func (c DeputyConfig) Validate() error {
	switch limit := time.Duration(c.MaxOutage); {
	case limit < 0 || limit > MaxOutage:
		return fmt.Errorf("deputy: max_outage: must be at most %v", MaxOutage)
	case len(c.Witnesses) == 0:
		return nil
	}
	if err := checkWitnesses(c.Witnesses, c.Quorum); err != nil {
		return fmt.Errorf("deputy: %w", err)
	}
	return nil
}

// A Deputy keeps questions flowing while the log is down. It takes the largest of the log's checkpoints that any witness
// shows to the others, and gives their cosignatures to its mirror. It holds no key of the log's, so it can add no entry.
type Deputy struct {
	mirror *mirror.Mirror
	env    serve.Env
	file   string
	config atomic.Pointer[DeputyConfig]
	// left is how much longer the deputy would act.
	left atomic.Int64
	// told is heard, for peers.
	told atomic.Pointer[time.Time]

	// Only Run touches the rest.
	clock witnessClock
	// heard is the witnesses' time when the log last confirmed the view, and stored is the file's. A deputy that knows of no such time does not act.
	heard, stored time.Time
	// notary is made from notaryOf, for one outage.
	notary   *notary
	notaryOf *DeputyConfig
	// keptNote is unchecked, and is only ever sent to witnesses.
	keptNote []byte
}

// lastHeard is the contents of heardFile.
type lastHeard struct {
	Time time.Time `json:"time"`
}

// NewDeputy returns a deputy that remembers in dataDir when it last heard the log. It adds metrics to env.
func NewDeputy(cfg DeputyConfig, m *mirror.Mirror, dataDir config.Path, env serve.Env) *Deputy {
	d := &Deputy{mirror: m, env: env, file: filepath.Join(string(dataDir), heardFile)}
	d.Follow(cfg)
	var last lastHeard
	data, _ := os.ReadFile(d.file)
	_ = json.Unmarshal(data, &last) // without the file, another deputy tells it
	d.stored = last.Time
	d.noteHeard(last.Time)
	env.Gauge("blindlot_deputy_outage_seconds", "Time since this issuer last heard a live log replica, or started.", func() float64 {
		return m.SinceLog().Seconds()
	})
	env.Gauge("blindlot_deputy_left_seconds", "How much longer this issuer would keep the checkpoint cosigned without the log.", func() float64 {
		return time.Duration(d.left.Load()).Seconds()
	})
	return d
}

// Follow takes a changed config.
func (d *Deputy) Follow(cfg DeputyConfig) { d.config.Store(&cfg) }

// Handler serves other mirrors what they would ask of a replica, under /log/.
func (d *Deputy) Handler() http.Handler {
	routes := d.mirror.DeputyHandler()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if heard := d.told.Load(); !heard.IsZero() {
			w.Header().Set(mirror.HeardHeader, fmt.Sprint(heard.Unix()))
		}
		routes.ServeHTTP(w, r)
	})
}

// Run acts whenever the log is silent, until ctx ends.
func (d *Deputy) Run(ctx context.Context) {
	defer d.dropNotary()
	var seen, seenAt, due, rested, warned time.Time
	for sleep.For(ctx, deputyLook/2+rand.N(deputyLook/2)) == nil {
		heard, latest, cfg := d.mirror.LogHeard(), d.mirror.Latest(), d.config.Load()
		if latest == nil {
			continue
		}
		if !latest.Time().Equal(seen) {
			if !seen.IsZero() { // the first may be from the disk, and of any age
				due = time.Now().Add(deputyWait + rand.N(deputySpread))
				if d.mirror.Age() < 2*deputyLook {
					d.clock.observe(latest.Time())
				}
			}
			seen, seenAt = latest.Time(), time.Now()
		}
		if heard {
			d.noteHeard(seen)
			d.dropNotary()
		}
		if !d.mayAct(cfg, seen.Add(time.Since(seenAt))) || time.Now().Before(rested) {
			continue
		}
		if !d.mirror.LogSilent() || time.Now().Before(due) {
			continue
		}
		err := d.act(ctx, cfg)
		rested = time.Now().Add(deputySpread)
		if err != nil && ctx.Err() == nil && d.mirror.LogSilent() && time.Since(warned) > time.Minute {
			warned = time.Now()
			d.env.Log.Error("the log is down, and this issuer cannot keep its checkpoint cosigned", "error", err)
		}
	}
}

func (d *Deputy) noteHeard(witnessed time.Time) {
	d.told.Store(&witnessed)
	if d.heard = witnessed; witnessed.Sub(d.stored).Abs() < heardLag {
		return
	}
	d.stored = witnessed
	if err := configfile.Save(d.file, lastHeard{witnessed}); err != nil {
		d.env.Log.Warn("cannot store when the log was last heard", "error", err)
	}
}

// mayAct reports whether the deputy may still act at that time of the witnesses', and updates its metric.
func (d *Deputy) mayAct(cfg *DeputyConfig, now time.Time) bool {
	var outage, left time.Duration
	if !d.mirror.LogHeard() {
		if theirs := d.mirror.HeardByDeputy(); theirs.After(d.heard) && !theirs.After(now) {
			d.noteHeard(theirs)
		}
		outage = max(now.Sub(d.heard), 0)
	}
	if !d.heard.IsZero() && len(cfg.Witnesses) > 0 {
		left = max(cfg.MaxOutage.duration()-outage, 0)
	}
	d.left.Store(int64(left))
	return left > 0
}

func (d *Deputy) dropNotary() {
	if d.notary != nil {
		d.notary.client.CloseIdleConnections()
	}
	d.notary, d.notaryOf = nil, nil
}

// act has the witnesses cosign the mirror's checkpoint, and then a larger one if any of them has seen it.
func (d *Deputy) act(ctx context.Context, cfg *DeputyConfig) (err error) {
	if d.notaryOf != cfg {
		d.dropNotary()
		if d.notary, err = new(notary).with(Config{Witnesses: cfg.Witnesses, Quorum: cfg.Quorum, WitnessRoots: cfg.WitnessRoots}, d.env); err != nil {
			return err
		}
		d.notaryOf = cfg
		if d.mirror.LogSilent() {
			d.env.Log.Warn("the log is silent, so this issuer keeps its checkpoint cosigned", "until", d.heard.Add(cfg.MaxOutage.duration()))
		}
	}
	latest, tree := d.mirror.Draft()
	root, own := latest.Root(), latest.Checkpoint()
	settled := settlement{&borrowed{Draft: tree, notary: d.notary}, root.Note(own)}
	own.Cosignatures = nil
	behind, err := d.cosign(ctx, tree, settled, root.Note(own))
	if !behind {
		return err
	}
	byLog := func(note []byte) bool {
		c, err := checkpoint.ParseNote(note)
		return err == nil && c.SignedBy(root.Log.Origin, root.Log.Keys)
	}
	entries, note := continuation(ctx, d.notary, byLog, tree, 0)
	if len(entries) == 0 {
		return err
	}
	// A witness may have added anything to the note, so only the log's good signatures are passed on.
	larger, _ := checkpoint.ParseNote(note) // byLog has parsed it
	larger.Cosignatures = nil
	larger.Signatures = slices.DeleteFunc(larger.Signatures, func(s checkpoint.Signature) bool {
		return !checkpoint.Cosigned{Tree: larger.Tree, Signatures: []checkpoint.Signature{s}}.SignedBy(root.Log.Origin, root.Log.Keys)
	})
	_, err = d.cosign(ctx, tree.With(entries), settled, root.Note(larger.Cosigned))
	return err
}

// cosign gives the mirror the log's note of a tree with a fresh quorum. behind says that some witness claims to have seen more.
func (d *Deputy) cosign(ctx context.Context, tree mirror.Draft, settled settlement, note []byte) (behind bool, err error) {
	for _, w := range d.notary.witnesses {
		w.size = min(w.size, tree.Size())
	}
	text, _, _ := bytes.Cut(note, []byte("\n\n"))
	req := request{
		tree: &borrowed{Draft: tree, notary: d.notary}, published: uint64(settled.tree.Size()), text: string(text) + "\n", checkpoint: note, forWitnesses: note,
		settled: func(context.Context) (settlement, error) { return settled, nil },
	}
	if bytes.HasPrefix(d.keptNote, []byte(req.text+"\n")) {
		req.forWitnesses = d.keptNote
	}
	asked := time.Now()
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	r, refusals := d.notary.tryAllWith(asking, req, func() { time.AfterFunc(surveyStragglers, cancel) })
	refused := errors.Join(refusals...)
	_, behind = errors.AsType[*seenMore](refused)
	switch {
	case !r.agree(d.notary.isQuorum):
		if !behind {
			d.keptNote = d.notary.anyKeptNote(ctx, tree.Head())
		}
		return behind, errors.Join(errors.New("no quorum of witnesses cosigns it at one time"), refused)
	case horizon{d.env.Now(), d.clock.expected()}.excludes(r.time()):
		return false, fmt.Errorf("the witnesses' clocks have leapt to %v", r.time())
	case !d.mayAct(d.notaryOf, r.time()):
		return false, errors.New("the log has been down for longer than max_outage")
	}
	return behind, d.mirror.Adopt(ctx, tree, r.note(), asked)
}

// borrowed is a tree whose hashes a mirror holds, and whose entries are fetched from the witnesses.
type borrowed struct {
	mirror.Draft
	notary *notary

	mu slow.Mutex
	// entries are those of the last bundle that was fetched, which every witness asks for at once.
	index   uint64
	entries [][]byte
}

func (b *borrowed) proveFrom(_ context.Context, old int64) (tlog.TreeProof, error) {
	if old == 0 {
		return nil, nil
	}
	return tlog.ProveTree(b.Size(), old, b)
}

func (b *borrowed) rootAt(_ context.Context, size int64) (tlog.Hash, error) {
	return tlog.TreeHash(size, b)
}

func (b *borrowed) bundle(ctx context.Context, index uint64) ([][]byte, tlog.RecordProof, error) {
	proof, err := tlog.ProveRecord(b.Size(), int64(index)*tiles.Width, b)
	if err != nil {
		return nil, nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.entries != nil && b.index == index {
		return b.entries, proof, nil
	}
	for _, p := range b.notary.parcels(ctx, index*tiles.Width, 0) {
		// The parcel may be under another checkpoint, so its entries are checked against this one.
		all, _ := tiles.SplitBundle(p.Bundle)
		width := min(len(all), parcel.Tile(index, uint64(b.Size())).W)
		p.Checkpoint, p.Proof, p.Bundle = &checkpoint.Note{Cosigned: checkpoint.Cosigned{Tree: b.Head()}}, proof, tiles.Bundle(all[:width])
		if entries, err := p.Entries(); err == nil {
			b.index, b.entries = index, entries
			return entries, proof, nil
		}
	}
	return nil, nil, fmt.Errorf("no witness supplies bundle %d", index)
}
