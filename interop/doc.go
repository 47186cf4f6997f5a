// Package interop tests Blindlot against other people's software, unmodified, on a
// running cluster. It is a module of its own, so that the product depends on none of it.
//
// Run it with go test. That builds the binaries, starts blindlot up and installs the npm
// packages. A test skips if the program that it needs is missing. Some follow the manual's own commands, as a new user would.
package interop
