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
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

const (
	// requestTimeout bounds an upload, and then the work and the reply.
	requestTimeout = 10 * time.Second
	// refreshTimeout bounds the wait for a newer manifest.
	refreshTimeout = 300 * time.Millisecond
	day            = 24 * time.Hour
)

// manifests is how an issuer follows the log.
type manifests interface {
	// latest returns nil until one is known.
	latest() *manifest.Manifest
	refresh(ctx context.Context)
}

type server struct {
	env       serve.Env
	manifests manifests
	accounts  *account.Verifier
	keys      *keyring
	quota     *quota
	workers   *workers
	requests  *prometheus.CounterVec
	issued    prometheus.Counter
}

func newServer(env serve.Env, m manifests, accounts *account.Verifier, seed [32]byte, q *quota) *server {
	s := &server{
		env: env, manifests: m, accounts: accounts, keys: newKeyring(seed), quota: q,
		workers: newWorkers(runtime.GOMAXPROCS(0)),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "blindlot_issuer_requests_total", Help: "Token requests, by outcome: ok or a problem code.",
		}, []string{"outcome"}),
		issued: prometheus.NewCounter(prometheus.CounterOpts{Name: "blindlot_issuer_tokens_total", Help: "Tokens signed."}),
	}
	env.Metrics.MustRegister(s.requests, s.issued)
	env.Gauge("blindlot_issuer_backlog_tokens", "Tokens admitted and not yet signed.", func() float64 { return float64(s.workers.backlog.Load()) })
	return s
}

func (s *server) publicHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+token.RequestPath, s.serveTokens)
	mux.HandleFunc("GET "+token.DirectoryPath, s.serveDirectory)
	return mux
}

func (s *server) internalHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/key/{epoch}", s.serveKey)
	return mtls.Allow(mux, mtls.Log)
}

func (s *server) manifest() (*manifest.Manifest, error) {
	if m := s.manifests.latest(); m != nil {
		return m, nil
	}
	return nil, problem.New(problem.Unavailable, "the issuer has seen no manifest yet")
}

// prepare derives the keys that requests can name, and starts on the next epoch's, so
// that no request waits for a search for primes.
func (s *server) prepare() error {
	m, err := s.manifest()
	if err != nil {
		return err
	}
	for _, k := range issuable(m) {
		if _, err := s.keys.logged(k); err != nil {
			return err
		}
	}
	go s.keys.key(m.Token.Epoch + 1) //nolint:errcheck // the error is kept for whoever needs the key
	return nil
}

func (s *server) serveTokens(w http.ResponseWriter, r *http.Request) {
	deadlines := http.NewResponseController(w)
	_ = deadlines.SetReadDeadline(time.Now().Add(requestTimeout)) // fails only on a closed connection
	_ = deadlines.SetWriteDeadline(time.Now().Add(2 * requestTimeout))
	outcome := "ok"
	if err := s.issue(w, r); err != nil {
		code := problem.From(err).Code
		switch outcome = string(code); code {
		case problem.Unauthorized:
			w.Header().Set("WWW-Authenticate", "Bearer")
		case problem.QuotaExceeded:
			now := s.env.Now()
			w.Header().Set("Retry-After", strconv.Itoa(int(now.Truncate(day).Add(day).Sub(now).Seconds())+1))
		case problem.Internal:
			s.env.Log.Error("cannot sign", "error", err)
		}
		problem.WriteAs(w, statusOf(code, requestType(r)), err)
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
	case mediaType != token.RequestType && mediaType != token.BatchRequestType:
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
	if !batch && mediaType != token.RequestType {
		return problem.New(problem.Malformed, "the content type must be %s or %s", token.RequestType, token.BatchRequestType)
	}
	if err := s.workers.admit(0); err != nil {
		return err
	}
	scheme, credential, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return problem.New(problem.Unauthorized, "the request has no account token")
	}
	who, err := s.accounts.Verify(r.Context(), strings.TrimSpace(credential), s.env.Now())
	if err != nil {
		return err
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, token.MaxBatchSize))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return problem.New(problem.TooLarge, "a batch holds at most %d tokens", token.MaxBatch)
	} else if err != nil {
		return problem.New(problem.Malformed, "the request was cut short")
	}
	keyID, blinded, err := token.ParseRequest(body, batch)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	signatures, err := s.sign(ctx, who, keyID, blinded)
	if err != nil {
		return err
	}
	s.issued.Add(float64(len(signatures)))

	status, replyType, reply := http.StatusOK, token.ResponseType, signatures[0][:]
	if batch {
		replyType, reply = token.BatchResponseType, token.MarshalBatchResponse(signatures, len(blinded))
	}
	if len(signatures) < len(blinded) {
		status = http.StatusPartialContent
	}
	w.Header().Set("Content-Type", replyType)
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	w.WriteHeader(status)
	_, _ = w.Write(reply) // a lost reply costs the account some quota
	return nil
}

func (s *server) sign(ctx context.Context, who account.ID, keyID uint8, blinded []token.Block) ([]token.Block, error) {
	key, epoch, err := s.resolve(ctx, keyID)
	if err != nil {
		return nil, err
	}
	if err := key.Check(blinded); err != nil {
		return nil, err
	}
	if err := s.workers.admit(len(blinded)); err != nil {
		return nil, err
	}
	defer s.workers.release(len(blinded))
	granted, err := s.quota.take(ctx, epoch, who, len(blinded))
	if err != nil {
		return nil, err
	}
	signatures, err := s.workers.sign(ctx, key, blinded[:granted])
	if err != nil {
		s.quota.refund(epoch, who, granted)
	}
	return signatures, err
}

// resolve finds a request's key and today's quota epoch. A phone may have seen a
// manifest before this issuer has, so an unknown key is worth one look at the log.
func (s *server) resolve(ctx context.Context, keyID uint8) (key *signer.Key, epoch manifest.LedgerEpoch, err error) {
	for refreshed := false; ; refreshed = true {
		var m *manifest.Manifest
		if m, err = s.manifest(); err == nil {
			if key, err = s.keys.find(m, keyID); err == nil {
				epoch, err = quotaEpoch(m, s.env.Now())
			}
		}
		if err == nil || refreshed {
			return key, epoch, err
		}
		brief, cancel := context.WithTimeout(ctx, refreshTimeout)
		s.manifests.refresh(brief)
		cancel()
	}
}

// quotaEpoch returns the open quota epoch nearest to today, so that an issuer whose
// clock is wrong still serves. A day's quota can be had only once, whenever that is.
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
		problem.Write(w, err)
		return
	}
	w.Header().Set("Content-Type", token.DirectoryType)
	w.Header().Set("Cache-Control", "max-age=60")
	_ = json.NewEncoder(w).Encode(map[string]any{ // a caller that has gone needs no error
		"issuer-request-uri": token.RequestPath,
		"token-keys": []map[string]any{{
			"token-type": token.Type,
			"token-key":  base64.URLEncoding.EncodeToString(m.Token.Key),
		}},
	})
}

// serveKey gives the controller the public key of an epoch, to be logged.
func (s *server) serveKey(w http.ResponseWriter, r *http.Request) {
	epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 32)
	if err != nil {
		problem.Write(w, problem.New(problem.Malformed, "an epoch is a 32-bit number"))
		return
	}
	key, err := s.keys.key(uint32(epoch))
	if err != nil {
		problem.Write(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(key.Public().Bytes()) // the controller asks again
}
