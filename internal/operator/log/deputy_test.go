package log

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ours "larchmere.example/blindlot/internal/audit/witness"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// An outage has seven real witnesses, a deputy, and the mirrors of a relay and a ledger replica. All have heard a log, which has since died.
type outage struct {
	*viewtest.Fleet
	t      *testing.T
	cfg    DeputyConfig
	dir    config.Path
	deputy *Deputy
	relay  *mirror.Mirror
	ledger *mirror.Mirror
	// Every clock is ahead by passed, and the witnesses' by wrong as well.
	passed, wrong atomic.Int64
	// retiredSignature is a line that the log adds for witnesses alone.
	retiredSignature string
}

func (o *outage) now() time.Time { return time.Now().Add(time.Duration(o.passed.Load())) }

func (o *outage) env() serve.Env {
	env := simhost.NewEnv(o.t, "server")
	env.Log, env.Now = slog.New(slog.DiscardHandler), o.now
	return env
}

func startOutage(t *testing.T) *outage {
	o := &outage{Fleet: viewtest.NewFleet(10, time.Now()), t: t, dir: config.Path(t.TempDir())}
	ca, err := authority.New("witnesses")
	ok(t, err)
	o.cfg = DeputyConfig{Quorum: 5, WitnessRoots: tempFile(t, ca.CertPEM)}
	seeds := make([][32]byte, len(o.Log.Witnesses))
	for i := range seeds {
		seeds[i] = viewtest.Seed()
		o.Log.Witnesses[i] = notesign.NewWitnessSigner(fmt.Sprint("keeper-", i), seeds[i])
		o.Root.Witnesses[i] = o.Log.Witnesses[i].Key()
	}
	for i, seed := range seeds {
		name, quorum := fmt.Sprint("keeper-", i), ours.Quorum{Size: o.cfg.Quorum, Witnesses: o.Root.Witnesses}
		now := func() time.Time { return o.now().Add(time.Duration(o.wrong.Load())) }
		o.cfg.Witnesses = append(o.cfg.Witnesses, startKeeper(t, name, seed, t.TempDir(), ca, o.Root.Log.Keys[0], now, quorum))
	}

	party := mtlstest.New(t)
	listen := func(role mtls.Role, h http.Handler) []serve.Endpoint {
		s := simhost.NewUnstartedServer(t, h)
		s.TLS, s.EnableHTTP2, s.Config.ErrorLog = party.Identity(role, "one").ServerConfig(), true, slog.NewLogLogger(slog.DiscardHandler, 0)
		s.StartTLS()
		t.Cleanup(s.Close)
		return []serve.Endpoint{{Name: "one", Addr: s.Listener.Addr().String()}}
	}
	var dead atomic.Bool
	alive := o.Log.Handler(o.now)
	follow := mirror.Config{TrustRoot: config.Path(filepath.Join(t.TempDir(), "root.json"))}
	ok(t, configfile.Save(string(follow.TrustRoot), o.Root))
	follow.Logs = listen(mtls.Log, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		if alive.ServeHTTP(reply, r); dead.Load() {
			panic(http.ErrAbortHandler)
		}
		maps.Copy(w.Header(), reply.Header())
		w.Write(reply.Body.Bytes())
	}))
	start := func(role mtls.Role) *mirror.Mirror {
		m, err := mirror.New(follow, party.Identity(role, "one"), config.Path(t.TempDir()), o.env())
		ok(t, err)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { m.Run(simhost.Context(t)) })
		eventually(t, "the mirror hears the log", m.LogHeard)
		return m
	}
	o.deputy = NewDeputy(o.cfg, start(mtls.Issuer), o.dir, o.env())
	o.deputy.noteHeard(o.deputy.mirror.Latest().Time())
	o.deputy.clock.observe(o.deputy.heard)
	follow.Deputies = listen(mtls.Issuer, o.deputy.Handler())
	o.relay, o.ledger = start(mtls.Relay), start(mtls.Ledger)
	dead.Store(true)
	eventually(t, "the log is silent", o.deputy.mirror.LogSilent)
	return o
}

// offer has some witnesses cosign a log, as its leader would.
func (o *outage) offer(log *viewtest.Log, witnesses []Witness) {
	n, err := new(notary).with(Config{Witnesses: witnesses, WitnessRoots: o.cfg.WitnessRoots}, o.env())
	ok(o.t, err)
	defer n.client.CloseIdleConnections()
	entries, _ := log.Contents()
	store := loneStore(o.t.TempDir())
	tree, err := store.Append(merkle.Tree{}, entries)
	ok(o.t, err)
	signed := log.Checkpoint(o.now())
	signed.Cosignatures = nil
	req := request{tree: stored{tree, store}, settled: unsettled, text: string(signed.Text(log.Origin)), forWitnesses: append(log.NoteOf(signed), o.retiredSignature...)}
	eventually(o.t, "the witnesses cosign", func() bool {
		_, refusals := n.tryAll(simhost.Context(o.t), req)
		return refusals == nil
	})
}

// wantCurrent has the deputy act until the relay holds a fresh checkpoint of that size.
func (o *outage) wantCurrent(size uint64) {
	o.t.Helper()
	for _, m := range []*mirror.Mirror{o.deputy.mirror, o.relay} {
		eventually(o.t, "the mirror is current", func() bool {
			s := m.Latest()
			if s.Checkpoint().Size == size && s.CosignedWithin(o.Root.ManifestAge(), o.now()) && m.Age() < 3*time.Second {
				return true
			}
			if err := o.deputy.act(simhost.Context(o.t), &o.cfg); err != nil {
				o.t.Log(err)
			}
			return false
		})
	}
}

// wantNoAct shows that the deputy takes no new cosignatures, for that reason.
func (o *outage) wantNoAct(reason string) {
	o.t.Helper()
	before := o.deputy.mirror.Latest()
	eventually(o.t, "the deputy says: "+reason, func() bool {
		err := o.deputy.act(simhost.Context(o.t), &o.cfg)
		return err == nil || strings.Contains(err.Error(), reason)
	})
	if o.deputy.mirror.Latest() != before {
		o.t.Errorf("it has acted, and should have said: %s", reason)
	}
}

// Three witnesses are on a branch that the log has given up, so no quorum is left without them.
func TestADeputyShowsWitnessesTheStoredQuorum(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		o := startOutage(t)
		dead := o.Log.Fork(o.Log.Size() - 1)
		dead.AppendRaw([]byte("lost"))
		o.offer(o.Log, o.cfg.Witnesses[3:])
		o.offer(dead, o.cfg.Witnesses[:3])
		o.passed.Store(int64(6 * time.Hour))
		o.wantCurrent(o.Log.Size())
	})
}

func TestADeputySpreadsWhatOneWitnessHasSeen(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		o := startOutage(t)
		o.offer(o.Log, o.cfg.Witnesses)
		for range 300 { // into a second bundle
			o.Log.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Out })
		}
		o.offer(o.Log, o.cfg.Witnesses[:1])
		o.passed.Store(int64(6 * time.Hour))
		o.wantCurrent(o.Log.Size())
		if o.relay.Latest().Manifest().Seats[0].State != manifest.Out {
			t.Error("the relay lacks the log's last manifest")
		}
		others := o.deputy.notary.only(func(w *witness) bool { return w.index > 0 })
		kept, _ := continuation(simhost.Context(t), others, func([]byte) bool { return true }, merkle.Tree{}, o.Log.Size())
		if uint64(len(kept)) != o.Log.Size() {
			t.Errorf("the other witnesses keep %d of the %d entries that they cosigned", len(kept), o.Log.Size())
		}
	})
}

func TestADeputyStopsADayAfterTheLogAcrossRestarts(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		o := startOutage(t)
		o.offer(o.Log, o.cfg.Witnesses)
		restart := func(dir config.Path) {
			o.deputy.dropNotary()
			o.deputy = NewDeputy(o.cfg, o.deputy.mirror, dir, o.env())
		}
		o.passed.Store(int64(23 * time.Hour))
		restart(config.Path(t.TempDir()))
		o.wantNoAct("max_outage")
		restart(o.dir)
		o.wantCurrent(o.Log.Size())
		o.passed.Store(int64(MaxOutage + time.Second))
		restart(o.dir)
		o.wantNoAct("max_outage")
	})
}

func TestADeputyWithAnEmptyDiskActsForTheRestOfItsPeersDay(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		o := startOutage(t)
		o.offer(o.Log, o.cfg.Witnesses)
		o.passed.Store(int64(22 * time.Hour))
		o.wantCurrent(o.Log.Size())
		o.deputy.dropNotary()
		o.deputy = NewDeputy(o.cfg, o.relay, config.Path(t.TempDir()), o.env())
		o.passed.Store(int64(23 * time.Hour))
		o.wantCurrent(o.Log.Size())
		o.passed.Store(int64(MaxOutage + time.Second))
		o.wantNoAct("max_outage")
	})
}

func TestADeputyWhoseLimitIsZeroNeverActs(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		o := startOutage(t)
		o.offer(o.Log, o.cfg.Witnesses)
		ok(t, json.Unmarshal([]byte(`{"max_outage": "0s"}`), &o.cfg))
		o.wantNoAct("max_outage")
	})
}

func TestADeputyWaitsOutALeapOfTheWitnessesClocks(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		o := startOutage(t)
		o.offer(o.Log, o.cfg.Witnesses)
		o.wrong.Store(int64(2 * time.Hour))
		o.wantNoAct("leapt")
		o.wrong.Store(0)
		o.passed.Store(int64(time.Hour))
		o.wantCurrent(o.Log.Size())
	})
}

func TestMirrorsGiveUpACheckpointFromTheFuture(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		o := startOutage(t)
		o.offer(o.Log, o.cfg.Witnesses)
		o.deputy = NewDeputy(o.cfg, o.deputy.mirror, o.dir, o.env()) // it has yet to learn the witnesses' time
		o.wrong.Store(int64(2 * time.Hour))
		eventually(t, "the relay has the wrong time", func() bool {
			return o.deputy.act(simhost.Context(t), &o.cfg) == nil && o.relay.Latest().Time().Sub(o.now()) > time.Hour
		})
		o.wrong.Store(0)
		o.wantCurrent(o.Log.Size())
	})
}

func TestADeputyIsHeededByWitnessesThatKnowOnlyARetiredKey(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		o := startOutage(t)
		o.retiredSignature = fmt.Sprintf("— %s %s\n", o.Log.Origin, base64.StdEncoding.EncodeToString(make([]byte, 68)))
		n, err := new(notary).with(Config{WitnessRoots: o.cfg.WitnessRoots}, o.env())
		ok(t, err)
		defer n.client.CloseIdleConnections()
		for i, w := range o.cfg.Witnesses[:3] { // too many to do without
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: strings.TrimPrefix(w.URL, "https://")})
			proxy.Transport = n.client.Transport
			strict := simhost.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				if !bytes.Contains(body, []byte(o.retiredSignature)) {
					w.WriteHeader(http.StatusForbidden)
					return
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
				proxy.ServeHTTP(w, r)
			}))
			defer strict.Close()
			o.cfg.Witnesses[i].URL = strict.URL
		}
		o.offer(o.Log, o.cfg.Witnesses)
		o.passed.Store(int64(time.Hour))
		o.wantCurrent(o.Log.Size())
	})
}
