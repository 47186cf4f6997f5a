package log

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestAppendsAreServedByEveryReplica(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		for _, n := range []int{1, 254, 1, 1, 600} {
			c.add(n)
			c.audit(0, 1, 2)
		}
		term, _ := c.lead()
		for _, i := range []int{0, 255, 256, 856} {
			if e, err := term.Entry(uint64(i)); err != nil || !bytes.Equal(e, c.acked[i]) {
				t.Errorf("Entry(%d): wrong, or %v", i, err)
			}
		}
		for _, i := range []uint64{857, 1 << 40, 1<<64 - 1} {
			if _, err := term.Entry(i); err == nil {
				t.Errorf("Entry(%d) is beyond the end, and gave no error", i)
			}
		}
		for _, path := range []string{"0/003", "0/003.p/90", "entries/004.p/1", "1/000.p/4", "63/000.p/1", "8/0/000", "data/000", "0/x009/x223/x372/x036/x854/x775/807"} {
			if status, _, _ := c.get(0, "/log/tile/"+path); status != http.StatusNotFound {
				t.Errorf("tile/%s: status %d, want 404", path, status)
			}
		}
	})
}

func TestAnOversizeAppendIsRefusedWhole(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		term, _ := c.lead()
		for name, err := range map[string]error{
			"entry": term.Append(simhost.Context(t), [][]byte{{1}, make([]byte, MaxEntrySize+1)}, nil),
			"count": term.Append(simhost.Context(t), make([][]byte, MaxEntries+1), nil),
			"state": term.Append(simhost.Context(t), nil, make([]byte, MaxStateSize+1)),
		} {
			if err == nil {
				t.Errorf("%s: no error", name)
			}
		}
		c.add(1)
		c.audit(0, 1, 2)
	})
}

func TestStateSurvivesFailoverAndOldTermsAreFenced(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(3)
		old, leader := c.lead()
		ok(t, old.Append(simhost.Context(t), nil, []byte("private")))
		c.stop(leader)
		next, _ := c.lead()
		if string(next.State()) != "private" || next.Size() != 3 {
			t.Errorf("the next leader has state %q and size %d", next.State(), next.Size())
		}
		if old.Append(simhost.Context(t), [][]byte{{1}}, nil) == nil {
			t.Error("an ended term appended")
		}
		c.add(1)
		c.start(leader)
		c.audit(0, 1, 2)
	})
}

func TestLongPollAndStaleness(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		c.audit(0, 1, 2)
		_, _, header := c.get(0, "/log/checkpoint")
		c.add(1)
		eventually(t, "a poll returns the new checkpoint", func() bool {
			_, body, _ := c.get(0, "/log/checkpoint?wait="+url.QueryEscape(header.Get("ETag")))
			return parseTree(body).N == 2
		})
		c.stop(1, 2)
		eventually(t, "a lone replica says that it is stale", func() bool {
			_, _, header = c.get(0, "/log/checkpoint")
			return header.Get("Blindlot-Stale") == "1"
		})
		status, body, _ := c.get(0, "/log/checkpoint?wait="+url.QueryEscape(header.Get("ETag")))
		if status != http.StatusOK || parseTree(body).N != 2 {
			t.Errorf("a poll that times out gave %d %q", status, body)
		}
	})
}

func TestAnUnchangedCheckpointIsCosignedAgain(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		for i := range c.configs {
			c.configs[i].Recosign = config.Duration(200 * time.Millisecond)
		}
		c.start(0, 1, 2)
		c.add(1)
		c.audit(0)
		first := c.status(0).CosignedAt
		eventually(t, "the checkpoint is fresher", func() bool { return c.status(0).CosignedAt.After(first.Add(time.Second)) })
	})
}

func hang(_ http.ResponseWriter, r *http.Request)   { <-r.Context().Done() }
func refuse(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }

func TestTwoBadWitnessesDoNotStopTheLogAndCatchUpLater(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		c.witnesses[0].set(hang)
		for _, fault := range []http.HandlerFunc{
			refuse,
			func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "— witness.example/1 AAAAAAAA") },
			func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "999999", http.StatusConflict) },
			func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "-1", http.StatusConflict) },
			func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 1<<20)) },
		} {
			c.witnesses[1].set(fault)
			c.add(100)
			c.audit(0)
		}
		c.witnesses[0].set(nil)
		c.witnesses[1].set(nil)
		eventually(t, "both laggards are up to date", func() bool { return c.witnesses[0].size() == 501 && c.witnesses[1].size() == 501 })
	})
}

func TestNothingIsAcknowledgedOrServedWithoutAQuorum(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		for _, w := range c.witnesses[:3] {
			w.set(refuse)
		}
		term, leader := c.lead()
		ctx, cancel := context.WithCancel(simhost.Context(t))
		result := make(chan error)
		go func() { result <- term.Append(ctx, [][]byte{[]byte("in doubt")}, nil) }()
		eventually(t, "the four others have cosigned", func() bool {
			return c.witnesses[3].size()+c.witnesses[4].size()+c.witnesses[5].size()+c.witnesses[6].size() == 8
		})
		time.Sleep(200 * time.Millisecond)
		if cancel(); <-result == nil {
			t.Fatal("acknowledged with four cosignatures")
		}
		c.audit(leader)

		c.witnesses[0].set(nil)
		c.acked = append(c.acked, []byte("in doubt"))
		c.add(1)
		c.audit(0, 1, 2)
	})
}

func TestAWitnessWithAWrongClockIsNoPartOfAQuorum(t *testing.T) {
	r := round{request: request{tree: stored{}}}
	now := time.Now()
	for i, offset := range []time.Duration{0, time.Hour, time.Second, -time.Hour, 0, -2 * time.Second, 0} {
		r.add(cosignature{witness: i, time: now.Add(offset)})
		r.add(cosignature{witness: i, time: now.Add(offset)})
		if got := r.hasQuorum(5); got != (i == 6) {
			t.Errorf("after %d witnesses: quorum is %v", i+1, got)
		}
	}
}

func TestClocksWithinAMinuteOfTheTruthMakeAQuorum(t *testing.T) {
	r := round{request: request{tree: stored{}}}
	now := time.Now()
	for i, offset := range []time.Duration{time.Minute, 0, -time.Minute, 0, time.Minute} {
		r.add(cosignature{witness: i, time: now.Add(offset)})
	}
	if !r.hasQuorum(5) {
		t.Error("they make none")
	}
}

func TestKeysAndWitnessesRotateOneReplicaAtATime(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(300)
		newKey, newVerifier := newSigningKey(t)
		newcomer := newMockWitness(t, "witness.example/new")
		for i := range c.configs {
			c.stop(i)
			cfg := &c.configs[i]
			cfg.SigningKeys = append(cfg.SigningKeys[:1:1], newKey...)
			cfg.Witnesses, cfg.Quorum = append(cfg.Witnesses[:7:7], newcomer.Witness), 6
			c.start(i)
			c.add(1)
			c.audit(i)
		}
		eventually(t, "the new key and witness sign", func() bool {
			_, checkpoint, _ := c.get(0, "/log/checkpoint")
			_, err := note.Open(checkpoint, note.VerifierList(newVerifier))
			return err == nil && bytes.Contains(checkpoint, []byte("witness.example/new"))
		})
	})
}

func TestEachRoleMayCallOnlyWhatItNeeds(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		c.audit(0)
		relay := c.party.Identity(mtls.Relay, "log-1").HTTPClient(mtls.Log)
		defer relay.CloseIdleConnections()
		for call, want := range map[string]int{
			"GET /log/checkpoint": 200, "GET /v1/status": 403, "POST " + messagesPath: 403, "GET /v1/peer/tile/0/000": 403,
		} {
			method, path, _ := strings.Cut(call, " ")
			req, _ := http.NewRequestWithContext(simhost.Context(t), method, "https://"+c.configs[0].Listen+path, nil)
			resp, err := relay.Do(req)
			ok(t, err)
			if resp.Body.Close(); resp.StatusCode != want {
				t.Errorf("%s by a relay: status %d, want %d", call, resp.StatusCode, want)
			}
		}
	})
}

func TestBadConfigsNameTheirKey(t *testing.T) {
	c := newCluster(t)
	for want, spoil := range map[string]func(*Config){
		"peers: need three":  func(c *Config) { c.Peers = c.Peers[:2] },
		"not among them":     func(c *Config) { c.Name = "other" },
		"quorum":             func(c *Config) { c.Quorum = 8 },
		"listed twice":       func(c *Config) { c.Witnesses = append(c.Witnesses[:7:7], c.Witnesses[0]) },
		"not a verifier key": func(c *Config) { c.Witnesses, c.Quorum = []Witness{{URL: "http://127.0.0.1", Key: "x"}}, 1 },
		"signing_keys":       func(c *Config) { c.SigningKeys = []config.Path{c.TLS.Cert} },
		"belongs to":         func(c *Config) { c.Origin = "another.example/log" },
		"certificate is for": func(cfg *Config) { cfg.TLS = c.configs[1].TLS },
	} {
		cfg := c.configs[0]
		spoil(&cfg)
		p := c.run(cfg, 0)
		p.cancel()
		<-p.done
		if p.err == nil || !strings.Contains(p.err.Error(), want) {
			t.Errorf("got %v, want an error with %q", p.err, want)
		}
	}
	if Create(c.configs[0]) == nil {
		t.Error("Create overwrote a replica")
	}
}

// The other clusters run under simhost.Run. This one holds no time limit but its patience, since a busy host may starve it.
func TestALeaderIsLostAndRefillsOnRealSockets(t *testing.T) {
	c := startCluster(t)
	c.add(3)
	c.audit(0, 1, 2)
	_, leader := c.lead()
	c.stop(leader)
	c.add(3)
	c.wipe(leader)
	c.start(leader)
	c.audit(0, 1, 2)
}
