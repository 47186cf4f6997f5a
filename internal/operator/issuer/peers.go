package issuer

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Issuers ask one another about an account's day for what the ledger cannot tell them: the credit that another holds,
// how much has been signed, and whether a request is a repeat.
const (
	tallyPath = "/v1/tally"
	// maxTallySize has room for the abandoned claims of a quota of millions.
	maxTallySize = session.MaxMessage
	// peerTimeout bounds a call. Credit that comes after its request has stopped waiting is kept for the next.
	peerTimeout = 3 * time.Second
)

var errOldPeer = problem.New(problem.Malformed, "the calling issuer is older than v0.6: upgrade it to v0.6 first")

// A tallyQuery asks a peer for up to Want tokens of an account's credit, or else what it has signed, and of a Request.
type tallyQuery struct {
	Number    uint32     `json:"number,omitempty"` // of the day
	Day       dayID      `json:"day"`
	Daily     uint32     `json:"daily"`
	Request   requestID  `json:"request,omitzero"`
	Want      uint16     `json:"wanted,omitempty"`
	Book      bookID     `json:"book,omitempty"` // that is to get the credit
	Transfers []transfer `json:"transfers,omitempty"`
	// FirstWant is only read. Issuers of 3c689641 send it in place of Want, unless the query is a repeat.
	FirstWant uint16 `json:"want,omitempty"`
	// Granted tells the peer that the sender has charged and signed so much of the Request.
	Granted []int `json:"granted,omitempty"`
	// SignedByAll tells the peer that the account has had so many tokens.
	SignedByAll uint32 `json:"signed_by_all,omitempty"`
	// Counts tells it who has signed how many.
	Counts counts `json:"counts,omitempty"`
	// Asker is the sender's name, if it is about to charge the Request.
	Asker string `json:"asker,omitempty"`
}

// A tallyReply answers a tallyQuery.
type tallyReply struct {
	Charged     uint32 `json:"charged,omitempty"` // by the sender to that day, as far as it remembers
	SignedByAll uint32 `json:"signed_by_all,omitempty"`
	// Granted is what the sender signed for the request, and UnderWay says that it has yet to finish.
	Granted  []int `json:"granted,omitempty"`
	UnderWay bool  `json:"under_way,omitempty"`
	// Keeps says that the sender keeps Counts and Askers, and tells the keepers what it signs. Any other peer is asked about every
	// request: one of 3c689641, or one that has lately been able to call nobody.
	Keeps  bool   `json:"keeps,omitempty"`
	Counts counts `json:"counts,omitempty"`
	// Askers are the other issuers that have asked about the request.
	Askers []string `json:"askers,omitempty"`

	// Transfers includes any credit that the query is given.
	Transfers []transfer                   `json:"transfers,omitempty"`
	Abandoned map[slotRound][]ledger.Owner `json:"abandoned,omitempty"`
	// Copies are those that the sender holds of other issuers' vouchers, if it has too little credit.
	Copies []voucher `json:"copies,omitempty"`
	// Unsettled says that the sender has more credit, or may yet get some.
	Unsettled bool `json:"unsettled,omitempty"`

	from  string // the peer's name
	heard bool   // false if the call has failed
}

// peers is the other issuers.
type peers struct {
	client *http.Client
	// sessions, unless it is nil, is the client's transport.
	sessions *session.Transport
	// list returns nil while they are unknown.
	list func() []serve.Endpoint
}

// inZones drops the issuers of other regions from a list. With no zones there is only one region.
func inZones(issuers []serve.Endpoint, zones []string) []serve.Endpoint {
	return slices.DeleteFunc(issuers, func(e serve.Endpoint) bool { return zones != nil && !slices.Contains(zones, e.Zone) })
}

// ask asks the listed peers at once, and hands each reply to got, which must not wait. The channel has one value for each
// peer, which is zero if it has failed.
func (p peers) ask(ctx context.Context, list []serve.Endpoint, query tallyQuery, got func(serve.Endpoint, tallyReply)) <-chan tallyReply {
	all := make(chan tallyReply, len(list))
	body, _ := json.Marshal(query) // it holds only numbers
	for _, peer := range list {
		done := func(reply tallyReply) {
			got(peer, reply)
			all <- reply
		}
		request := func() {
			economy.GrowStack()
			done(p.call(context.WithoutCancel(ctx), peer, body))
		}
		open := p.sessionWith(peer)
		if open == nil || query.Want > 0 { // A peer may have to wait before it lends credit.
			go request()
			continue
		}
		open.Query(body, peerTimeout, func(answer []byte, err error) {
			switch {
			case err != nil:
				done(tallyReply{})
			case len(answer) == 0:
				go request()
			default:
				done(parseReply(peer, answer))
			}
		})
	}
	return all
}

// sessionWith returns nil for a peer of 3c689641, and for one that a request has yet to reach.
func (p peers) sessionWith(peer serve.Endpoint) *session.Client {
	if p.sessions == nil {
		return nil
	}
	return p.sessions.Session(peer.Address())
}

func (p peers) call(ctx context.Context, peer serve.Endpoint, query []byte) (reply tallyReply) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	resp, err := serve.Call(ctx, p.client, http.MethodPost, peer.URL(tallyPath), query)
	if err != nil {
		return tallyReply{}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxTallySize))
	if err != nil {
		return tallyReply{}
	}
	return parseReply(peer, body)
}

func parseReply(peer serve.Endpoint, body []byte) (reply tallyReply) {
	if json.Unmarshal(body, &reply) != nil {
		return tallyReply{}
	}
	reply.from, reply.heard = peer.Name, true
	return reply
}

// serveTally answers another issuer.
func (s *server) serveTally(w http.ResponseWriter, r *http.Request) {
	var query tallyQuery
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTallySize)).Decode(&query); err != nil {
		respond.Problem(w, problem.New(problem.Malformed, "%v", err))
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), peerTimeout) // A session does not say when the caller gives up.
	defer cancel()
	reply, err := s.answer(ctx, query)
	if err != nil {
		respond.Problem(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // the peer asks again
}

// answerAtOnce is serveTally for a session's query. If this issuer would have to wait or to refuse, it returns
// nothing, and the peer sends the same as a request.
func (s *server) answerAtOnce(body []byte) []byte {
	var query tallyQuery
	if json.Unmarshal(body, &query) != nil || query.Want > 0 || query.FirstWant > 0 || s.quota.awaitsBequest() {
		return nil
	}
	reply, err := s.answer(context.Background(), query)
	if err != nil {
		return nil
	}
	answer, _ := json.Marshal(reply) // it holds only numbers and names
	return answer
}

func (s *server) answer(ctx context.Context, query tallyQuery) (tallyReply, error) {
	if query.Want = cmp.Or(query.Want, query.FirstWant); query.Number == 0 || query.Want > 0 && query.Book == 0 {
		s.toldOfOldPeer.Do(func() { s.env.Log.Error("refusing another issuer", "error", errOldPeer) })
		return tallyReply{}, errOldPeer
	}
	m, err := s.manifest()
	if err != nil {
		return tallyReply{}, err
	}
	today, err := quotaEpoch(m, s.keys.witnessed())
	if err != nil {
		return tallyReply{}, err
	}
	s.quota.claimInherited(ctx, today, yesterdayEpoch(m, today))
	if query.Granted != nil && query.Daily > 0 {
		s.quota.tallyOf(query.Number, tallyID{query.Day, query.Daily}).begin(query.Request)(query.Granted)
		query.Request = requestID{} // this is no repeat
	}
	if query.Want == 0 {
		reply := s.quota.report(query)
		reply.Keeps = !s.contacts.wasAlone()
		return reply, nil
	}
	epoch, open := m.LedgerEpoch(manifest.Quota, query.Number)
	if !open && query.Number+1 == today.Number {
		epoch = yesterdayEpoch(m, today)
	}
	return s.quota.lend(ctx, epoch, query), nil
}
