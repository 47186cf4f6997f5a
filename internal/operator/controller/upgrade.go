package controller

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A fleet of release 3c689641 is in life 0, and can go back to that release, until life 1 is ordered.
const (
	// upgradeSettles is how long every server must have run this release before the controller orders that by itself.
	upgradeSettles = time.Hour
	// askReleasesEvery paces the leader's questions. An answer counts for releaseMemory, so a restart does not begin the hour again.
	askReleasesEvery, releaseMemory = 10 * time.Second, 2 * time.Minute
)

// extensionReplacements is that release's list of replaced ledger replicas, by which its gateways and issuers still go.
const extensionReplacements manifest.ExtensionType = 40

// An upgradeWatch keeps the time for which one leader has known every server to run this release. It is safe for concurrent use.
type upgradeWatch struct {
	mu sync.Mutex
	// confirmed has when each server or shard last showed that, and since when all have, or is zero.
	confirmed   map[string]time.Time
	since       time.Time
	unconfirmed []string
}

// note takes in a round's answers from those that are expected.
func (w *upgradeWatch) note(expected []string, knowsLives map[string]bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.confirmed
	w.confirmed, w.unconfirmed = map[string]time.Time{}, nil
	for _, name := range expected {
		if knows, answered := knowsLives[name]; knows {
			w.confirmed[name] = time.Now()
		} else if !answered && time.Since(before[name]) < releaseMemory {
			w.confirmed[name] = before[name]
		} else {
			w.unconfirmed = append(w.unconfirmed, name)
		}
	}
	if w.unconfirmed != nil {
		w.since = time.Time{}
	} else if w.since.IsZero() {
		w.since = time.Now()
	}
}

func (w *upgradeWatch) isDue() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.since.IsZero() && time.Since(w.since) >= upgradeSettles
}

func (w *upgradeWatch) describe() *api.Upgrade {
	w.mu.Lock()
	defer w.mu.Unlock()
	upgrade := &api.Upgrade{Unconfirmed: w.unconfirmed}
	if !w.since.IsZero() {
		upgrade.At = w.since.Add(upgradeSettles)
	}
	return upgrade
}

// watchUpgrade asks who runs this release, until life 1 is ordered or ctx ends.
func (l *leader) watchUpgrade(ctx context.Context) {
	for wait := founding.Lapse; sleep.For(ctx, wait) == nil && !lives.In(l.state.Load().manifest).Required; wait = askReleasesEvery {
		l.upgrade.note(l.surveyReleases(ctx))
	}
}

// surveyReleases names all who must know lives before life 1, and says whether those do that answer. A shard answers if all its replicas vote.
func (l *leader) surveyReleases(ctx context.Context) (expected []string, knowsLives map[string]bool) {
	servers := l.serversToUpgrade()
	knowsLives = l.askReleases(ctx, servers)
	for peer := range servers {
		expected = append(expected, peer.Name)
	}
	slices.Sort(expected)
	m := l.state.Load().manifest
	l.shards.mu.Lock()
	defer l.shards.mu.Unlock()
	for _, shard := range l.policy().shardsOf(m) {
		name := fmt.Sprint("a replica of shard ", shard)
		if voters, _, places := l.shards.shard(shard).Count(time.Now(), lives.Of(m, shard)); voters > 0 && voters == places {
			knowsLives[name] = true
		}
		expected = append(expected, name)
	}
	return expected, knowsLives
}

// serversToUpgrade gives, for each gateway, issuer and other replica of the log, a URL whose reply has founding.Header if it knows lives.
func (c *controller) serversToUpgrade() map[mtls.Peer]string {
	p, all := c.policy(), map[mtls.Peer]string{}
	add := func(role mtls.Role, servers []serve.Endpoint, path string) {
		for _, server := range servers {
			all[mtls.Peer{Role: role, Name: server.Name}] = server.URL(path)
		}
	}
	add(mtls.Gateway, p.Gateways, ledger.ShardsPath)
	add(mtls.Issuer, p.Issuers, ledger.ShardsPath)
	add(mtls.Log, c.cfg.Peers, api.Prefix+"clock")
	delete(all, mtls.Peer{Role: mtls.Log, Name: c.cfg.Name})
	return all
}

func askReleases(ctx context.Context, id *mtls.Identity, servers map[mtls.Peer]string) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, askSpenderFor)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	knowsLives := map[string]bool{}
	for peer, url := range servers {
		asking.Go(func() {
			client := &http.Client{Transport: id.Transport(peer)}
			defer client.CloseIdleConnections()
			req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
			if err != nil {
				return
			}
			resp, err := client.Do(req)
			if err != nil {
				return
			}
			defer resp.Body.Close()
			mu.Lock()
			defer mu.Unlock()
			if resp.StatusCode == http.StatusOK {
				knowsLives[peer.Name] = resp.Header.Get(founding.Header) != ""
			}
		})
	}
	asking.Wait()
	return knowsLives
}

// foundLives is the operator's order to end life 0 now.
func (l *leader) foundLives(r *http.Request, _ struct{}) (silent []string, _ error) {
	if !lives.In(l.state.Load().manifest).Required {
		expected, knowsLives := l.surveyReleases(r.Context())
		var earlier []string
		for _, name := range expected {
			if knows, answered := knowsLives[name]; !answered {
				silent = append(silent, name)
			} else if !knows {
				earlier = append(earlier, name)
			}
		}
		if earlier != nil {
			return nil, problem.New(problem.Conflict, "upgrade these first, since they run an earlier release: %s", strings.Join(earlier, ", "))
		}
	}
	return silent, l.order(r, nil, func(d *draft) error { return l.requireLives(d.manifest) })
}

// requireLives has every shard that is in life 0 seal it, and keeps any later shard out of life 0.
// Only a voter can seal, and a shard breaks if most of it applies with no seal. So nothing changes while a shard with open epochs lacks a quorum of voters.
func (l *leader) requireLives(m *manifest.Manifest) error {
	record, shards := lives.In(m), l.knownShards(m)
	l.shards.mu.Lock()
	defer l.shards.mu.Unlock()
	for _, shard := range shards {
		life := record.Of(m, shard)
		if life.Origin != lives.Trusting {
			continue
		}
		if uses(homes.Epochs(m), shard) && !l.shards.shard(shard).Votes(time.Now(), life) {
			return problem.New(problem.Unavailable, "ledger shard %d would lose its tokens: most of its replicas must first run this release and be ready", shard)
		}
		life.Origin = lives.Ending
		record.Put(life)
	}
	record.Required, record.Floor = true, max(record.Floor, 1)
	lives.Set(m, record)
	m.SetExtension(extensionReplacements, nil)
	return nil
}
