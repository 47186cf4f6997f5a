package log

import (
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ours "larchmere.example/blindlot/internal/audit/witness"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
)

// One replica alone has been restarted with the new key, which phones have come to need.
func TestALeaderWithoutTheRequiredKeyGivesWay(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		files, newKey := newSigningKey(t)
		c.start(0, 1, 2)
		c.add(1)
		_, stale := c.lead()
		fit := (stale + 1) % 3
		c.stop(fit)
		c.configs[fit].SigningKeys = slices.Concat(c.configs[fit].SigningKeys, files)
		c.start(fit)
		eventually(t, "the replica that has the key leads", func() bool {
			term, leader := c.lead()
			term.Require(Readers{Check: func(s Signing) error {
				if !slices.Contains(s.Keys, newKey.KeyHash()) {
					return errors.New("it lacks the new key")
				}
				return nil
			}})
			return leader == fit
		})
		eventually(t, "only the replica that has the key is ready", func() bool {
			err := c.running[stale].env.Readiness()
			return err != nil && strings.Contains(err.Error(), "it lacks the new key") && c.running[fit].env.Readiness() == nil
		})
		if s := c.status(stale).Signing; len(s.Keys) != 1 || len(s.Witnesses) != 7 {
			t.Errorf("its status says %+v", s)
		}
	})
}

// Phones need six of eight witnesses, and two of the first seven are down. Only one replica is told of the eighth, while it runs.
func TestNothingIsAcknowledgedWithoutTheReadersQuorum(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		c.witnesses = append(c.witnesses, newMockWitness(t, "witness.example/7"))
		sixOfEight := func(s Signing) error {
			if len(s.Witnesses) < 6 {
				return errors.New("too few witnesses")
			}
			return nil
		}
		term, leader := c.lead()
		term.Require(Readers{Check: sixOfEight})
		c.witnesses[0].set(refuse)
		c.witnesses[1].set(refuse)
		c.acked = append(c.acked, []byte("entry"))
		done := make(chan error, 1)
		go func() { done <- term.Append(simhost.Context(t), c.acked[1:], nil) }()
		eventually(t, "five have cosigned", func() bool {
			return !slices.ContainsFunc(c.witnesses[2:7], func(w *mockWitness) bool { return w.size() != 2 })
		})
		told := (leader + 2) % 3
		next := c.configs[told]
		next.Witnesses, next.Quorum = append(slices.Clone(next.Witnesses), c.witnesses[7].Witness), 6
		c.running[told].env.Reconfigure(next)
		if err := <-done; err == nil {
			t.Fatal("five cosignatures acknowledged the entry")
		}
		c.audit(0, 1, 2)
		eventually(t, "the eighth has cosigned", func() bool { return c.witnesses[7].size() == 2 })
	})
}

func TestALeaderFollowsAWitnessThatMoves(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		moved := newMockWitness(t, "moved")
		for _, w := range c.witnesses[:3] {
			w.set(refuse)
		}
		moved.signer = c.witnesses[0].signer
		for i, next := range c.configs {
			next.Witnesses = slices.Clone(next.Witnesses)
			next.Witnesses[0].URL = moved.URL
			c.running[i].env.Reconfigure(next)
		}
		c.add(1)
		c.audit(0, 1, 2)
	})
}

// Phones need six of eight witnesses, and two are down. The config drops a third before the trust root does.
func startWithAnOldWitness(t *testing.T) (c *cluster, seven []Config, old *mockWitness, dropped *atomic.Bool) {
	c = newCluster(t)
	seven, dropped = slices.Clone(c.configs), new(atomic.Bool)
	old = newMockWitness(t, "witness.example/old")
	c.witnesses = append(c.witnesses, old)
	var oldKey checkpoint.WitnessKey
	ok(t, oldKey.UnmarshalText([]byte(old.Key)))
	c.readers = &Readers{
		Check: func(s Signing) error {
			if len(s.Witnesses) < 6 && !dropped.Load() {
				return errors.New("too few witnesses")
			}
			return nil
		},
		Witnesses: func() []checkpoint.WitnessKey {
			if dropped.Load() {
				return nil
			}
			return []checkpoint.WitnessKey{oldKey}
		},
	}
	for i := range c.configs {
		c.configs[i].Witnesses, c.configs[i].Quorum = append([]Witness{old.Witness}, seven[i].Witnesses...), 6
	}
	c.witnesses[0].set(refuse)
	c.witnesses[1].set(refuse)
	c.start(0, 1, 2)
	c.add(1)
	c.audit(0, 1, 2)
	return c, seven, old, dropped
}

func TestARemovedWitnessIsAskedUntilReadersDropIt(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, seven, old, dropped := startWithAnOldWitness(t)
		for i, p := range c.running {
			p.env.Reconfigure(seven[i])
		}
		eventually(t, "the App leads with the seven", func() bool {
			lead, _ := c.lead()
			return len(lead.(*term).notary.witnesses) == 7
		})
		c.add(1)
		if old.size() != 2 {
			t.Errorf("an entry was acknowledged while the old witness had %d", old.size())
		}

		dropped.Store(true)
		c.add(1)
		c.audit(0, 1, 2)
		if lead, _ := c.lead(); lead.(*term).dismiss() != 7 {
			t.Error("the old witness is still asked")
		}
	})
}

func TestARemovedWitnessOutlastsRestartsUntilReadersDropIt(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, seven, old, dropped := startWithAnOldWitness(t)
		for range 2 {
			c.stop(0, 1, 2)
			c.configs = seven
			c.start(0, 1, 2)
			c.add(1)
		}
		if old.size() != 3 {
			t.Errorf("an entry was acknowledged while the old witness had %d", old.size())
		}
		dropped.Store(true)
		eventually(t, "a leader's next run would not ask the old witness", func() bool {
			c.add(1)
			_, i := c.lead()
			return len(storedWitnesses(seven[i], c.running[i].env)) == 7
		})
		c.audit(0, 1, 2)
	})
}

func TestARemovedWitnessKeepsAnAuthorityThatLeftBeforeItDid(t *testing.T) {
	own, err := authority.New("its own")
	ok(t, err)
	others, err := authority.New("the others'")
	ok(t, err)
	old := startKeeper(t, "old", viewtest.Seed(), t.TempDir(), own, viewtest.NewFleet(1, time.Now()).Root.Log.Keys[0], time.Now, ours.Quorum{})
	n := new(notary)
	for i, cfg := range []Config{
		{Witnesses: []Witness{old}, WitnessRoots: tempFile(t, own.CertPEM)},
		{Witnesses: []Witness{old}, WitnessRoots: tempFile(t, others.CertPEM)},
		{WitnessRoots: tempFile(t, others.CertPEM)},
	} {
		n, err = n.with(cfg, simhost.NewEnv(t, "log"))
		ok(t, err)
		eventually(t, fmt.Sprint("the witness is trusted at all steps but 1, as at ", i), func() bool {
			reply, err := n.all()[0].direct.Get(old.URL)
			if err == nil {
				reply.Body.Close()
			}
			_, distrusted := errors.AsType[x509.UnknownAuthorityError](err)
			return i == 1 && distrusted || i != 1 && err == nil
		})
	}
}

func TestTheFirstFormatOfStoredWitnessesIsStillRead(t *testing.T) {
	key, _ := notesign.NewWitnessSigner("w", [32]byte{}).Key().MarshalText()
	cfg, data := Config{}, `[{"url":"https://w.example/","key":"`+string(key)+`","requests_per_day":9000}]`
	cfg.DataDir = config.Path(t.TempDir())
	if err := summed.Write(filepath.Join(string(cfg.DataDir), "witnesses"), []byte(data), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := storedWitnesses(cfg, simhost.NewEnv(t, "log")); len(got) != 1 || got[0].url != "https://w.example" || got[0].key.Name() != "w" || !got[0].limited {
		t.Errorf("got %+v", got)
	}
}
