package issuer

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// An issuer sends copies of its new vouchers to the same two peers, so each keeps at most one of its vouchers for an account.
const (
	vouchersPath = "/v1/vouchers"
	copyHolders  = 2
	// copyGap is the least time between two messages, in which a busy issuer's vouchers gather.
	copyGap = 10 * time.Millisecond
	// maxCopies bounds the vouchers in one message, and so the time for which either issuer holds its lock.
	maxCopies = 1024
)

// A voucherList has some of one issuer's vouchers for one day.
type voucherList struct {
	Issuer   string           `json:"issuer"`
	Number   uint32           `json:"number"`
	Memory   ledgerMemory     `json:"memory"`
	Vouchers []accountVoucher `json:"vouchers"`
}

type accountVoucher struct {
	ID      shortID `json:"id"`
	Voucher voucher `json:"voucher"`
}

// unsent returns some vouchers of which no peer has a copy yet.
func (q *quota) unsent() voucherList {
	q.mu.Lock()
	defer q.mu.Unlock()
	list := voucherList{Issuer: q.name}
	for number, b := range q.books {
		for id := range b.unsent {
			if b.Vouchers[id] == 0 {
				delete(b.unsent, id) // it has been claimed meanwhile
			} else if list.Vouchers = append(list.Vouchers, accountVoucher{id, b.Vouchers[id]}); len(list.Vouchers) == maxCopies {
				break
			}
		}
		if list.Number, list.Memory = number, b.Memory; len(list.Vouchers) > 0 {
			break
		}
	}
	return list
}

// sent takes in that some peer has a list.
func (q *quota) sent(list voucherList) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, v := range list.Vouchers {
		if b := q.books[list.Number]; b != nil && b.Memory == list.Memory && b.Vouchers[v.ID] == v.Voucher {
			delete(b.unsent, v.ID)
		}
	}
}

// sendVouchers gives peers copies of this issuer's new vouchers, until ctx ends.
func (s *server) sendVouchers(ctx context.Context) {
	for pause := copyGap; sleep.For(ctx, pause) == nil; {
		select {
		case <-s.quota.madeVoucher:
		case <-time.After(sweepEvery): // for those that were inherited, or that no peer took
		case <-ctx.Done():
		}
		peers := holdersFor(s.quota.name, s.peers.list())
		for list := s.quota.unsent(); len(list.Vouchers) > 0; list = s.quota.unsent() {
			if peers = s.sendCopies(ctx, list, peers); len(peers) == 0 {
				break
			}
			if s.quota.sent(list); len(list.Vouchers) < maxCopies {
				break
			}
		}
		if pause = copyGap; len(peers) == 0 {
			pause = sweepEvery
		}
	}
}

// holdersFor puts an issuer's peers in the order in which they are offered its vouchers: first the next by name, and then the next in
// another zone than that. So every issuer holds about as many copies, and a zone's loss leaves one.
func holdersFor(issuer string, peers []serve.Endpoint) []serve.Endpoint {
	peers = slices.SortedFunc(slices.Values(peers), func(a, b serve.Endpoint) int { return cmp.Compare(a.Name, b.Name) })
	next, _ := slices.BinarySearchFunc(peers, issuer, func(e serve.Endpoint, name string) int { return cmp.Compare(e.Name, name) })
	return secondInAnotherZone(slices.Concat(peers[next:], peers[:next]))
}

// sendCopies offers a list to peers in turn until enough have it, and returns those that took it. One of v0.7 refuses it.
func (s *server) sendCopies(ctx context.Context, list voucherList, peers []serve.Endpoint) (holders []serve.Endpoint) {
	body, _ := json.Marshal(list) // it holds only numbers and a name
	for _, peer := range peers {
		call, cancel := context.WithTimeout(ctx, peerTimeout)
		if resp, err := serve.Call(call, s.peers.client, http.MethodPost, peer.URL(vouchersPath), body); err == nil {
			_ = resp.Body.Close() // it is empty
			holders = append(holders, peer)
		}
		if cancel(); len(holders) == copyHolders {
			break
		}
	}
	return holders
}

// serveVouchers keeps another issuer's copies.
func (s *server) serveVouchers(w http.ResponseWriter, r *http.Request) {
	var list voucherList
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTallySize)).Decode(&list); err != nil {
		respond.Problem(w, problem.New(problem.Malformed, "%v", err))
		return
	}
	q := s.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.stopped {
		respond.Problem(w, errStopping)
		return
	}
	q.keepCopies(list)
}

// keepCopies stores a list. The caller holds the lock.
func (q *quota) keepCopies(list voucherList) {
	// A sender that has yet to learn of a break sends its vouchers again once it has.
	if b := q.book(list.Number); b.follow(list.Memory) {
		for _, v := range list.Vouchers {
			b.keepCopy(list.Issuer, v.ID, v.Voucher)
		}
	}
}
