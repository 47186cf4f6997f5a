package simulation

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/engine"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A run is one playing of a schedule.
type run struct {
	Schedule
	*fleet.Fleet
	dir     string // holds the history and the nodes' notes
	history *record.Writer
	start   time.Time
	root    *trustroot.Root // the first
	users   []*user
	tokens  acceptedTokens
	lastID  atomic.Uint64

	mu        sync.Mutex
	strikes   []*strike
	questions []*record.Question
}

// So many users hold short chats, so many more each wait for one long answer, and so many leave named answers and come back.
const talkers, listeners, leavers = 6, 4, 2

// Play plays a schedule, and fails the test if any promise is broken.
func Play(t *testing.T, s Schedule) {
	for _, step := range s.Steps {
		if faults[step.Do].begin == nil && orders[step.Do].give == nil && step.Do != cutPhones && step.Do != stutter {
			t.Fatalf("no fault or order is named %q", step.Do)
		}
	}
	r := &run{Schedule: s, dir: t.TempDir()}
	opts := s.Shape.options()
	opts.Seed, opts.Engine = s.Seed, r.newEngine
	if s.Shape.Model {
		if opts.Model = r.newModelEngine; engine.WriteModel(r.modelFolder(), engine.Config{}) != nil {
			t.Fatal("the model's folder cannot be written")
		}
	}
	opts.NodeConfig = func(pool string) []byte { return configOf("first " + pool) }
	fleet.Run(t, opts, func(f *fleet.Fleet) {
		r.Fleet = f
		r.begin()
		defer r.judgeHistory()
		r.play()
	})
}

func configOf(release string) []byte { return fmt.Appendf(nil, `{"engine": {"release": %q}}`, release) }

// nodeConfig returns the configuration of the release with that name, and notes its measurement.
func (r *run) nodeConfig(release string) []byte {
	r.history.Add(&record.Release{Name: release, Measurement: attester.Measure(sha256.Sum256(fleet.Binary), configOf(release))})
	return configOf(release)
}

func (r *run) engineConfig(config node.Config) (engine.Config, error) {
	c := engine.Config{Notes: r.dir, Simulated: true, Fleet: workload.Nodes{Classes: []workload.Class{{Share: 1, TimeFactor: 1}}, CacheMiB: 16}}
	err := json.Unmarshal(config.Engine, &c)
	return c, err
}

func (r *run) newEngine(config node.Config, boot launch.Boot) (node.Engine, error) {
	c, err := r.engineConfig(config)
	if err != nil {
		return nil, err
	}
	return engine.New(c, boot.Seat)
}

func (r *run) historyFile() record.History { return record.History(filepath.Join(r.dir, "history")) }

func (r *run) begin() {
	r.Shape.outliveFolders(r.Fleet)
	r.Shape.giveShifts(r.Fleet)
	var rootErr, err error
	r.root, rootErr = rootfile.Load(r.Folder.Device())
	r.history, err = record.Create(r.historyFile())
	r.Must(rootErr, err, r.Archive())
	r.start = time.Now()
	r.history.Add(&record.Run{Start: r.start, Share: record.Share{Count: 1}, Nodes: r.Topology.SeatCount(), Floor: r.Topology.Floor()})
	for place := range r.pools() {
		r.nodeConfig("first " + r.poolName(place))
	}
	for range talkers + listeners + leavers {
		r.users = append(r.users, r.newUser())
	}
}

func (r *run) play() {
	o := &operator{run: r, wanted: map[int]attest.Measurement{}, absent: map[attest.Seat]api.Absence{}}
	replays, healed := r.newReplayer(), make(chan struct{})
	var steps, asking sync.WaitGroup
	asking.Go(func() { replays.replayUntil(healed) })
	for i, u := range r.users {
		switch {
		case i < talkers:
			asking.Go(u.talk)
		case i < talkers+listeners:
			asking.Go(u.listen)
		default:
			asking.Go(u.leaveAndReturn)
		}
	}
	if r.Shape.Layout == large {
		asking.Go(r.askInACrowd)
	}
	var given []Step
	for _, step := range r.Steps {
		if orders[step.Do].give != nil {
			given = append(given, step)
			continue
		}
		steps.Go(func() {
			time.Sleep(time.Duration(step.At))
			r.inflict(step)
		})
	}
	steps.Go(func() { o.obey(given) })
	steps.Wait()
	r.Note("every fault has ended")
	o.awaitRecovery()
	close(healed)
	asking.Wait()
	r.judgeUsers()
	replays.replayAll()
	if o.askAgain(); o.changeKey() {
		o.askFromNewPhones()
	}
}

func (r *run) now() time.Duration { return time.Since(r.start) }

func (r *run) newID() record.ID { return record.NewID(0, r.lastID.Add(1)) }

func (r *run) record(q *record.Question) {
	r.history.Add(q)
	if q.Purpose == record.Ordinary && q.Result != record.Answered {
		r.Note("question %d of %v failed after %v: %s", q.ID, q.At, q.End-q.At, q.Error)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.questions = append(r.questions, q)
}

func (r *run) pools() int { return max(len(r.Shape.pools()), 1) }

func (r *run) poolName(place int) string {
	if plans := r.Shape.pools(); plans != nil {
		return plans[place].Name
	}
	return ""
}

func (r *run) model(place int) string {
	if plans := r.Shape.pools(); plans != nil {
		return plans[place].Models[0]
	}
	return ""
}

// played returns the steps so far.
func (r *run) played() (all []strike) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.strikes {
		all = append(all, *s)
	}
	return all
}

// lastFaultEnded returns forever while a fault is in force.
func (r *run) lastFaultEnded() (last time.Duration) {
	for _, s := range slices.DeleteFunc(r.played(), strike.isOrder) {
		last = max(last, s.ended)
	}
	return last
}

// together calls do for all items at once, and waits.
func together[T any](items []T, do func(T)) {
	var all sync.WaitGroup
	for _, item := range items {
		all.Go(func() { do(item) })
	}
	all.Wait()
}
