# Testing the phone against servers that see each draw

## The problem

Five bugs let servers win a draw or choose a prepared one, and two sent a question to a revoked release. Each had one cause: a new sort of call had passed a rule by. The victim tests had missed them all, since they play only questions and chats.

## Options

| Option | Verdict |
|---|---|
| Add each sort of call to the victim tests, which count a bad seat's share | Dropped by reasoning. A share needs thousands of draws to show a bias, for each sort of call and each trick |
| Extend `phone/simulation` | Dropped. Its servers are stand-ins with no prepared draws, parts or relays' signs of life, and most of the tricks lie there |
| **Play one story several times, the same until the servers have seen the draw** | Built, in `phone/scenario`, on the real relay, gateway and node. If the draw is used in one play and dropped in another, the servers had a say. It needs no statistics |

Two more tests share its 21 sorts of call, 11 tricks and 12 refusals. One repeats a call from two processes, and allows one free draw. The other takes each body 32 KiB at a time, opens it with the gateway's key, and fails on a byte for a release whose revocation that process has accepted.

## What it found

With three seeds for each sort of call, before the phone's rules were put in one place, 35 of 189 stories failed: 16 by a free draw, 7 by a prepared draw's fate, and 12 by a revoked release. Afterwards none did. `server/scenario/broken` undoes three fixes, and each must be found again.

## Wrong guesses

- The third test first took any part that began before the process knew of the revocation for one whose key the old release held. That failed 2 stories of 525 on the mended phone. Their traces showed a fresh part under a fresh key, begun just after the phone had thrown the old one away. A part now counts if it began before the revocation, or before a seal to that release.
- A Watcher hears of a view just before it is stored, so bytes of that same instant do not count.

## What it cannot see

A change of shift, which has a test of its own, and a history that first leaves after the revocation. With the race detector the three tests take four minutes of CPU.

In the first full run, on a machine with a load of over 300, `TestADateBeforeTheRelaysCertificateIsAWrongClock` did not see its gateway dial within a minute. It runs on the real clock, and shared its process with hundreds of stories that compute. That is a guess at the cause, with no trace. The package's six tests on the real clock now run before the parallel ones, with the same limits.
