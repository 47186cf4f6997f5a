// Package broken shows that the drill can fail. Its tests put bugs into builds of the real product,
// and require a short drill to name the promise or the pass row that each breaks.
//
// The bugs exist only as strings here and in a temporary "go build -overlay", so no other build has them.
package broken
