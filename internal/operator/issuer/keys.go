package issuer

import (
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// A job is the blinded messages of one request that one key is to sign.
type job struct {
	key     *signer.Key
	blinded []token.Block
}

// jobsFor finds the key of each run of a request. It stops at the first key that it cannot
// sign under, and fails if that leaves nothing to sign.
func (s *server) jobsFor(m *manifest.Manifest, runs []token.Run) (jobs []job, err error) {
	listed := keys.Token.Listed(m)
	for _, run := range runs {
		var key *signer.Key
		if key, err = s.find(listed, run.Key); err != nil {
			break
		}
		jobs = append(jobs, job{key, run.Blinded})
	}
	if len(jobs) == 0 {
		return nil, err
	}
	return jobs, nil
}

// find returns the key that a request names: the one in use, a coming one, or the one
// before, since a phone's manifest can be a little behind and those tokens are still
// spendable. Only the phone can hold an issuer to one key for each epoch.
func (s *server) find(listed []keys.Name, truncatedID uint8) (*signer.Key, error) {
	for _, name := range listed {
		if name.LastByte() != truncatedID {
			continue
		}
		if key, held := s.keys.private(name); held {
			return key, nil
		}
		return nil, problem.New(problem.Unavailable, "this issuer lacks the logged key of epoch %d", name.Epoch)
	}
	return nil, problem.New(problem.StaleKey, "the token key is not in the issuer's manifest")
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
