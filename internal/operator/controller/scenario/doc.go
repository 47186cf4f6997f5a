// Package scenario holds stories of the controller and the ledger together, in a whole simulated fleet.
package scenario
