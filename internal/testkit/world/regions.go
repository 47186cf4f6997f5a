package world

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/token"
)

// A Region has one pool of its name, for the model "chat", and one ledger shard. Its seats follow the last region's.
type Region struct {
	Name  string
	Seats int
}

func (c *Config) countSeats() {
	if c.Regions != nil {
		c.Seats = c.firstSeat(len(c.Regions))
	}
}

func (c *Config) firstSeat(region int) (seat int) {
	for _, r := range c.Regions[:region] {
		seat += r.Seats
	}
	return seat
}

func (w *World) regions() int { return max(len(w.config.Regions), 1) }

// Home returns the tag of a region's tokens.
func (w *World) Home(region int) pool.Tag {
	if region == 0 {
		return pool.Tag{}
	}
	return pool.TagOf(w.config.Regions[region].Name, w.config.Regions[0].Name)
}

// names returns those of a region's machines of one role, if each region has so many.
func names(name func(int) string, region, each int) (all []string) {
	for i := range each {
		all = append(all, name(region*each+i))
	}
	return all
}

func urls(hosts []string) (all []string) {
	for _, host := range hosts {
		all = append(all, "https://"+host)
	}
	return all
}

func (w *World) roster(region int) manifest.Roster {
	return manifest.FirstSeats(w.config.firstSeat(region + 1)).Without(manifest.FirstSeats(w.config.firstSeat(region)))
}

// seatsOf returns those of a gateway's region.
func (w *World) seatsOf(gateway *Server) manifest.Roster {
	if w.config.Regions == nil {
		return manifest.FirstSeats(w.config.Seats)
	}
	return w.roster(slices.Index(w.Gateways, gateway) / w.config.Gateways)
}

// Machines returns the names of a region's, taps aside. The log is in none.
func (w *World) Machines(region int) []string {
	all := slices.Concat(names(relayHost, region, w.config.Relays), names(gatewayName, region, w.config.Gateways),
		names(issuerHost, region, issuersEach), names(ledgerName, region, len(w.Ledger.Replicas)))
	for _, seat := range w.roster(region).Seats() {
		all = append(all, mtls.NodeName(uint32(seat)))
	}
	return all
}

// layOutRegions lists the servers in the trust root, and logs any regions' pools and homes.
func (w *World) layOutRegions() {
	servers := func(region int) (relays, issuers []string) {
		return urls(names(relayHost, region, w.config.Relays)), urls(names(issuerHost, region, issuersEach))
	}
	if w.Root.Relays, w.Root.Issuers = servers(0); w.config.Regions == nil {
		return
	}
	listed := make([]trustroot.Region, w.regions())
	w.Log.Update(func(m *manifest.Manifest) {
		var table pool.Table
		epoch := homes.Epoch{LedgerEpoch: m.Ledger[0]}
		for i, r := range w.config.Regions {
			if listed[i].Name = r.Name; i > 0 {
				listed[i].Relays, listed[i].Issuers = servers(i)
			}
			table.Pools = append(table.Pools, pool.Pool{Name: r.Name, Models: []string{"chat"}, Region: r.Name, Roster: w.roster(i), Releases: m.Releases, LeastLive: 1})
			epoch.Homes = append(epoch.Homes, homes.Home{Tag: w.Home(i), Shards: []uint16{uint16(i)}})
		}
		w.ApprovePools(m, table)
		homes.SetEpochs(m, []homes.Epoch{epoch})
	})
	w.Root.MinLiveSeats = 1
	drafting.SetRegions(w.Root, must(json.Marshal(listed)))
}

// Allow returns a device.json for an app that allows only some regions, best first.
func Allow(device []byte, regions ...string) []byte {
	if regions == nil {
		return device
	}
	return fmt.Appendf(device[:len(device)-1], `,"regions":%s}`, must(json.Marshal(regions)))
}

// MintFor is Mint for a token whose nonce begins with a tag.
func MintFor(home pool.Tag) token.Token {
	request := must(token.NewMixedRequest(token.Order{Key: TokenKey().Public(), Count: 1, Tag: home}))
	reply := httptest.NewRecorder()
	Issue(reply, &http.Request{Header: http.Header{"Authorization": {"Bearer " + Account}}, Body: io.NopCloser(bytes.NewReader(request.Body()))})
	return must(request.Finalize(reply.Body.Bytes()))[0]
}
