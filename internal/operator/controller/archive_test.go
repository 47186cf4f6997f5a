package controller

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/mod/sumdb/note"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// A frozenReplica serves a log of a fixed size, with no binaries.
type frozenReplica struct {
	size  int
	stale bool
	// late shows its entries only from its third answer on.
	late bool
}

// serveFrozen starts the replicas under a new authority, and points the desk's config at them.
func serveFrozen(t *testing.T, desk string, replicas ...frozenReplica) (stop func()) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	key, _, err := note.GenerateKey(rand.Reader, "log.example")
	must(err)
	signer, err := note.NewSigner(key)
	must(err)
	party := mtlstest.New(t)
	cfg := api.OperatorConfig{Fleet: "test", TLS: party.Files(mtls.Operator, "operator")}
	var stopped atomic.Bool
	for i, replica := range replicas {
		entries := make([][]byte, replica.size)
		tree, err := new(merkle.Store).Append(merkle.Tree{}, entries)
		must(err)
		checkpoint, err := note.Sign(&note.Note{Text: string(tree.Head().Text("log.example"))}, signer)
		must(err)
		empty, err := note.Sign(&note.Note{Text: string(merkle.Tree{}.Head().Text("log.example"))}, signer)
		must(err)
		var answers atomic.Int64
		name := fmt.Sprint("log-", i)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case stopped.Load():
				w.WriteHeader(http.StatusServiceUnavailable)
			case replica.late && r.URL.Path == "/log/checkpoint" && answers.Add(1) < 3:
				w.Write(empty)
			case r.URL.Path == "/log/checkpoint":
				if time.Sleep(20 * time.Millisecond); replica.stale {
					w.Header().Set("Blindlot-Stale", "1")
				}
				w.Write(checkpoint)
			case strings.HasPrefix(r.URL.Path, "/log/tile/"):
				w.Write(tiles.Bundle(entries))
			}
		}))
		server.TLS, server.EnableHTTP2 = party.Identity(mtls.Log, name).ServerConfig(), true
		server.StartTLS()
		t.Cleanup(server.Close)
		cfg.Logs = append(cfg.Logs, serve.Endpoint{Name: name, Addr: server.Listener.Addr().String()})
	}
	data, err := json.Marshal(cfg)
	must(err)
	must(durable.WriteFile(filepath.Join(desk, api.OperatorFile), data, 0o600))
	return func() { stopped.Store(true) }
}

func quietEnv() serve.Env {
	env := serve.NewEnv("archive")
	env.Log = slog.New(slog.DiscardHandler)
	return env
}

func TestOneRunOfTheArchiveTrustsNoReplicaThatIsCutOff(t *testing.T) {
	t.Parallel()
	desk, cutOff, live := t.TempDir(), frozenReplica{size: 5, stale: true}, frozenReplica{size: 9}
	serveFrozen(t, desk, cutOff, live, live)
	if size, err := KeepArchive(t.Context(), desk, t.TempDir(), true, quietEnv()); size != 9 || err != nil {
		t.Errorf("it holds %d of 9 entries: %v", size, err)
	}
	// The last one is a leader that has yet to notice that it is cut off.
	serveFrozen(t, desk, cutOff, cutOff, frozenReplica{size: 5})
	if size, err := KeepArchive(t.Context(), desk, t.TempDir(), true, quietEnv()); size != 5 || err == nil {
		t.Errorf("with no majority it holds %d entries, and says %v", size, err)
	}
}

func TestTheArchiveRemovesWhatAKilledRunLeftOfABinary(t *testing.T) {
	t.Parallel()
	desk, dir := t.TempDir(), t.TempDir()
	serveFrozen(t, desk, frozenReplica{size: 3}, frozenReplica{size: 3}, frozenReplica{size: 3})
	partial := filepath.Join(dir, "binaries", ".0a.tmp123")
	if err := errors.Join(durable.MkdirAll(filepath.Dir(partial)), os.WriteFile(partial, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := KeepArchive(t.Context(), desk, dir, true, quietEnv()); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(partial); err == nil {
		t.Error("it is still there")
	}
}

func TestTheArchiveFollowsItsConfigAndIsReadyOnlyWhileItFollows(t *testing.T) {
	t.Parallel()
	desk, dir, env := t.TempDir(), t.TempDir(), quietEnv()
	stop := serveFrozen(t, desk, frozenReplica{size: 3}, frozenReplica{size: 3}, frozenReplica{size: 3})
	ctx, cancel := context.WithCancel(t.Context())
	held := make(chan uint64, 1)
	go func() {
		size, _ := KeepArchive(ctx, desk, dir, false, env)
		held <- size
	}()
	awaitReady := func(want bool) {
		t.Helper()
		for began := time.Now(); (env.Readiness() == nil) != want; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("its readiness stays %v", env.Readiness())
			}
		}
	}
	awaitReady(true)
	stop()
	awaitReady(false)
	serveFrozen(t, desk, frozenReplica{size: 7}, frozenReplica{size: 7}, frozenReplica{size: 7})
	awaitReady(true)
	cancel()
	if size := <-held; size != 7 {
		t.Errorf("it holds %d of 7 entries", size)
	}
}

func TestNoEntryWaitsForABinary(t *testing.T) {
	t.Parallel()
	desk, dir, late := t.TempDir(), t.TempDir(), frozenReplica{size: 4, late: true}
	serveFrozen(t, desk, late, late, late)
	archive, err := log.OpenArchive(dir)
	if err != nil {
		t.Fatal(err)
	}
	a := &archiver{desk: desk, env: quietEnv(), archive: archive, size: prometheus.NewGauge(prometheus.GaugeOpts{Name: "size"}), binaries: newBinaries(t.TempDir())}
	a.copying.Lock() // as by a follower whose download crawls
	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { a.follow(ctx, 0) })
	defer following.Wait()
	defer a.copying.Unlock()
	defer cancel()
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if stored, err := log.OpenArchive(dir); err == nil && stored.Size() == 4 {
			return
		} else if time.Since(began) > 30*time.Second {
			t.Fatal("the entries were not archived:", err)
		}
	}
}
