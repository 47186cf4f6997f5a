package tickets

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
)

const (
	// removedFile is in the data folder, and removedField in each exchange, both ways. Each holds an mtls.Removals in JSON.
	removedFile, removedField = "removed-relays", "Blindlot-Removed"
	// keepTime is how often a relay looks for new removals to store.
	keepTime = 5 * time.Second
)

// A memory holds the relays that have been removed or replaced, so that folders from an old backup let none of them back in.
//
// A relay stores, and tells its peers, only what its own folders have listed. What a peer tells it counts until that peer is
// itself removed, or a stolen relay could part the others for good.
type memory struct {
	id   *mtls.Identity
	path string
	log  *slog.Logger

	mu    sync.Mutex
	own   mtls.Removals
	heard map[string]report // by the peer's name
}

// A report is what a peer of some generation last told.
type report struct {
	generation uint32
	removed    mtls.Removals
}

func openMemory(id *mtls.Identity, dir string, log *slog.Logger) *memory {
	m := &memory{id: id, path: filepath.Join(dir, removedFile), log: log, heard: map[string]report{}}
	data, err := summed.Read(m.path)
	if err == nil {
		err = json.Unmarshal(data, &m.own)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("cannot read which relays were removed, so this one goes by its folder and its peers", "error", err)
	}
	return m
}

// listed returns every removal that this relay's folders have ever listed. Nobody may change the result.
func (m *memory) listed() mtls.Removals {
	current := m.id.Removals(mtls.Relay)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.own = m.own.With(current)
	maps.DeleteFunc(m.own, func(_ string, least uint32) bool { return least == 0 })
	return m.own
}

// tell puts this relay's removals in a request or a reply.
func (m *memory) tell(h http.Header) {
	data, _ := json.Marshal(m.listed()) // it holds only names and numbers
	h.Set(removedField, string(data))
}

// hear takes a peer's removals from its request or reply.
func (m *memory) hear(h http.Header, from *tls.ConnectionState) {
	var removed mtls.Removals
	if json.Unmarshal([]byte(h.Get(removedField)), &removed) != nil {
		return // A relay of 3c689641 tells none.
	}
	peer := mtls.HolderOf(from.PeerCertificates[0])
	m.mu.Lock()
	defer m.mu.Unlock()
	if peer.Generation >= m.heard[peer.Name].generation { // A replaced machine must not undo its successor's word.
		m.heard[peer.Name] = report{peer.Generation, removed}
	}
}

// refuses reports whether this relay or a peer knows a connection's other end to be removed.
func (m *memory) refuses(state *tls.ConnectionState) bool {
	own := m.listed()
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, r := range m.heard {
		if r.generation >= own[name] && r.removed.Refuse(state) {
			return true
		}
	}
	return own.Refuse(state)
}

// keep stores the removals whenever they change, until ctx ends. It needs a goroutine of its own, since a disk can hang.
func (m *memory) keep(ctx context.Context) {
	var stored mtls.Removals
	for warned := false; ctx.Err() == nil; _ = sleep.For(ctx, keepTime) {
		own := m.listed()
		if maps.Equal(own, stored) {
			continue
		}
		err := m.store(own)
		if err == nil {
			stored = own
		} else if !warned {
			m.log.Warn("cannot store which relays were removed", "error", err)
		}
		warned = err != nil
	}
}

func (m *memory) store(own mtls.Removals) error {
	data, _ := json.Marshal(own) // as in tell
	if err := durable.MkdirAll(filepath.Dir(m.path)); err != nil {
		return err
	}
	return summed.Write(m.path, data, 0o600)
}
