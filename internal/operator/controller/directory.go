package controller

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"net/http"
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A scope is the part of the directory that a caller gets: one region for a gateway, and all for the operator.
type scope struct {
	all    bool
	region string
}

// version turns the table's version into the one that callers of this scope see, or back. A gateway whose
// region or whose region's zones have changed thus holds a version that no leader knows, and gets everything.
func (s scope) version(version uint64, atlas health.Atlas) uint64 {
	if s.all || len(atlas.Zones) == 0 {
		return version
	}
	h := fnv.New64a()
	fmt.Fprint(h, s.region, atlas.Zones) // a map prints in the order of its keys
	return version ^ h.Sum64()
}

func (s scope) keep(places []api.Place, atlas health.Atlas) []api.Place {
	return slices.DeleteFunc(places, func(p api.Place) bool { return !s.all && atlas.Zones[p.Zone] != s.region })
}

// A wholeDirectory is all of a scope's places, encoded as a list and as a Directory. All gateways may need it in the same instant.
type wholeDirectory struct {
	version       uint64
	places, reply json.RawMessage
}

// directory gives a gateway only the seats of its own region.
func (l *leader) directory(r *http.Request, query api.DirectoryQuery) (json.RawMessage, error) {
	w, zone := l.watch, l.gatewayOf(r, query.Sender).Zone
	w.mu.Lock()
	defer w.mu.Unlock()
	atlas, s := w.table.Atlas, scope{all: true}
	if mtls.Caller(r).Role == mtls.Gateway {
		s = scope{region: atlas.Zones[zone]}
	}
	version := s.version(w.table.DirectoryVersion(), atlas)
	if query.Since != nil && *query.Since != 0 {
		if places, remembered := w.table.PlacesSince(s.version(*query.Since, atlas)); remembered {
			return json.Marshal(api.Directory{Version: version, Places: s.keep(places, atlas)})
		}
	}
	whole := w.wholes[s]
	if whole.reply == nil || whole.version != version {
		places, _ := json.Marshal(s.keep(w.table.Places(), atlas)) // numbers and strings always encode
		whole = wholeDirectory{version, places, fmt.Appendf(nil, `{"version":%d,"places":%s}`, version, places)}
		w.wholes[s] = whole
	}
	if query.Since == nil {
		return whole.places, nil
	}
	return whole.reply, nil
}
