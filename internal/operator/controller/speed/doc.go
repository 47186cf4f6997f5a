// Package speed finds the seats that are slow by their own nodes' measurements. It has no I/O, no clock and no state.
//
// A seat is slow only beside its peers, so a fleet that is overloaded or has a large model has no slow seat.
// Phones can aim questions at a seat, so whatever its load explains is not held against it.
// Nothing here counts users' failures. journal/slow-seats.md has the reasons for each limit.
//
// A seat is compared with the live seats of its pool that run the same release, if there are at least ten. It is slow
// if:
//
//   - the ticks of its pace are 10 ms late, and four times as late as its peers' median; or
//   - the time between two tokens of its test question is 1.5 times what its peers take beside a batch of that size.
//
// A seat with over twice its peers' work is excused. It must also stand out from nine in ten of them, so an overloaded
// fleet, a slow zone and a slower kind of machine rest nobody.
//
// vLLM with gpu is timed every 10 s or so. Other servers are timed only when they are tested, which a busy one seldom
// is. Seats of v0.6 report nothing, and never rest.
//
// A seat can be misjudged. A node that keeps a whole core busy hides a stutter, and a GPU that always has a prompt to
// read is not timed.
package speed
