package bars

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A fleet is three issuers' keepers. A call to one that is not running hangs.
type fleet struct {
	t       *testing.T
	dir     string
	running sync.Map
	stops   map[string]func()
}

var names = []string{"a", "b", "c"}

func play(t *testing.T, story func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, dir: t.TempDir(), stops: map[string]func(){}}
		defer f.stop(names...)
		f.start(names...)
		time.Sleep(staleAfter)
		story(f)
	})
}

func (f *fleet) RoundTrip(r *http.Request) (*http.Response, error) {
	k, up := f.running.Load(r.URL.Host)
	if !up {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	k.(*Keeper).serveList(w, r)
	return w.Result(), nil
}

func (f *fleet) start(which ...string) {
	for _, name := range which {
		var peers []serve.Endpoint
		for _, other := range slices.DeleteFunc(slices.Clone(names), func(n string) bool { return n == name }) {
			peers = append(peers, serve.Endpoint{Name: other, Addr: other})
		}
		k := Open(filepath.Join(f.dir, name), &http.Client{Transport: f}, func() []serve.Endpoint { return peers }, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithCancel(f.t.Context())
		var run sync.WaitGroup
		run.Go(func() { k.Run(ctx) })
		f.running.Store(name, k)
		f.stops[name] = func() { f.running.Delete(name); cancel(); run.Wait() }
	}
}

func (f *fleet) stop(which ...string) {
	for _, name := range which {
		f.stops[name]()
	}
}

func (f *fleet) keeper(name string) *Keeper {
	k, _ := f.running.Load(name)
	return k.(*Keeper)
}

const abuser = "mallory@example.org"

func (f *fleet) order(name string, s State) {
	f.t.Helper()
	if _, err := f.keeper(name).obey(f.t.Context(), Order{TagOf(abuser), s}); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) want(want error, which ...string) {
	f.t.Helper()
	for _, name := range which {
		if err := f.keeper(name).Check(f.t.Context(), abuser); !errors.Is(err, want) {
			f.t.Errorf("%s says %v, want %v", name, err, want)
		}
	}
}

func TestAnOrderToOneIssuerReachesAllWithinFiveSeconds(t *testing.T) {
	play(t, func(f *fleet) {
		f.stop("c")
		f.order("a", State{1, true})
		f.want(problem.Forbidden, "a")
		time.Sleep(5 * time.Second)
		f.want(problem.Forbidden, "b")
		if err := f.keeper("b").Check(t.Context(), "another"); err != nil {
			t.Error(err)
		}
		f.order("b", State{2, false})
		time.Sleep(5 * time.Second)
		f.want(nil, "a", "b")
	})
}

func TestAnIssuerThatWasAwayObeysFromItsFirstRequest(t *testing.T) {
	play(t, func(f *fleet) {
		f.stop("b", "c")
		f.order("a", State{1, true})
		f.start("b")
		f.want(problem.Forbidden, "b")
		time.Sleep(staleAfter)
		f.stop("b")
		f.order("a", State{2, false})
		f.start("b")
		f.want(nil, "b", "a")
	})
}

func TestAStoredBarNeedsNoOtherIssuerAndNamesNobody(t *testing.T) {
	play(t, func(f *fleet) {
		f.order("a", State{1, true})
		f.stop(names...)
		f.start("a")
		f.want(problem.Forbidden, "a")
		if data, err := os.ReadFile(f.keeper("a").path); err != nil || bytes.Contains(data, []byte("mallory")) {
			t.Errorf("the file holds %q, %v", data, err)
		}
	})
}

func TestAnEmptyOrDamagedDiskWaitsForAnotherIssuer(t *testing.T) {
	for _, spoil := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 3) }} {
		play(t, func(f *fleet) {
			f.order("a", State{1, true})
			path := f.keeper("b").path
			f.stop(names...)
			if err := spoil(path); err != nil {
				t.Fatal(err)
			}
			f.start("b")
			f.want(problem.Unavailable, "b")
			f.start("a")
			time.Sleep(staleAfter)
			f.want(problem.Forbidden, "b")
		})
	}
}

func TestTheFirstFormatIsStillRead(t *testing.T) {
	data, err := os.ReadFile("testdata/v1/barred")
	dir := t.TempDir()
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, listFile), data, 0o600)); err != nil {
		t.Fatal(err)
	}
	states := Open(dir, nil, nil, slog.New(slog.DiscardHandler)).list.Load().states
	if len(states) != 2 || states[TagOf(abuser)] != (State{7, true}) || states[TagOf("forgiven")] != (State{9, false}) {
		t.Errorf("read %v", states)
	}
}

func TestEmptyDisksWaitForTheIssuerThatMayHoldABar(t *testing.T) {
	play(t, func(f *fleet) {
		f.order("c", State{1, true})
		f.stop(names...)
		if err := errors.Join(os.Remove(filepath.Join(f.dir, "a", listFile)), os.Remove(filepath.Join(f.dir, "b", listFile))); err != nil {
			t.Fatal(err)
		}
		f.start("a", "b")
		time.Sleep(time.Minute)
		f.want(problem.Unavailable, "a", "b")
		f.start("c")
		time.Sleep(staleAfter)
		f.want(problem.Forbidden, names...)
	})
}

func TestTheOperatorCanBeatAnyVersionThatAnIssuerSpreads(t *testing.T) {
	for _, lead := range []uint64{0, maxLead, maxLead + 1, math.MaxUint64} {
		play(t, func(f *fleet) {
			now := uint64(time.Now().UnixMilli())
			f.keeper("c").list.Store(newList(map[Tag]State{TagOf(abuser): {now + min(lead, math.MaxUint64-now), false}}))
			time.Sleep(staleAfter)
			f.stop("c")
			f.order("a", State{f.keeper("a").list.Load().states[TagOf(abuser)].Version + 1, true})
			time.Sleep(staleAfter)
			f.want(problem.Forbidden, "a", "b")
		})
	}
}
