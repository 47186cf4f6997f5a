package issuer

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

const (
	// requestTimeout bounds the charging of one request, then its grants, and then its signing, so that what was charged late is still signed.
	requestTimeout = 10 * time.Second
	// refreshTimeout bounds the wait for a newer manifest.
	refreshTimeout = 300 * time.Millisecond
	day            = 24 * time.Hour
)

// A keySource is how an issuer follows the log and the keys that it names.
type keySource interface {
	// latest returns nil until one is known.
	latest() *manifest.Manifest
	// witnessed is when the witnesses cosigned that manifest. The true time is no earlier, whatever this machine's clock says.
	witnessed() time.Time
	refresh(ctx context.Context) error
	private(keys.Name) (*signer.Key, bool)
}

type server struct {
	env      serve.Env
	accounts *account.Verifier
	// admit refuses a barred account.
	admit      func(context.Context, account.ID) error
	keys       keySource
	quota      *quota
	peers      peers
	contacts   contacts
	unanswered unanswered
	workers    *workers
	requests   *prometheus.CounterVec
	refusals   *prometheus.CounterVec
	issued     prometheus.Counter

	toldOfOldPeer sync.Once
}

func newServer(env serve.Env, source keySource, accounts *account.Verifier, q *quota, p peers) *server {
	s := &server{
		env: env, keys: source, accounts: accounts, quota: q, peers: p,
		admit:   func(context.Context, account.ID) error { return nil },
		workers: newWorkers(runtime.GOMAXPROCS(0)),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "blindlot_issuer_requests_total", Help: "Token requests, by outcome: ok or a problem code.",
		}, []string{"outcome"}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "blindlot_issuer_account_refusals_total", Help: "Account tokens that were refused, by reason.",
		}, []string{"reason"}),
		issued: prometheus.NewCounter(prometheus.CounterOpts{Name: "blindlot_issuer_tokens_total", Help: "Tokens signed."}),
	}
	env.Metrics.MustRegister(s.requests, s.refusals, s.issued)
	env.Gauge("blindlot_issuer_jwks_age_seconds", "Time since the identity provider's keys were last read.", func() float64 { return accounts.KeysAge().Seconds() })
	env.Gauge("blindlot_issuer_backlog_tokens", "Tokens admitted and not yet signed.", func() float64 { return float64(s.workers.backlog.Load()) })
	return s
}

func (s *server) publicHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+token.RequestPath, s.serveTokens)
	mux.HandleFunc("GET "+redeem.DirectoryPath, s.serveDirectory)
	mux.HandleFunc("GET "+token.KeyListPath, s.serveKeyList)
	return mux
}

func (s *server) manifest() (*manifest.Manifest, error) {
	if m := s.keys.latest(); m != nil {
		return m, nil
	}
	return nil, problem.New(problem.Unavailable, "the issuer has seen no manifest yet")
}

func (s *server) serveTokens(w http.ResponseWriter, r *http.Request) {
	outcome := "ok"
	if err := s.issue(w, r); err != nil {
		code := outgoing.Problem(err).Code
		outcome = string(code)
		switch code {
		case problem.Unauthorized:
			s.refusals.WithLabelValues(outgoing.Problem(err).Detail).Inc()
			w.Header().Set("WWW-Authenticate", "Bearer")
		case problem.QuotaExceeded:
			now := s.keys.witnessed()
			w.Header().Set("Retry-After", strconv.Itoa(int(now.Truncate(day).Add(day).Sub(now).Seconds())+1))
		case problem.Internal:
			s.env.Log.Error("cannot sign", "error", err)
		}
		// The reply carries the code alone, since no server's words may reach an app.
		respond.ProblemAs(w, statusOf(code, requestType(r)), code)
	}
	s.requests.WithLabelValues(outcome).Inc()
}

func requestType(r *http.Request) string {
	mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // what does not parse is no known type
	return mediaType
}

// statusOf returns the status that RFC 9578, or its draft for batches, gives a refusal.
func statusOf(code problem.Code, mediaType string) int {
	switch {
	case mediaType != redeem.RequestType && mediaType != token.BatchRequestType:
		return http.StatusUnsupportedMediaType
	case code == problem.StaleKey && mediaType == token.BatchRequestType:
		return http.StatusBadRequest
	case code == problem.StaleKey || code == problem.Malformed:
		return http.StatusUnprocessableEntity
	}
	return code.Status()
}

// issue does its steps in order of cost, and charges the quota only for a request
// that nothing else can refuse.
func (s *server) issue(w http.ResponseWriter, r *http.Request) error {
	mediaType := requestType(r)
	batch := mediaType == token.BatchRequestType
	if !batch && mediaType != redeem.RequestType {
		return problem.New(problem.Malformed, "the content type must be %s or %s", redeem.RequestType, token.BatchRequestType)
	}
	if err := s.workers.admit(0); err != nil {
		return err
	}
	scheme, credential, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return problem.New(problem.Unauthorized, "missing")
	}
	who, err := s.verify(r.Context(), strings.TrimSpace(credential))
	if err != nil {
		return err
	}
	if err := s.admit(r.Context(), who.ID); err != nil {
		return err
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, token.MaxBatchSize))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return problem.New(problem.TooLarge, "a batch holds at most %d tokens", token.MaxBatch)
	} else if err != nil {
		return problem.New(problem.Malformed, "the request was cut short")
	}
	runs, err := issuing.ParseRuns(body, batch)
	if err != nil {
		return err
	}
	phone, err := walletOf(r.Header)
	if err != nil {
		return err
	}
	o, err := s.resolve(r.Context(), runs)
	if err != nil {
		return err
	}
	o.who, o.wallet = who, phone
	signatures, balance, err := s.sign(r.Context(), o)
	if errors.Is(err, problem.QuotaExceeded) && s.env.Now().Truncate(day).After(o.witnessed) {
		return problem.New(problem.Unavailable, "the quota has renewed by this issuer's clock, and not by the witnesses'")
	} else if err != nil {
		return err
	}
	for _, run := range runs[len(o.jobs):] {
		signatures = append(signatures, make([]*token.Block, len(run.Blinded))...)
	}

	status, replyType, reply := http.StatusOK, token.BatchResponseType, issuing.MarshalEntries(signatures)
	if !batch {
		replyType, reply = redeem.ResponseType, signatures[0][:]
	}
	if slices.Contains(signatures, nil) {
		status = http.StatusPartialContent
	}
	if phone.counts {
		w.Header().Set(token.QuotaField, balance.String())
	}
	w.Header().Set("Content-Type", replyType)
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	w.WriteHeader(status)
	_, _ = w.Write(reply) // a lost reply costs the account some quota
	return nil
}

// verify checks an account's JWT. Phones take a refusal as final, so this machine's clock alone never makes one.
func (s *server) verify(ctx context.Context, jwt string) (account.Account, error) {
	now, witnessed := s.env.Now(), s.keys.witnessed()
	if now.Before(witnessed) {
		now = witnessed
	}
	who, err := s.accounts.Verify(ctx, jwt, now)
	if account.Expired(err) {
		if _, err := s.accounts.Verify(ctx, jwt, witnessed); !account.Expired(err) {
			return who, problem.New(problem.Unavailable, "the account's token has expired by this issuer's clock, and not by the witnesses'")
		}
	}
	return who, err
}

// sign returns a signature for each entry of an order that the account may have, and nil for the others.
func (s *server) sign(ctx context.Context, o order) ([]*token.Block, token.Balance, error) {
	wanted := 0
	for _, j := range o.jobs {
		if err := j.key.Check(j.blinded); err != nil {
			return nil, token.Balance{}, err
		}
		wanted += len(j.blinded)
	}
	if err := s.workers.admit(wanted); err != nil {
		return nil, token.Balance{}, err
	}
	defer s.workers.release(wanted)
	charging, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	s.quota.claimInherited(charging, o.today, o.yesterday)
	t := s.quota.today(o)
	var id requestID
	if o.counts {
		id = o.id()
	}
	earlier, err := s.survey(charging, t, id)
	if err != nil {
		return nil, token.Balance{}, err
	}
	var signed []int
	b := bill{granted: earlier.granted}
	repeat := o.fits(b.granted)
	if !repeat {
		if o.counts {
			end := t.begin(id)
			defer func() { end(signed) }()
		}
		if b, err = s.charge(charging, o, earlier.charged); err != nil {
			return nil, token.Balance{}, err
		}
	}
	signatures, err := s.signGranted(ctx, o.jobs, b.granted)
	if err != nil {
		s.cancel(o, b)
		return nil, token.Balance{}, err
	}
	// An issuer that was silent may have signed the same request, so the ledger is asked.
	if o.counts && !repeat && !earlier.whole && s.quota.paidBefore(ctx, o, t, id, b.granted) {
		s.cancel(o, b)
		b = bill{granted: b.granted}
	}
	s.settle(o, b)
	signed = b.granted
	had := earlier.charged + b.charged
	if b.charged > 0 && uint64(had) >= t.daily {
		s.announceEnd(ctx, t, had)
	}
	switch {
	case repeat:
	case !o.counts:
		go s.share(ctx, t, earlier, id, nil) // it leaves no receipt, so nothing waits for it
	case !s.share(ctx, t, earlier, id, signed) && earlier.whole:
		s.quota.paidBefore(ctx, o, t, id, signed) // which leaves the receipt in the ledger, for the issuer that has not heard
	}
	balance := token.Balance{Quota: token.Quota(t.daily), Day: o.today.Number}
	if !b.ended {
		balance.Left = uint32(max(int64(t.daily)-int64(had), 0))
	}
	return signatures, balance, nil
}

// signGranted signs so many of each job's first entries.
func (s *server) signGranted(ctx context.Context, jobs []job, granted []int) (signatures []*token.Block, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	issued := 0
	for i, j := range jobs {
		signed, err := s.workers.sign(ctx, j.key, j.blinded[:granted[i]])
		if err != nil {
			return nil, err
		}
		for k := range signed {
			signatures = append(signatures, &signed[k])
		}
		signatures = append(signatures, make([]*token.Block, len(j.blinded)-len(signed))...)
		issued += len(signed)
	}
	s.issued.Add(float64(issued))
	return signatures, nil
}

// resolve finds a request's keys and its ledger epochs. A phone may have seen a manifest before this issuer has.
// So an unknown key is worth one look at the log, and so is a request that begins with the next key, which may be in use by now.
func (s *server) resolve(ctx context.Context, runs []issuing.Run) (order, error) {
	o, err := s.resolveNow(runs)
	if err == nil && len(o.jobs) == len(runs) && o.jobs[0].ahead != 1 {
		return o, nil
	}
	brief, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	unseen := s.keys.refresh(brief)
	if o, err = s.resolveNow(runs); err == nil && unseen != nil && o.jobs[0].ahead == 1 {
		return o, problem.New(problem.Unavailable, "the issuer cannot tell whether the next key is in use")
	}
	return o, err
}

func (s *server) resolveNow(runs []issuing.Run) (o order, err error) {
	m, err := s.manifest()
	if err != nil {
		return o, err
	}
	if o.jobs, err = s.jobsFor(m, runs); err != nil {
		return o, err
	}
	o.witnessed = s.keys.witnessed()
	o.today, err = quotaEpoch(m, o.witnessed)
	o.yesterday, o.grants = yesterdayEpoch(m, o.today), grantEpoch(m, o.today)
	o.breaks = lives.In(m).BreaksOn(o.today.Number)
	return o, err
}

// quotaEpoch returns the open quota epoch nearest to today, which may not be open
// yet while the controller is behind. A day's quota can be had only once, whenever that is.
func quotaEpoch(m *manifest.Manifest, now time.Time) (manifest.LedgerEpoch, error) {
	today := now.Unix() / int64(day/time.Second)
	distance := func(e manifest.LedgerEpoch) int64 { return max(today-int64(e.Number), int64(e.Number)-today) }
	var nearest manifest.LedgerEpoch
	for _, e := range m.Ledger {
		if e.Kind == manifest.Quota && (nearest.Kind == 0 || distance(e) < distance(nearest)) {
			nearest = e
		}
	}
	if nearest.Kind == 0 {
		return nearest, problem.New(problem.Unavailable, "the manifest has no open quota epoch")
	}
	return nearest, nil
}

// serveDirectory is for stock Privacy Pass clients (RFC 9578, section 4). Our own
// take the key from the manifest, where it cannot be made for one user.
func (s *server) serveDirectory(w http.ResponseWriter, _ *http.Request) {
	m, err := s.manifest()
	if err != nil {
		respond.Problem(w, problem.Unavailable)
		return
	}
	w.Header().Set("Content-Type", redeem.DirectoryType)
	w.Header().Set("Cache-Control", "max-age=60")
	_ = json.NewEncoder(w).Encode(map[string]any{ // a caller that has gone needs no error
		"issuer-request-uri": token.RequestPath,
		"token-keys": []map[string]any{{
			"token-type": token.Type,
			"token-key":  base64.URLEncoding.EncodeToString(m.Token.Key),
		}},
	})
}

// serveKeyList gives the public keys of coming epochs, which the manifest names only by their tags.
func (s *server) serveKeyList(w http.ResponseWriter, _ *http.Request) {
	m, err := s.manifest()
	if err != nil {
		respond.Problem(w, problem.Unavailable)
		return
	}
	list := issuing.MarshalKeyList(s.comingKeys(m))
	w.Header().Set("Content-Type", redeem.KeyListType)
	w.Header().Set("Content-Length", strconv.Itoa(len(list)))
	_, _ = w.Write(list) // the phone asks again
}
