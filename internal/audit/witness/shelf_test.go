package witness

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

func parcelOf(log *viewtest.Log, index uint64) parcel.Parcel {
	entries, hashes := log.Contents()
	first := index * tiles.Width
	proof, _ := tlog.ProveRecord(int64(log.Size()), int64(first), hashes)
	return parcel.Parcel{Note: log.Note(time.Now()), Index: index, Proof: proof, Bundle: tiles.Bundle(entries[first:min(first+tiles.Width, log.Size())])}
}

// wantReply posts to witness 0, and checks the status and the bundle that it then wants.
func (w *world) wantReply(want, path, body string) {
	w.t.Helper()
	running, _ := w.find(0)
	reply := httptest.NewRecorder()
	running.handler().ServeHTTP(reply, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
	if got := fmt.Sprint(reply.Code, " ", reply.Header().Get(parcel.WantsHeader)); got != want {
		w.t.Errorf("%s gives %q, want %q: %s", path, got, want, reply.Body)
	}
}

func (w *world) wantParcelReply(want string, log *viewtest.Log, old uint64, p parcel.Parcel) {
	w.t.Helper()
	proof, _, _ := strings.Cut(addRequest(log, old), "\n\n")
	w.wantReply(want, "/add-parcel", proof+"\n\n"+string(p.Marshal()))
}

func TestAWitnessAsksForTheEntriesThatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		log := grow(w.trunk, 300)
		w.wantReply("200 1", "/add-checkpoint", addRequest(log, 0))
		w.wantParcelReply("200 0", log, 302, parcelOf(log, 1))
		w.wantParcelReply("200 none", log, 302, parcelOf(log, 0))
		w.wantReply("200 none", "/add-checkpoint", addRequest(log, 302))

		running, _ := w.find(0)
		os.Truncate(running.shelf.path(0), 5000)
		w.restart(0, sameDisk)
		time.Sleep(time.Second)
		w.wantReply("200 0", "/add-checkpoint", addRequest(log, 302))
	})
}

func TestNobodyTakesEntriesOffTheShelf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		running, _ := w.find(0)
		published, fork := grow(w.trunk.Fork(2), 1), grow(w.trunk.Fork(2), 5)
		w.offer(0, published)
		next := grow(published.Fork(3), 1)
		w.wantParcelReply("200 none", next, 3, parcelOf(next, 0))

		w.wantParcelReply("200 none", published, 3, parcelOf(published, 0))
		w.wantParcelReply("422 none", fork, 3, parcelOf(fork, 0))
		changed := parcelOf(grow(next.Fork(4), 1), 0)
		changed.Bundle[10] ^= 1
		w.wantParcelReply("422 none", next, 3, changed)
		changed.Note = next.Note(time.Now())
		w.wantParcelReply("503 none", next, 3, changed)
		if kept, ok := running.stored(0); !ok || !bytes.Equal(kept.Bundle, parcelOf(next, 0).Bundle) {
			t.Error("the shelf has lost the newest entry")
		}
	})
}

func TestTheShelfDoesNotGrowWithTheLog(t *testing.T) {
	s := &shelf{dir: t.TempDir()}
	for index := range uint64(parcel.Kept + 9) {
		os.WriteFile(s.path(index), nil, 0o600)
	}
	err := s.prune(parcel.Kept + 8)
	if files, _ := os.ReadDir(s.dir); err != nil || len(files) != parcel.Kept {
		t.Errorf("%d files stay: %v", len(files), err)
	}
}

func TestAWitnessCompletesABundleFromItsShelf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		next := grow(w.trunk.Fork(2), 1)
		entries, _ := next.Contents()
		rest := parcelOf(next, 0)
		rest.Bundle = tiles.Bundle(entries[2:])
		w.wantParcelReply("200 0", next, 0, rest)
		w.wantParcelReply("200 none", w.trunk, 0, parcelOf(w.trunk, 0))
		w.wantParcelReply("200 none", next, 0, rest)
		running, _ := w.find(0)
		if kept, ok := running.stored(0); !ok || !bytes.Equal(kept.Bundle, parcelOf(next, 0).Bundle) {
			t.Error("the shelf lacks the whole bundle")
		}
	})
}

func TestAWitnessThatCannotKeepEntriesIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		running, _ := w.find(0)
		running.env = serve.NewEnv("witness")
		running.observe()
		wantReady := func(want bool) {
			t.Helper()
			if err := running.env.Readiness(); (err == nil) != want {
				t.Errorf("its readiness is %v", err)
			}
		}
		unsound := parcelOf(w.trunk, 0)
		unsound.Bundle[10] ^= 1
		w.wantParcelReply("503 none", w.trunk, 0, unsound) // which anybody can send
		wantReady(true)
		os.WriteFile(running.shelf.dir, nil, 0o600)
		w.wantParcelReply("503 none", w.trunk, 0, parcelOf(w.trunk, 0))
		wantReady(false)
		os.Remove(running.shelf.dir)
		w.wantParcelReply("200 none", w.trunk, 0, parcelOf(w.trunk, 0))
		wantReady(true)
	})
}
