// Package sim holds only tests: a seeded, deterministic simulation of one shard. It runs the replicas' real rules,
// encodings and journal, and the controller's real founding rule, over a simulated clock, network and disks.
// It judges only what spenders were told, and when.
//
//	go test ./internal/operator/ledger/sim                                            # a quick share
//	go test ./internal/operator/ledger/sim -schedules 100000 -weakened -timeout 0 -v  # all, and with each rule removed
//	go test ./internal/operator/ledger/sim -run Schedules/wild/three -seed 4711 -schedules 1 -v  # one schedule's story
package sim
