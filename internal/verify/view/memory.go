package view

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/codec"
)

// Version 2 adds the approval's serial, and version 3 the pools' names. Version 4 adds the token keys' debt, and may lack the pools.
const memoryVersion = 4

// Memory is what a phone keeps between views: its last checkpoint and manifest,
// the successors of its trust root, how long the keys were promised for, and
// the newest approval's serial and pools.
// The zero Memory is a new device's.
//
// Stored bytes vouch for no recipient: a view is verified again before anything is sealed under it.
type Memory struct {
	checkpoint     treehead.Cosigned
	manifest       Proven
	seen           time.Time
	gateway, token promise
	// debt has the token key that the phone pays with, and when that would end if each so far had served its least lifetime.
	debt promise
	// serial is the highest of any approval that the phone has verified.
	serial uint32
	// pools are the last that such an approval named, or nil. Only their names, models and regions are stored.
	pools pool.List
	// successors are the log entries of the trust roots up to rootVersion.
	rootVersion uint32
	successors  [][]byte

	// root is what successors make of shipped, and approval is the manifest's if
	// root accepts it. These are never stored.
	shipped, root *trustroot.Root
	approval      *manifest.Approval
}

// Checkpoint returns the last checkpoint that the phone accepted.
func (m Memory) Checkpoint() treehead.Cosigned { return m.checkpoint }

// Time returns when the witnesses cosigned that checkpoint.
func (m Memory) Time() time.Time { return m.seen }

// Pools returns the names of the last pools that the app team signed, however old or bad the last view was.
// It is nil if the phone has never seen any.
func (m Memory) Pools() pool.List { return m.pools }

// Root returns the newest trust root that the phone can derive from shipped. An app that shipped with a later one
// may have stored the memory, with too few successors for that. A relay then sends them all.
func (m Memory) Root(shipped *trustroot.Root) (root *trustroot.Root, err error) {
	if m.shipped == shipped {
		return m.root, nil
	}
	root = shipped
	if !m.reaches(shipped) {
		return root, nil
	}
	for _, entry := range SuccessorsAfter(m.successors, m.rootVersion, shipped.Version) {
		if root, err = nextRoot(root, entry); err != nil {
			return nil, err
		}
	}
	return root, nil
}

// reaches reports whether the successors lead from shipped to the memory's own version.
func (m Memory) reaches(shipped *trustroot.Root) bool {
	return uint64(shipped.Version)+uint64(len(m.successors)) >= uint64(m.rootVersion)
}

// successorsUpTo returns the successors worth keeping under that version, with
// no room to append in place. An app update may have overtaken them all.
func (m Memory) successorsUpTo(version uint32) [][]byte {
	if m.rootVersion != version {
		return nil
	}
	return slices.Clip(m.successors)
}

// Path returns the path and query at which a relay serves this phone's next view.
func (m Memory) Path(shipped *trustroot.Root) string {
	version := shipped.Version
	if m.reaches(shipped) {
		version = max(version, m.rootVersion)
	}
	return fmt.Sprintf("/v1/view?size=%d&root=%d", m.checkpoint.Size, version)
}

// Resume verifies the remembered view again, as of now.
func (m Memory) Resume(shipped *trustroot.Root, now time.Time) (*Verified, error) {
	return verify(shipped, m, m.view(), now)
}

// Recall returns the remembered view, whatever its age, which must be one that the phone accepted. The result's
// MayDrawAhead and GatewayPromised say what it is still good for.
//
// It checks no signature again. Nothing can be sealed on its word, and whoever could alter it could as well
// read or write the seats that are stored beside it.
func (m Memory) Recall(shipped *trustroot.Root) (*Drawable, error) { return m.recall(shipped, false) }

// Rosters returns the remembered view's pools with their seats and shifts, even if it had too few live seats, or else nil.
func (m Memory) Rosters(shipped *trustroot.Root) pool.List {
	if d, err := m.recall(shipped, true); err == nil {
		return d.Pools()
	}
	return nil
}

func (m Memory) recall(shipped *trustroot.Root, evenBelowFloor bool) (*Drawable, error) {
	root, err := m.Root(shipped)
	if err != nil {
		return nil, err
	}
	if m.rootVersion != root.Version {
		return nil, refuse(Behind, "the view was accepted under trust root %d, which %d has replaced", m.rootVersion, root.Version)
	}
	stored, err := manifest.Parse(m.manifest.Entry)
	if err != nil {
		return nil, unreadable(Malformed, err)
	}
	// A memory of version 1 has no serial, and its manifest's approval was never checked.
	if stored.Approval != nil && stored.Approval.Serial != m.serial {
		return nil, refuse(Unapproved, "the stored manifest's approval is not the last that was verified")
	}
	pools, err := pool.All(stored, root.MinLiveSeats)
	// An app that knew nothing of pools stored their annex unchecked.
	if err != nil || pools.Named() != m.pools.Named() {
		return nil, refuse(Unapproved, "the stored manifest's pools were never verified")
	}
	s := Snapshot{root: root, checkpoint: m.checkpoint, manifest: stored, times: span{m.seen, m.seen, m.seen}}
	p := &Pending{newDrawable(s, pools), Memory{approval: stored.Approval}}
	if r := p.judgeFleet(shipped.MinApprovalSerial(), m.pools, m.seen); r != nil && (!evenBelowFloor || r.Reason != BelowFloor) {
		return nil, r
	}
	return p.Drawable(), nil
}

func (m Memory) view() *View { return &View{Checkpoint: m.checkpoint, Manifest: m.manifest} }

// Marshal encodes m for storage.
func (m Memory) Marshal() []byte {
	b := cryptobyte.NewBuilder(append(make([]byte, 0, 2048+len(m.manifest.Entry)), memoryVersion))
	b.AddValue(m.checkpoint)
	AddProven(b, m.manifest)
	codec.AddTime(b, m.seen)
	for _, p := range []promise{m.gateway, m.token, m.debt} {
		b.AddBytes(p.key[:])
		codec.AddTime(b, p.until)
	}
	b.AddUint32(m.rootVersion)
	codec.AddList(b, m.successors, codec.AddBytes)
	b.AddUint32(m.serial)
	if m.pools != nil {
		m.pools.AddNames(b)
	}
	return b.BytesOrPanic()
}

// ParseMemory decodes what Marshal wrote. No bytes at all give the zero Memory.
func ParseMemory(data []byte) (m Memory, err error) {
	if len(data) == 0 {
		return m, nil
	}
	version := min(data[0], memoryVersion)
	s, err := codec.Open("stored view", data, max(version, 1), MaxSize)
	if err != nil {
		return m, err
	}
	s = bytes.Clone(s)
	ok := m.checkpoint.Read(&s) && readProven(&s, &m.manifest) && codec.ReadTime(&s, &m.seen)
	promises := []*promise{&m.gateway, &m.token}
	if version >= 4 {
		promises = append(promises, &m.debt)
	}
	for _, p := range promises {
		ok = ok && s.CopyBytes(p.key[:]) && codec.ReadTime(&s, &p.until)
	}
	ok = ok && s.ReadUint32(&m.rootVersion) && codec.ReadList(&s, &m.successors, codec.ReadBytes)
	ok = ok && (version == 1 || s.ReadUint32(&m.serial))
	ok = ok && (version < 3 || version > 3 && s.Empty() || m.pools.ReadNames(&s))
	if !ok || !s.Empty() {
		return Memory{}, errors.New("malformed stored view")
	}
	return m, nil
}
