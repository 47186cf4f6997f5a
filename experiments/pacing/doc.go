// Package pacing measures the CPU that gateways and nodes spend on a streamed answer, each in
// a process of its own, under a load generator that costs little and runs no relay.
//
//	go build -o /tmp/node ./pacing/node
//	go test ./pacing -bench . -benchtime 1x -blindlot ../../bin/blindlot -node /tmp/node
//
// Several programs, with commas between them, share the processes of a role. That compares them
// to about 2%, however the host's speed drifts.
//
// The patches are designs that were measured with it and not shipped. journal/pace.md, journal/datagrams.md,
// journal/resuming.md, journal/idle-links.md and journal/sittings.md have the figures. One patch only gives an old commit's drill thin nodes.
package pacing
