package main

import (
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
)

func TestAReplicaIsNotSafeToStopIfASpenderNeedsIt(t *testing.T) {
	const silent = "silent"
	for _, c := range []struct {
		name  string
		hears [3]string // the spenders of replicas a, b and c
		safe  string
	}{
		{"all is well", [3]string{"g1 g2", "g1 g2", "g1 g2"}, "abc"},
		{"no spender runs", [3]string{}, "abc"},
		{"a replica is cut off", [3]string{"g1 g2", "", "g1 g2"}, "b"},
		{"one spender misses one replica", [3]string{"g1 g2", "g1", "g1 g2"}, "b"},
		{"a spender is cut off with one replica", [3]string{"g1", "g1 g2", "g1"}, "abc"},
		{"a replica is dead", [3]string{silent, "g1", "g1"}, "a"},
		{"the operator misses a replica that spenders may need", [3]string{silent, "", "g1"}, ""},
	} {
		names := []string{"a", "b", "c"}
		var all []serverStatus[ledger.Status]
		for i, hears := range c.hears {
			status := &ledger.Status{Voting: true, Index: i, Runs: []core.RunID{1, 2, 3}, Peers: slices.Delete(slices.Clone(names), i, i+1), Spenders: strings.Fields(hears)}
			if hears == silent {
				status = nil
			}
			all = append(all, serverStatus[ledger.Status]{Name: names[i], Status: status})
		}
		safe := ""
		for _, replica := range judgeLedger(all) {
			if replica.CanStop {
				safe += replica.Name
			}
		}
		if safe != c.safe {
			t.Errorf("%s: %q are safe to stop, want %q", c.name, safe, c.safe)
		}
	}
}

func TestAReplicaOfFiveIsSafeToStopOnlyBesideThreeThatPair(t *testing.T) {
	met, missedA, untold := []core.RunID{1, 2, 3, 4, 5}, []core.RunID{9, 2, 3, 4, 5}, []core.RunID{}
	for safe, runs := range map[string][5][]core.RunID{ // A replica with nil is down.
		"abcde": {met, missedA, met, met, met},
		"abc":   {met, missedA, nil, met, met},
		"":      {met, missedA, nil, nil, met},
		"ac":    {untold, met, nil, met, met},
	} {
		names := strings.Fields("a b c d e")
		all := make([]serverStatus[ledger.Status], len(names))
		for i, name := range names {
			if all[i].Name = name; runs[i] != nil {
				all[i].Status = &ledger.Status{Voting: true, Index: i, Runs: runs[i], Peers: slices.Delete(slices.Clone(names), i, i+1), Spenders: []string{"g1"}}
			}
		}
		for _, replica := range judgeLedger(all) {
			if replica.CanStop != strings.Contains(safe, replica.Name) {
				t.Errorf("with the runs %v, %s is safe to stop: %v", runs, replica.Name, replica.CanStop)
			}
		}
	}
}

func TestAShardThatVotesAgainIsNotCalledBroken(t *testing.T) {
	var out strings.Builder
	printLives(&out, &api.LedgerStatus{Shards: []api.ShardStatus{{Life: 3, Origin: "broken", Voters: 5}}})
	if !strings.Contains(out.String(), "life 3 (since a break)") {
		t.Errorf("status says %q", out.String())
	}
}
