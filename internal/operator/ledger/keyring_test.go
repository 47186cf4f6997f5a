package ledger_test

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/wire/problem"
)

var rightKey, wrongKey = [32]byte{1}, [32]byte{2}

// nextKey returns the cluster's keys and key 1, whose file is yet to be written.
func (r *rig) nextKey() []ledger.DigestKey {
	return append(slices.Clone(r.Client.DigestKeys), ledger.DigestKey{ID: 1, File: config.Path(filepath.Join(r.TempDir(), "digest-1.key"))})
}

func (r *rig) writeKey(keys []ledger.DigestKey, secret [32]byte) {
	r.must(os.WriteFile(string(keys[1].File), []byte(hex.EncodeToString(secret[:])), 0o600))
}

// openUnderRightKey logs an epoch of those shards under key 1.
func (r *rig) openUnderRightKey(shards ...uint16) manifest.LedgerEpoch {
	e := epoch(3, shards...)
	e.DigestKey = 1
	m := listing(first, e)
	amend.SetDigestChecks(m, ledgerterms.DigestChecks{1: ledger.KeyCheck(rightKey)})
	r.log.Publish(m)
	return m.Ledger[1]
}

func (r *rig) giveShard(shard int, keys []ledger.DigestKey) {
	for _, replica := range r.Shards[shard] {
		replica.Config.DigestKeys = keys
	}
	r.restart(r.Shards[shard][:]...)
}

// following returns a gateway's client that follows the log, and its readiness.
func (r *rig) following(keys []ledger.DigestKey) (*ledger.Client, func() error) {
	env := simhost.NewEnv(r.T, "client")
	env.Log = slog.New(slog.DiscardHandler)
	c := r.connect(mtls.Gateway, ledger.ClientConfig{Shards: r.Client.Shards, DigestKeys: keys})
	c.FollowLog(r.log, env)
	env.Ready("test", func() error { return nil })
	return c, env.Readiness
}

func (r *rig) unready(readiness func() error, why string) {
	r.Helper()
	r.eventually("said "+why, func() bool {
		err := readiness()
		return err != nil && strings.Contains(err.Error(), why)
	})
}

func TestANewKeyIsHeldThoughItCannotBeRecorded(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		keys := r.nextKey()
		r.writeKey(keys, wrongKey)
		r.giveShard(0, keys)
		r.spend(first, 1)
		record := func(i int) string { return filepath.Join(string(r.replicas[i].Config.DataDir), "digest-keys") }
		for i := range r.replicas {
			r.eventually("blocked the record", func() bool { return os.Remove(record(i)) == nil && os.Mkdir(record(i), 0o700) == nil })
		}
		r.writeKey(keys, rightKey)
		r.gateway, _ = r.following(keys)
		e := r.openUnderRightKey(0)
		r.eventually("took a token under the new key", func() bool { return r.gateway.Spend(simhost.Context(t), e, newToken()) == nil })
		r.must(os.Remove(record(0)))
		r.eventually("recorded the key", func() bool {
			recorded, _ := os.ReadFile(record(0))
			return strings.Contains(string(recorded), strconv.FormatUint(uint64(ledger.KeyCheck(rightKey)), 10))
		})
	})
}

func TestTwoKeysOfOneIDAcceptNothingTwice(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 2)
		right, wrong := r.nextKey(), r.nextKey()
		r.writeKey(right, rightKey)
		r.writeKey(wrong, wrongKey)
		r.giveShard(0, wrong)
		r.giveShard(1, right)
		r.gateway, _ = r.following(right)
		misled, readiness := r.following(wrong)
		e := r.openUnderRightKey(0, 1)
		r.unready(readiness, "not the one that the log names")
		for _, replica := range r.Shards[0] {
			r.unready(replica.Readiness, "not the one that the log names")
			if status := r.status(replica); !status.Voting || !strings.Contains(status.Problem, "not the one that the log names") {
				t.Errorf("%s has the status %+v", replica.Config.Name, status)
			}
		}
		tokens := r.spend(e, 20)
		r.refuses(misled, e, ledger.ErrNotTried, tokens...)

		// The right file mends every server, with no restart.
		r.writeKey(wrong, rightKey)
		for _, replica := range r.Shards[0] {
			replica.Await()
		}
		r.refuses(misled, e, problem.TokenSpent, tokens...)
		r.must(readiness())
		r.restart(r.Shards[0][0])
	})
}

func TestAKeyIsTakenWhenItsFileComesLateAndKeptWhileItIsInUse(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		r := start(t, 1)
		replicas, gateways := r.nextKey(), r.nextKey()
		r.writeKey(replicas, rightKey)
		r.giveShard(0, replicas)
		var readiness func() error
		r.gateway, readiness = r.following(r.Client.DigestKeys)
		r.gateway.Follow(ledger.ClientConfig{Shards: r.Client.Shards, DigestKeys: gateways})
		e := r.openUnderRightKey(0)
		r.unready(readiness, "lacks digest key 1")
		r.writeKey(gateways, rightKey)
		r.spend(e, 1)

		// The config drops both keys and brings a third. That the third is taken shows that the files were read.
		third := []ledger.DigestKey{{ID: 2, File: gateways[1].File}}
		r.gateway.Follow(ledger.ClientConfig{Shards: r.Client.Shards, DigestKeys: third})
		r.eventually("took the third key", func() bool {
			err := r.gateway.Spend(simhost.Context(t), manifest.LedgerEpoch{Kind: manifest.Tokens, Number: 9, Shards: []uint16{0}, DigestKey: 2}, newToken())
			return !errors.Is(err, ledger.ErrNotTried)
		})
		r.spend(first, 1)
		r.spend(e, 1)
	})
}
