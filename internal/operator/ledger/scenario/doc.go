// Package scenario holds only tests: stories of the ledger's disks, played on a whole simulated fleet.
package scenario
