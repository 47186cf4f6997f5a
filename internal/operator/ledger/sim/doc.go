// Package sim holds only tests: a seeded, deterministic simulation of one shard.
// It runs the real rules, encodings and journal over a simulated network and
// simulated disks, and judges only what spenders were told.
//
//	go test ./internal/operator/ledger/sim                                   # a quick share
//	go test ./internal/operator/ledger/sim -schedules 100000 -weakened -v    # all, and weakened rules
//	go test ./internal/operator/ledger/sim -seed 4711 -schedules 1 -v        # one schedule's story
package sim
