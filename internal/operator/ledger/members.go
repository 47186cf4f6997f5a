package ledger

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
)

// Two groups of replicas that took themselves for one shard could each accept the same token.
// So a spender asks, and a replica opens an epoch, only if its config has the members that the log gives.

// ShardsPath is where a gateway, an issuer or a replica tells the controller which shards its config has, as ledgerterms.ShardMembers in JSON.
const ShardsPath = "/v1/ledger-shards"

// Members returns the shard as a manifest lists it.
func (s Shard) Members() ledgerterms.Members {
	members := ledgerterms.Members{Quorum: uint8(s.shape().Quorum())}
	for _, r := range s.Replicas {
		members.Names = append(members.Names, r.Name)
	}
	return members
}

// checkMembers returns an error unless a config's members of a shard are those of an epoch.
func checkMembers(e manifest.LedgerEpoch, shard uint16, own ledgerterms.Members) error {
	logged, listed := ledgerterms.MembersOf(e)[shard]
	if listed && amend.SameMembers(logged, own) || !listed && len(own.Names) == core.Three.Replicas() {
		return nil
	}
	whom := "three replicas"
	if listed {
		whom = strings.Join(logged.Names, ", ")
	}
	return fmt.Errorf("in %s epoch %d the log gives shard %d to %s, and this server's config gives it to %s",
		e.Kind, e.Number, shard, whom, strings.Join(own.Names, ", "))
}

// shardOf returns one of an epoch's shards.
func (k *knowledge) shardOf(e manifest.LedgerEpoch, id uint16) (*shard, error) {
	s := k.shards[id]
	if s == nil {
		return nil, fmt.Errorf("the config lacks shard %d, which %s epoch %d uses", id, e.Kind, e.Number)
	}
	if agreed := s.agreed.Load(); agreed != nil && *agreed == e.RawMembers {
		return s, nil
	}
	err := checkMembers(e, id, s.members)
	if err == nil {
		s.agreed.Store(new(e.RawMembers))
	}
	return s, err
}

// ServeShards adds ShardsPath to a server's private routes.
func (c *Client) ServeShards(mux *http.ServeMux) {
	serveShards(mux, func() ledgerterms.ShardMembers {
		all := ledgerterms.ShardMembers{}
		for id, s := range c.known.Load().shards {
			all[id] = s.members
		}
		return all
	})
}

func serveShards(mux *http.ServeMux, known func() ledgerterms.ShardMembers) {
	mux.Handle("GET "+ShardsPath, mtls.Allow(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set(founding.Header, "1")   // tells the controller that this server needs no life 0
		_ = json.NewEncoder(w).Encode(known()) // the controller asks again
	}), mtls.Log))
}

// isMember returns why the replica takes no part in some open epoch of its shard.
func (s *server) isMember(open []manifest.LedgerEpoch) error {
	for _, e := range open {
		if err := checkMembers(e, s.cfg.Shard.ID, s.cfg.Shard.Members()); err != nil && slices.Contains(e.Shards, s.cfg.Shard.ID) {
			return err
		}
	}
	return nil
}
