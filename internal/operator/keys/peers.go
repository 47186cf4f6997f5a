package keys

import (
	"bytes"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// peersFile is in the data folder: a roster as JSON, summed. It lets keys pass between machines that restart while the log is down.
const peersFile = "key-peers"

// A roster says who may have a role's keys.
type roster struct {
	// Machines are as the log last listed them, or nil if it never has.
	Machines []serve.Endpoint `json:"machines"`
	Removed  mtls.Removals    `json:"removed,omitempty"`
}

// peers is the machines of a ring's role. The log's word counts. Until it comes, the stored roster and the config do.
type peers struct {
	self, path string
	// written is what the file holds. The folder's one writer owns it.
	written []byte

	mu                 sync.Mutex
	listed, configured []serve.Endpoint
	// current says that the log has given listed in this run.
	current bool
	// removed only grows, so that a replica of the log with an old folder lets nobody back in.
	removed mtls.Removals
	// hearsay are the removals that the file or a peer has given since the log last spoke.
	hearsay mtls.Removals
}

// openPeers reads the stored roster. A damaged one counts as missing.
func openPeers(self, dataDir string, configured []serve.Endpoint) *peers {
	p := &peers{self: self, path: filepath.Join(dataDir, peersFile), configured: configured}
	var stored roster
	if data, err := summed.Read(p.path); err == nil && json.Unmarshal(data, &stored) == nil {
		p.written, p.listed, p.hearsay = data, stored.Machines, stored.Removed
	}
	return p
}

func (p *peers) roster() roster {
	p.mu.Lock()
	defer p.mu.Unlock()
	return roster{p.listed, p.removed.With(p.hearsay)}
}

// store brings the file up to date.
func (p *peers) store() error {
	data, err := json.Marshal(p.roster())
	if err != nil || bytes.Equal(data, p.written) {
		return err
	}
	if err = errors.Join(durable.MkdirAll(filepath.Dir(p.path)), summed.Write(p.path, data, 0o600)); err == nil {
		p.written = data
	}
	return err
}

// exclude adds to the removed machines.
func (p *peers) exclude(more mtls.Removals) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.removed = p.removed.With(more)
}

// heed takes in a peer's removals. They last only until the log speaks, so that no one machine can shut out another for good.
func (p *peers) heed(more mtls.Removals) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hearsay = p.hearsay.With(more)
}

// learn takes in the log's word, and reports whether the peers may have changed.
func (p *peers) learn(logged roster) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	changed := !p.current || !slices.Equal(p.listed, logged.Machines)
	p.listed, p.removed, p.hearsay, p.current = logged.Machines, p.removed.With(logged.Removed), nil, true
	return changed
}

func includes(machines []serve.Endpoint, name string) bool {
	return slices.ContainsFunc(machines, func(e serve.Endpoint) bool { return e.Name == name })
}

// lists reports whether a machine of that name may be given keys. A config never overrules the log.
func (p *peers) lists(name string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return includes(p.listed, name) || p.listed == nil && includes(p.configured, name)
}

// others returns the machines to ask, or nil if they are unknown.
func (p *peers) others() []serve.Endpoint {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := slices.Clone(p.listed)
	if !p.current {
		all = append(slices.DeleteFunc(all, func(e serve.Endpoint) bool { return includes(p.configured, e.Name) }), p.configured...)
	}
	return slices.DeleteFunc(all, func(e serve.Endpoint) bool { return e.Name == p.self })
}

// Peers returns the other machines of the ring's role, or nil if neither the log nor the config has named any.
func (r *Ring[K]) Peers() []serve.Endpoint { return r.peers.others() }

// Configure gives the ring the peers that the machine's config lists.
func (r *Ring[K]) Configure(peers []serve.Endpoint) {
	r.peers.mu.Lock()
	defer r.peers.mu.Unlock()
	r.peers.configured = peers
}
