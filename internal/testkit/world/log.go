package world

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// LogName is the machine of the log and the controller.
const LogName = "log"

const (
	// cosignEvery is as long as a relay's guard bears, since signatures would be most of a simulation's work.
	cosignEvery = 20 * time.Second
	// pollTime is how long the log holds a request for a newer checkpoint.
	pollTime = 400 * time.Millisecond
)

// A logState is the log's latest checkpoint.
type logState struct {
	checkpoint checkpoint.Cosigned
	manifest   *manifest.Manifest
	note       []byte
	etag       string
	at         time.Time
}

// cosigned returns the latest checkpoint, which it makes if one is due. It has a bare quorum of cosignatures,
// and leaves out an entry that no server of this release could read. It needs w.mu.
func (w *World) cosigned() logState {
	entries, _ := w.Log.Contents()
	size, m := uint64(len(entries)), w.log.manifest
	if size != w.log.checkpoint.Size {
		if newer, err := manifest.Parse(entries[size-1]); err == nil {
			m = newer
		} else {
			size = w.log.checkpoint.Size
		}
	}
	if now := time.Now(); size != w.log.checkpoint.Size || now.Sub(w.log.at) > cosignEvery {
		log := w.Log.Fork(size)
		log.Witnesses = log.Witnesses[:w.quorum]
		c := log.Checkpoint(now)
		w.log = logState{checkpoint: c, manifest: m, note: log.NoteOf(c), etag: fmt.Sprintf(`"%d-%d"`, size, now.Unix()), at: now}
		w.changed.Broadcast()
	}
	return w.log
}

// spreadLog returns once each of the servers that runs has the latest checkpoint.
func (w *World) spreadLog(servers []*Server) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range servers {
		w.expect(s.Name+" followed the log", func() bool { return s.machine == nil || s.polling == w.cosigned().etag })
		s.logSize = w.log.checkpoint.Size
	}
}

// SpreadLog returns once every relay and gateway has the whole log. It is not for a World on demand, which has Wake.
func (w *World) SpreadLog() { w.spreadLog(slices.Concat(w.Relays, w.Gateways)) }

// SetLogStale has the log say that its checkpoint may not be the latest, as replicas do until the witnesses have confirmed it.
func (w *World) SetLogStale(stale bool) { w.change(func() { w.logStale = stale }) }

func (w *World) startLog() {
	mux := http.NewServeMux()
	mux.Handle("/log/", w.Log.Handler(time.Now))
	mux.HandleFunc("GET /log/checkpoint", w.serveCheckpoint)
	mux.HandleFunc(api.Prefix+"directory", w.serveDirectory)
	mux.HandleFunc(api.Prefix+"report", w.serveReport)
	w.serveHTTP(w.Net.Start(LogName), w.addr(LogName), standInTLS(w.Identity(mtls.Log, LogName)), mux)
}

// serverAt returns the relay or gateway that has a connection's address.
func (w *World) serverAt(addr string) *Server {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.servers[netip.MustParseAddrPort(addr).Addr()]
}

// serveCheckpoint refuses to hold an idle server's request. That server then waits on a timer of its machine.
func (w *World) serveCheckpoint(out http.ResponseWriter, r *http.Request) {
	s, held := w.serverAt(r.RemoteAddr), r.FormValue("wait")
	defer context.AfterFunc(r.Context(), func() { w.change(func() {}) })()
	w.mu.Lock()
	s.polling = held
	w.changed.Broadcast()
	w.waitFor(pollTime, func() bool { return s.idle || r.Context().Err() != nil || w.cosigned().etag != held })
	s.polling = ""
	idle, latest, stale := s.idle && held != "", w.cosigned(), w.logStale
	w.mu.Unlock()
	if idle {
		out.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if stale {
		out.Header().Set("Blindlot-Stale", "1")
		out.Header().Set("Blindlot-Unconfirmed", "1")
	}
	out.Header().Set("ETag", latest.etag)
	_, _ = out.Write(latest.note)
}

// OnReport has hear called with each report that a gateway sends the controller from now on, one at a time. It must not call the World.
func (w *World) OnReport(hear func(gateway *Server, r api.Report)) {
	w.change(func() { w.hearReport = hear })
}

func (w *World) serveReport(out http.ResponseWriter, r *http.Request) {
	var report api.Report
	s, err := w.serverAt(r.RemoteAddr), json.NewDecoder(r.Body).Decode(&report)
	w.mu.Lock()
	if w.hearReport != nil && err == nil {
		w.hearReport(s, report)
	}
	w.mu.Unlock()
	_ = json.NewEncoder(out).Encode(api.Doubts{})
}

// serveDirectory lists a large fleet only once for each run of a gateway, which keeps what it has learned.
func (w *World) serveDirectory(out http.ResponseWriter, r *http.Request) {
	s, places := w.serverAt(r.RemoteAddr), []api.Place{}
	w.mu.Lock()
	if !w.config.OnDemand || !s.current.hasDirectory {
		for _, seat := range w.seatsOf(s).Seats() {
			places = append(places, api.Place{Seat: seat, Addr: w.addr(front(w.machineOf(seat), w.config.NodeTap))})
		}
	}
	s.current.hasDirectory = true
	w.mu.Unlock()
	_ = json.NewEncoder(out).Encode(places)
}
