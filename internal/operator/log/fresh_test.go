package log

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// A keeperOutage stands in front of the keepers. Those below its value refuse everything.
type keeperOutage struct{ atomic.Int64 }

func (down *keeperOutage) front(keeper int, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if int64(keeper) < down.Load() {
			refuse(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// freshSize returns the size of the fresh checkpoint that a replica gives a ledger replica within a time, or zero.
func (c *cluster) freshSize(replica int, within time.Duration) int64 {
	transport := c.party.Identity(mtls.Ledger, "ledger").Transport(mtls.Peer{Role: mtls.Log})
	transport.HTTP2, transport.TLSHandshakeTimeout = nil, 0 // as for the cluster's own client
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(c.t.Context(), within)
	defer cancel()
	source := tiles.Client{HTTP: &http.Client{Transport: transport}, Prefix: "https://" + c.configs[replica].Listen + "/log/"}
	_, note, _ := source.Get(ctx, mirror.FreshPath, checkpoint.MaxNoteSize)
	return parseTree(note).N
}

// wantUnconfirmed shows that replicas which have a leader call nothing current.
func (c *cluster) wantUnconfirmed() {
	c.t.Helper()
	for i := range c.configs {
		eventually(c.t, "the replica has a leader and serves a checkpoint", func() bool {
			status, _, _ := c.get(i, "/log/checkpoint")
			return status == http.StatusOK && c.status(i).Leader != ""
		})
	}
	for i := range c.configs {
		if size := c.freshSize(i, 3*firstReclaim); size > 0 {
			c.t.Errorf("replica %d calls %d of %d entries fresh", i, size, len(c.acked))
		}
	}
	for i := range c.configs {
		if c.news(i).Live || c.status(i).Problem == "" || c.running[i].env.Readiness() == nil {
			c.t.Errorf("replica %d says that it is live or ready, with %d of %d entries", i, c.status(i).Cosigned, len(c.acked))
		}
	}
}

func (c *cluster) awaitLive() {
	c.t.Helper()
	c.audit(0, 1, 2)
	for i := range c.configs {
		eventually(c.t, "the replica is live and ready", func() bool { return c.running[i].env.Readiness() == nil && c.news(i).Live })
	}
}

func (c *cluster) awaitFresh() {
	c.t.Helper()
	eventually(c.t, "the leader gives a fresh checkpoint of every entry", func() bool {
		_, leader := c.lead()
		return c.freshSize(leader, patience) == int64(len(c.acked))
	})
}

func TestAReclaimingLogCallsNothingCurrent(t *testing.T) {
	var down keeperOutage
	c, _ := startWithKeepers(t, down.front)
	c.add(3)
	c.audit(2)
	c.stop(2)
	c.add(2)
	eventually(t, "two more witnesses have the entries", func() bool { return c.witnesses[5].size() == 5 && c.witnesses[6].size() == 5 })
	c.stop(0, 1)
	c.wipe(0)
	c.wipe(1)
	down.Store(3)
	c.start(0, 1, 2)
	c.wantUnconfirmed()
	eventually(t, "a restore refuses, since the log runs", func() bool {
		err := checkLogIsDown(t.Context(), c.configs[0])
		return err != nil && strings.Contains(err.Error(), "still carries the log")
	})
	down.Store(0)
	c.awaitLive()
	c.awaitFresh()
}

func TestARestoredLogCallsNothingCurrent(t *testing.T) {
	var down keeperOutage
	c, _ := startWithKeepers(t, down.front)
	c.add(3)
	archive := t.TempDir()
	c.pull(archive)
	c.add(2)
	c.stop(0, 1, 2)
	for i := range 3 {
		c.wipe(i)
	}
	ok(t, c.restore(0, archive))
	down.Store(3)
	c.start(0, 1, 2)
	c.wantUnconfirmed()
	down.Store(0)
	c.awaitLive()
	c.awaitFresh()
}

func TestFourWitnessesOfSevenConfirmASoundLogAndThreeDoNot(t *testing.T) {
	var down keeperOutage
	c, _ := startWithKeepers(t, down.front)
	c.add(3)
	c.stop(0, 1, 2)
	down.Store(4)
	c.start(0, 1, 2)
	c.wantUnconfirmed()
	down.Store(3)
	c.awaitLive()
	for i := range 3 {
		if c.freshSize(i, time.Second) > 0 {
			t.Errorf("replica %d calls a checkpoint fresh with no quorum", i)
		}
	}
}

func TestALogStaysConfirmedWithoutWitnessesWhileReplicasRestartInTurn(t *testing.T) {
	var down keeperOutage
	c, _ := startWithKeepers(t, down.front)
	c.add(3)
	c.awaitLive()
	down.Store(5)
	for i := range 3 {
		c.stop(i)
		c.start(i)
		c.awaitLive()
	}
	c.stop(0, 1)
	c.start(0, 1)
	eventually(t, "the replica that ran throughout is in a new term", func() bool { return c.status(2).Problem == ErrUnconfirmed.Error() })
	c.wantUnconfirmed()
}

// The keepers cosign a second entry, and their replies arrive only after the call. They hear nothing later.
func TestCosignaturesThatWereAskedForEarlierAreNotFresh(t *testing.T) {
	var mended atomic.Bool
	var asked [5]atomic.Bool
	var held atomic.Int64
	released, release := context.WithCancel(t.Context())
	defer release()
	c, _ := startWithKeepers(t, func(keeper int, next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			switch {
			case mended.Load() || r.URL.Path != "/add-checkpoint" || !bytes.Contains(body, []byte(testOrigin+"\n2\n")):
				next.ServeHTTP(w, r)
			case asked[keeper].Swap(true):
				refuse(w, r)
			default:
				reply := httptest.NewRecorder()
				next.ServeHTTP(reply, r)
				held.Add(1)
				<-released.Done()
				maps.Copy(w.Header(), reply.Header())
				w.WriteHeader(reply.Code)
				w.Write(reply.Body.Bytes())
			}
		})
	})
	c.add(1)
	term, leader := c.lead()
	c.acked = append(c.acked, []byte("second"))
	go term.Append(t.Context(), c.acked[1:], nil)
	eventually(t, "every keeper has replied", func() bool { return held.Load() == 5 })
	time.AfterFunc(time.Second, release)
	if c.freshSize(leader, 3*time.Second) > 0 {
		t.Error("the leader counts replies to requests from before the call")
	}
	mended.Store(true)
	c.awaitFresh()
}

// A new fleet's ledger replicas call while its first keys are being made.
func TestACallOfAnEmptyLogWaitsForItsFirstEntry(t *testing.T) {
	var offered atomic.Int64
	c, _ := startWithKeepers(t, func(_ int, next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				offered.Add(1)
			}
			next.ServeHTTP(w, r)
		})
	})
	_, leader := c.lead()
	if c.freshSize(leader, time.Second); offered.Load() > 0 {
		t.Fatal("the witnesses were sent a request with no checkpoint in it")
	}
	c.add(1)
	c.awaitFresh()
}

func TestOnlyLedgerReplicasMayAskForAFreshCheckpoint(t *testing.T) {
	c := startCluster(t)
	c.add(1)
	_, leader := c.lead()
	if status, _, _ := c.get(leader, "/log/"+mirror.FreshPath); status != http.StatusForbidden {
		t.Errorf("status %d", status)
	}
}

func TestALogThatNeverRestsGivesFreshCheckpoints(t *testing.T) {
	c := startCluster(t)
	c.add(1)
	var size atomic.Int64
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	asking.Go(func() {
		for i := 0; size.Load() == 0 && t.Context().Err() == nil; i++ {
			size.Store(c.freshSize(i%3, patience))
		}
	})
	eventually(t, "a call is answered", func() bool { c.add(1); return size.Load() > 0 })
}

// awaitFresh runs the deputy, for as long as the ledger replica's mirror waits for a fresh checkpoint.
func (o *outage) awaitFresh(within time.Duration) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(o.t.Context(), within)
	defer cancel()
	running.Go(func() { o.deputy.Run(ctx) })
	return o.ledger.AwaitFresh(ctx)
}

func TestALaggingDeputyCatchesUpBeforeItCallsACheckpointFresh(t *testing.T) {
	o := startOutage(t)
	o.Log.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Out })
	o.offer(o.Log, o.cfg.Witnesses[:5])
	ok(t, o.awaitFresh(patience))
	if got := o.ledger.Latest().Checkpoint().Size; got != o.Log.Size() {
		t.Errorf("%d of %d published entries pass for fresh", got, o.Log.Size())
	}
}

func TestACallDoesNotMakeADeputyActBeyondItsDay(t *testing.T) {
	o := startOutage(t)
	o.offer(o.Log, o.cfg.Witnesses)
	o.passed.Store(int64(MaxOutage + time.Minute))
	before := o.deputy.mirror.Latest()
	if err := o.awaitFresh(3 * deputyLook); err == nil || o.deputy.mirror.Latest() != before {
		t.Errorf("it has acted: %v", err)
	}
}
