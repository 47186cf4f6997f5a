package issuer

import (
	"slices"

	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

// A job is the blinded messages of one request that one key is to sign.
type job struct {
	key   *signer.Key
	epoch uint32
	// ahead is 1 for the next key, 2 for the one after, and so on. It is 0 for a key whose tokens can be spent now.
	ahead   int
	blinded []token.Block
}

// jobsFor finds the key of each run of a request. It stops at the first key that it cannot
// sign under, and fails if that leaves nothing to sign.
func (s *server) jobsFor(m *manifest.Manifest, runs []issuing.Run) (jobs []job, err error) {
	listed, coming := keys.Token.Listed(m), m.KeyPlan().Coming
	for _, run := range runs {
		var key *signer.Key
		var name keys.Name
		if key, name, err = s.find(listed, run.Key); err != nil {
			break
		}
		if lostEverywhere(m, name.Epoch) {
			err = problem.New(problem.StaleKey, "every shard has lost the spends of epoch %d", name.Epoch)
			break
		}
		jobs = append(jobs, job{key, name.Epoch, 1 + slices.Index(coming, manifest.ComingKey(name)), run.Blinded})
	}
	if len(jobs) == 0 {
		return nil, err
	}
	return jobs, nil
}

// lostEverywhere reports whether an earlier key's tokens can be spent at no shard, since each has had a break.
// A phone of 3c689641 asks under such a key for up to an hour, and would use up its account's quota for no answer.
func lostEverywhere(m *manifest.Manifest, epoch uint32) bool {
	e, open := m.LedgerEpoch(manifest.Tokens, epoch)
	if !open || len(e.Shards) == 0 || epoch >= m.Token.Epoch {
		return false
	}
	record := lives.In(m)
	return !slices.ContainsFunc(e.Shards, func(shard uint16) bool { return record.Of(m, shard).First <= epoch })
}

// find returns the key that a request names: the one in use, a coming one, or the one
// before, since a phone's manifest can be a little behind and those tokens are still
// spendable. Only the phone can hold an issuer to one key for each epoch.
func (s *server) find(listed []keys.Name, truncatedID uint8) (*signer.Key, keys.Name, error) {
	for _, name := range listed {
		if name.LastByte() != truncatedID {
			continue
		}
		if key, held := s.keys.private(name); held {
			return key, name, nil
		}
		return nil, name, problem.New(problem.Unavailable, "this issuer lacks the logged key of epoch %d", name.Epoch)
	}
	return nil, keys.Name{}, problem.New(problem.StaleKey, "the token key is not in the issuer's manifest")
}

// comingKeys returns the public keys of the coming epochs that this issuer can sign under.
func (s *server) comingKeys(m *manifest.Manifest) (public []*token.PublicKey) {
	for _, coming := range m.KeyPlan().Coming {
		if key, held := s.keys.private(keys.Name(coming)); held {
			public = append(public, key.Public())
		}
	}
	return public
}
