package controller

import (
	"encoding/json"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// state is all that the controller has decided. The manifest and the trust
// root are read back from the log, and the fleet from its private state.
type state struct {
	fleet    *plan.Fleet
	manifest *manifest.Manifest // nil in an empty log
	root     *trustroot.Root
	encoded  struct{ fleet, manifest []byte }
	newKeys  newKeys // of the log's last manifest
}

// The two versions of the stored state have the same fields. Release 3c689641 refuses to lead on the second.
const storedVersion, storedWithLives = 1, 2

// versionFor keeps that release from leading while m has a stand-in or a life. It would copy both and heed neither: its next
// rotation would give the shards no epoch, and would leave a stand-in behind the main key, which no later release can read.
func versionFor(m *manifest.Manifest) int {
	if record := lives.In(m); m.StandIn || record.Required || len(record.Lives) > 0 {
		return storedWithLives
	}
	return storedVersion
}

type stored struct {
	Version int `json:"version"`
	*plan.Fleet
}

func parseFleet(data []byte) (*plan.Fleet, error) {
	s := stored{Fleet: &plan.Fleet{}}
	if err := json.Unmarshal(data, &s); err != nil {
		return nil, err
	}
	if s.Version != storedVersion && s.Version != storedWithLives {
		return nil, fmt.Errorf("the controller's state has version %d, which needs a newer release", s.Version)
	}
	return s.Fleet, s.Validate()
}

func loadState(term log.Term, policy Policy, root *trustroot.Root) (*state, error) {
	s := &state{root: root}
	if term.Size() == 0 {
		s.fleet = &plan.Fleet{Seats: make([]plan.Seat, policy.Seats)}
		return s, nil
	}
	last, err := term.Entry(term.Size() - 1)
	if err != nil {
		return nil, err
	}
	if s.manifest, err = manifest.Parse(last); err != nil {
		return nil, err
	}
	if _, err := lives.Read(s.manifest); err != nil {
		return nil, err
	}
	for _, index := range s.manifest.Roots {
		entry, err := term.Entry(index)
		if err != nil {
			return nil, err
		}
		if s.root, err = logentry.FollowRoot(s.root, entry); err != nil {
			return nil, err
		}
		amend.NameRoot(s.manifest, entry) // an earlier release may have logged it
	}
	if memo.UnheardAt(s.manifest) != term.Size()-1 {
		memo.SetUnheardAt(s.manifest, 0) // a leader of an earlier release has copied the mark, and not kept it true
	}
	if s.newKeys, err = keysChangedLast(term, s.manifest); err != nil {
		return nil, err
	}
	s.fleet, err = parseFleet(term.State())
	return s, err
}

// A draft is a state that is being changed, with the entries to log before its
// manifest.
type draft struct {
	*state
	base    *state
	now     time.Time
	logSize uint64
	entries [][]byte
	planned bool
	// ordered says that an order waits for the draft, which is then stored even if nothing changed.
	ordered bool
	evicted []attest.Seat
	// named is the name that the draft gives a release, for its manifest to log.
	named *api.Naming
}

func (l *leader) newDraft(base *state) *draft {
	s := *base
	s.fleet, s.manifest = base.fleet.Clone(), amend.Clone(base.manifest)
	s.fleet.Date = l.now()
	d := &draft{state: &s, base: base, now: s.fleet.Date, logSize: l.term.Size()}
	d.countFromCosigning()
	return d
}

// log adds an entry and returns the index that it will have.
func (d *draft) log(entry []byte) uint64 {
	d.entries = append(d.entries, entry)
	return d.logSize + uint64(len(d.entries)) - 1
}

// encode brings the manifest in line with the fleet, and encodes both.
func (d *draft) encode() (err error) {
	version := versionFor(d.manifest)
	if d.encoded.fleet == nil || d.ordered || !d.fleet.Same(d.base.fleet) || version != versionFor(d.base.manifest) {
		d.fleet.Describe(d.manifest)
		if d.encoded.fleet, err = json.Marshal(stored{version, d.fleet}); err != nil {
			return err
		}
	}
	d.markWithdrawal()
	d.encoded.manifest, err = logentry.Marshal(d.manifest)
	return err
}

// markUnheard has the manifest say whether the leader cannot hear the fleet. The log lists dead seats
// while the floor needs them, so monitors could not tell otherwise. No seat answers without a gateway either, and gateless is how long none has reported.
func (d *draft) markUnheard(picture *health.Picture, gateless time.Duration) {
	// gatelessAfter outlasts a change of leader, and the restart of a fleet's only gateway.
	const gatelessAfter = 30 * time.Second
	was := memo.UnheardAt(d.manifest) != 0
	cutOff := picture.Gateways == 0 && (was || gateless >= gatelessAfter) && d.fleet.Count(manifest.Out) < len(d.fleet.Seats)
	switch is := cutOff || d.fleet.OnDuty().Unheard(picture, was); {
	case is && !was:
		memo.SetUnheardAt(d.manifest, d.logSize) // stamp corrects the index
	case was && !is:
		memo.SetUnheardAt(d.manifest, 0)
	}
}

// stamp gives the orders, the mark and any name of an encoded manifest the index that it is about to get.
func (d *draft) stamp(names nameSeal) (err error) {
	orders := memo.OrdersOf(d.manifest)
	orders.At = d.logSize + uint64(len(d.entries))
	memo.SetOrders(d.manifest, orders)
	d.manifest.SetExtension(extensionName, names.seal(d.named, orders.At))
	if memo.UnheardAt(d.manifest) != 0 {
		memo.SetUnheardAt(d.manifest, orders.At)
	}
	d.encoded.manifest, err = logentry.Marshal(d.manifest)
	return err
}
