// Package broken shows that the drill can fail. Its tests put one bug at a time into a build of the
// real product, and require a short drill to name the promise that the bug breaks.
//
// The bugs exist only as strings here and in a temporary "go build -overlay", so no other build has them.
package broken
