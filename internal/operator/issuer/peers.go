package issuer

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Issuers ask one another about an account's day for what the ledger cannot tell them: the credit that another holds,
// how much has been signed, and whether a request is a repeat. A peer that does not answer can only make an account get less.
const (
	tallyPath    = "/v1/tally"
	maxTallySize = 1 << 10
	// peerTimeout bounds a call. Credit that comes after its request has stopped waiting is kept for the next.
	peerTimeout = 3 * time.Second
)

// A tallyQuery asks a peer for up to Want tokens of an account's credit, or what it knows of a Request.
type tallyQuery struct {
	Day     dayID     `json:"day"`
	Daily   uint32    `json:"daily"`
	Want    uint16    `json:"want,omitempty"`
	Request requestID `json:"request,omitzero"`
}

// A tallyReply hands credit over. Its sender has already given that up.
type tallyReply struct {
	Credit  uint16 `json:"credit,omitempty"`
	Charged uint16 `json:"charged,omitempty"` // by the sender to that day, as far as it remembers
	// Granted is what the sender signed for the request, and UnderWay says that it has yet to finish.
	Granted  []int `json:"granted,omitempty"`
	UnderWay bool  `json:"under_way,omitempty"`

	heard bool // false if the call has failed
}

// peers is the other issuers.
type peers struct {
	client *http.Client
	// list returns nil until the log has named them.
	list func() []serve.Endpoint
}

// inZones drops the issuers of other regions from a list. With no zones there is only one region.
func inZones(issuers []serve.Endpoint, zones []string) []serve.Endpoint {
	return slices.DeleteFunc(issuers, func(e serve.Endpoint) bool { return zones != nil && !slices.Contains(zones, e.Zone) })
}

// ask asks all peers at once, and hands each reply to got, on a goroutine of its own. The channel has one value for each
// peer, which is zero if it has failed.
func (p peers) ask(ctx context.Context, query tallyQuery, got func(tallyReply)) (replies <-chan tallyReply, count int) {
	list := p.list()
	all := make(chan tallyReply, len(list))
	body, _ := json.Marshal(query) // it holds only numbers
	for _, peer := range list {
		go func() {
			reply := p.call(ctx, peer, body)
			got(reply)
			all <- reply
		}()
	}
	return all, len(list)
}

func (p peers) call(ctx context.Context, peer serve.Endpoint, query []byte) (reply tallyReply) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), peerTimeout)
	defer cancel()
	resp, err := serve.Call(ctx, p.client, http.MethodPost, peer.URL(tallyPath), query)
	if err != nil {
		return tallyReply{}
	}
	defer resp.Body.Close()
	if json.NewDecoder(io.LimitReader(resp.Body, maxTallySize)).Decode(&reply) != nil {
		return tallyReply{}
	}
	reply.heard = true
	return reply
}

// serveTally answers another issuer.
func (s *server) serveTally(w http.ResponseWriter, r *http.Request) {
	var query tallyQuery
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTallySize)).Decode(&query); err != nil {
		respond.Problem(w, problem.New(problem.Malformed, "%v", err))
		return
	}
	if m := s.keys.latest(); m != nil && query.Want > 0 {
		if today, err := quotaEpoch(m, s.keys.witnessed()); err == nil {
			s.quota.claimInherited(r.Context(), today)
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(s.quota.answer(query)) // a lost reply costs the account that credit
}
