//go:build linux

// Regions runs a fleet's real processes in network namespaces that are 80 ms apart, with real phones in each,
// and cuts one region off. The witnesses, and phones that allow two regions, stand outside them all. It needs Linux and root:
//
//	go build -o /tmp/regions ./regions && unshare --net /tmp/regions -bin ../bin -regions eu,us,asia -cut 1
//
// journal/regions.md has the results.
package main
