// Package plan decides each seat's state and release. It has no I/O and no
// clock: the controller feeds it the fleet's health, orders and a time that
// never steps, and logs the result before it calls Step again.
//
// Only withdrawing a release or a seat takes the live count under the floor. A
// dead seat that cannot be taken out stays listed, since phones refuse a smaller
// fleet outright but can redraw around a dead seat.
//
// TestSimulation states what every rollout keeps to, and checks it.
//
// # How many seats a rollout moves at once
//
// A seat begins to drain only if there will be room to restart it. Each of these limits applies:
//
//   - Proof: three seats try the release first. Each that has proved it lets six more try.
//   - The load: no more than leaves the other seats' slots 82% full, but always one. Draining seats are called back at
//     90%. Small nodes are left emptier (70% with 16 slots, 58% with 8, 40% with 4), though a 32nd of the seats may
//     always go.
//   - The floor: two thirds of the seats above it, but always one. Until a seat has proved the release, no more than
//     leaves 80% of the roster live, so that a halt shows the monitor no dip.
//   - A zone's loss: no more restarts than leave the floor filled then. If that spares less than a 32nd of the floor,
//     it restarts that many, and at least one. This slows a fleet that is small, or has nearly 40% of its seats in one
//     zone, so keep zones even.
//   - --waves N, --over T: at most an Nth of the seats restart at once. Their turns are spread over T.
//
// A rollout that would miss its --over lets out nearly all the seats above the floor, from the start. If restarts take
// under 8 s, it also restarts more than a zone's loss allows. A zone that fails meanwhile then leaves dead seats listed
// until those restarts end, and monitors alert if such a rollout halts.
//
// # How long a seat drains
//
// If the next node can load beside the last, the seat stays draining until it has loaded, for up to controller.restart
// more. Otherwise a seat with 1 to 16 open answers stays draining until it has none, for up to four more drains, unless
// the rollout's --over is under 16 drains. A rollback waits for neither. The time in which open answers finish does not
// count toward controller.restart.
//
// # What a rollout does about each fault
//
//   - On the new release, a node exits, fails its test, or is silent or out of reach for 9 s: the rollout counts that
//     seat against the release, until it has been well for 9 s again.
//   - A node exits three times in a row, is evicted three times before its proof, or is not ready in 2 minutes: the
//     rollout also sends that seat back.
//   - Two or more seats, and over a quarter of those that tried, count against the release: the rollout halts. Those
//     seats go back. Seats that serve the new release stay until you roll back.
//   - You repeat the order with --force: the rollout goes on however many seats fail. It halts only if no seat comes
//     up.
//   - A platform ignores the order for 30 s, or lacks the binary 2 minutes after the drain: the rollout leaves that
//     seat on its old release, and does not count it. It moves the seat once it has the binary. status says why a
//     download fails.
//   - A seat was out or sick before its turn, or is added meanwhile: the rollout gives it the release once another has
//     proved it, or at once if the floor spares no seat to try. So a sound release brings a broken fleet back.
//   - No gateway has reached most of the pool for 2 minutes: the rollout restarts three of those seats with no drain,
//     and six more for each that comes up.
//   - Over a fifth of the fleet is lost meanwhile: the rollout pauses, and calls the draining seats back. It resumes
//     when the lost ones return, or when you hold them out.
//   - The approval expires: the rollout pauses, and blames no seat, until it is renewed.
//   - A seat or its platform is silent: the rollout ends without it, and moves it when it returns. A rollback cancels
//     that move.
//
// # The fleet's release, and the way back
//
// New seats get the fleet's release, and release publish keeps its configuration. A rollout's release takes its place
// when the rollout is done, if more seats in service or off shift have it than any other. By the same count, so does a
// rollback's release if another rollout overtakes it, and any rollout's if a trial does. A trial on a few seats changes
// nothing. It is a rollout that excepts at least half of its pool, and no seat that is added or approved later joins it.
//
// The fleet has settled when its seats all have one release, but for a minority that a finished rollout has named as
// failed or still to move. A rollback goes to the release on which it had settled when the latest rollout was ordered.
// A trial and the full rollout after it count as one. The way back is unknown if the latest rollout began on a mix of
// releases, if a rollback has halted, or if an earlier version did not record it.
//
// # Evictions
//
// An evicted seat must be well for 2 s before it returns. Each further eviction doubles that, up to 64 s, and each hour
// of service halves it. The floor keeps the seats that are likeliest to return: those whose platform is still heard,
// and then those that failed last. Each seat that returns takes the place of a dead one.
//
// # Rests
//
// The manifest lists a resting seat as draining. A seat rests once it has been slow for 15 s, and such changes share
// one manifest in 15 s. Only the slowest 2% of a pool rest, or of each shift that phones may use, and none begins while
// the pool's slots are over 90% full. Phones need 97% of the pool live to draw ahead of their view, so that much stays
// live, and a margin above the floor. When faults, orders or a rollout take that room, rests end in the same manifest.
//
// A seat returns after a minute, once it is no longer slow, or when a seat that is twice as slow needs its place. Each
// relapse doubles the least time, up to an hour, and an hour in service forgives them all. A new leader keeps the
// rests, but one of v0.6 or a restore of the log ends them. A hostile operator gains nothing by rests, since it could
// always drain seats in public down to the floor.
//
// # Changes of shift
//
// With the default drain of 20 minutes, a larger shift's seats must run 35 minutes before it begins, and are listed
// together once enough are well for its floor. Phones draw the next shift's seats from 20 minutes before the change.
// Seats that go off shift may stop 3 minutes after it. Throughout a change, rollouts and orders drain the seats of both
// shifts, and keep the floor of each.
package plan
