package main

import (
	"fmt"
	"io"
	"slices"

	"larchmere.example/blindlot/internal/operator/ledger"
)

// A ledgerReplica is what one replica says of itself, and what its peers' words mean for it.
type ledgerReplica struct {
	serverStatus[ledger.Status]
	// CanStop says that a quorum of its peers can accept spends together, and that no spender needs it to make up a quorum, so that its shard goes on without it.
	CanStop bool `json:"can_stop"`
}

func judgeLedger(all []serverStatus[ledger.Status]) []ledgerReplica {
	replicas := make([]ledgerReplica, len(all))
	for i, replica := range all {
		var voters []*ledger.Status
		for _, other := range all {
			if isPeer(other, replica) && other.Status.Voting && other.Status.Problem == "" {
				voters = append(voters, other.Status)
			}
		}
		replicas[i] = ledgerReplica{replica, canStop(replica.Status, voters)}
	}
	return replicas
}

// canStop takes the peers that vote. No spender may need the replica beside those of them that it reaches. A silent replica may hear any spender.
func canStop(replica *ledger.Status, voters []*ledger.Status) bool {
	reached := map[string][]*ledger.Status{}
	for _, voter := range voters {
		for _, spender := range voter.Spenders {
			reached[spender] = append(reached[spender], voter)
		}
	}
	for spender, others := range reached {
		mayHear := replica == nil || slices.Contains(replica.Spenders, spender)
		makesQuorum := len(others) >= len(others[0].Peers)/2
		if mayHear && makesQuorum && !ledger.CanAccept(others) {
			return false
		}
	}
	return ledger.CanAccept(voters)
}

// isPeer reports whether other has answered, and names replica as its peer.
func isPeer(other, replica serverStatus[ledger.Status]) bool {
	return other.Status != nil && slices.Contains(other.Status.Peers, replica.Name)
}

func printLedger(w io.Writer, replicas []ledgerReplica) {
	fmt.Fprintln(w, "\nLedger")
	for _, replica := range replicas {
		advice := "do not stop: its shard needs it"
		if replica.CanStop {
			advice = "safe to stop"
		}
		r := replica.Status
		if r == nil {
			fmt.Fprintf(w, "  %s\t%s\tunreachable: %s\n", replica.Name, advice, replica.Error)
			continue
		}
		state := "voting"
		if r.Problem != "" {
			state = r.Problem
		} else if !r.Voting {
			state = "waiting for " + r.Awaited()
		}
		fmt.Fprintf(w, "  %s\t%s\tshard %d\t%s\t%d spends\tdisk %s\n", replica.Name, advice, r.Shard, state, r.Spends(), r.Disk)
	}
}
