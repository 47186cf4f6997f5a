// Package known holds a script for each open bug that has no Go test of its own. Each is expected to fail.
//
// A script runs the unchanged programs as separate processes, from the root of a checkout. It exits 1 while its
// bug shows and 0 once it is gone. With FIELD_CONTROL=1 it leaves the trigger out, and must exit 0.
// The scripts are model-written. Remove one with its fix, and its lines in README.md and journal/open-bugs.md.
package known
