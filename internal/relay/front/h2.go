package front

import (
	"maps"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/door"
	"larchmere.example/blindlot/internal/wire/joint"
)

// ServeHTTP serves a request that net/http has read. It sends no heartbeats.
func (s *Server) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	maps.Copy(w.Header(), s.Origins.Fields(req))
	v := s.screen(req, &phone{source: door.SourceOf(req.RemoteAddr)})
	if v.answer != nil {
		v.answer.ServeHTTP(w, req)
		return
	}
	control := http.NewResponseController(w)
	var returned sync.RWMutex // keeps a drop from using w afterwards
	defer returned.Lock()
	arriving := s.arrivals.begin(func() {
		if returned.TryRLock() {
			defer returned.RUnlock()
			_ = control.SetReadDeadline(time.Unix(1, 0)) // this fails only if the request has ended
		}
	})
	defer arriving.end()
	req.Body = arrivingBody{req.Body, arriving}
	w.Header().Set(bufferingField, noBuffering)
	s.OHTTP.ServeHTTP(&viewFirst{ResponseWriter: w, server: s, ask: v.ask}, req)
}

// A viewFirst puts the view that was asked for ahead of an encapsulated response.
type viewFirst struct {
	http.ResponseWriter
	server *Server
	ask    *joint.Ask // nil once the response has begun
}

func (w *viewFirst) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// WriteHeader is called only for a refusal, which has no view.
func (w *viewFirst) WriteHeader(status int) {
	w.ask = nil
	w.ResponseWriter.WriteHeader(status)
}

func (w *viewFirst) Write(p []byte) (int, error) {
	view, age, ok := w.server.viewFor(w.ask)
	w.ask = nil
	if ok {
		w.Header().Set("Content-Type", joint.ContentType)
		w.Header().Set(joint.AgeField, age)
		w.server.tellShortage(w.Header())
		if _, err := w.ResponseWriter.Write(joint.AppendView(nil, view)); err != nil {
			return 0, err
		}
	}
	return w.ResponseWriter.Write(p)
}
