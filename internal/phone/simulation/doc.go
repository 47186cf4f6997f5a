// Package simulation plays seeded stories of one real client in a fleet with regions, pools and shifts, and checks
// that it is never stranded while a sound seat could answer it.
//
// The servers are light stand-ins, so that a run can play 100,000 stories. Package scenario has the real ones.
//
//	go test ./internal/phone/simulation -seeds 100000 -first 1000000 -timeout 2h
//
// A seed decides the fleet, the faults and what the app does. Draws and jitter stay random, so a failure prints its story.
package simulation
