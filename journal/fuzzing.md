# Fuzzing the parsers

We listed every function that reads bytes from another party or from a disk, and added a target where one lacked it.

| New target | What must hold |
|---|---|
| `refusal.FuzzWait` | No server can make a caller wait beyond the bound |
| `hop.FuzzRequestMode` | Only the two media types are taken, and no body that is too large |
| `link.FuzzAnswers` | On the side that dialled, a stream ends at most once, wherever the bytes are cut |
| `launch.FuzzGuest` | A node gets one reply for each quote, and nothing else |
| `controller.FuzzParseFleet` | A state that can be read can be run |
| `FuzzParseConfig` and `FuzzReceipt`, in the root package | Errors are typed, and no changed receipt proves another seat or bundle |

72 targets then ran on one core each, some beside other tests, for 99 million inputs in all: 58 for two minutes, and 14 for three or four. The longer runs went to the new targets
and to those of `http1`, `link`, `hop` and `relay/front`. About the last quarter of the 165 minutes was on `8fd2597`, and the rest on `ab1a019` with the new targets.
The seven targets for arithmetic and key derivation were left out. Those that use sockets try only some hundreds of inputs a second.

No run found a fault in a parser. Two things did change:

- Writing the controller's target showed that its state's references to releases were not checked. All three replicas read the same state, so a bad one
  would have stopped each in turn with a panic. It is now refused with an error.
- `merkle.FuzzParseTree` failed on a tree of 2²⁴ entries whose one stored hash is zero. The test was wrong to take a zero root for a missing one.
  For a tree that stores one hash, it now requires the root to be that hash.
