# An issuer's cost, whatever their number

## The problem

Each request for tokens made two rounds of HTTP/2 calls to every other issuer of its region: one to learn what the account has had and whether the request is a repeat, and one to leave its receipt.
So a fleet that added issuers made each answer dearer. With nine in place of three, the issuers took half as much again.

## Options

Only the last was built at first.

| Option | Why not |
|---|---|
| Batch the calls to each peer | At peak one of nine issuers gets a few hundred requests a second, so a batch needs tens of milliseconds to fill. The work still grows with the peers |
| Cheaper calls, on the ledger's kind of link | By estimate nine issuers would cost 7 to 13% more than three, and thirty much more. It needs a second listener |
| Two keepers add up what they are told | A call that times out may or may not have been counted. Sending it again, or mixing sums with maxima, can count too much, and then an account gets a false 429 |
| Keepers list the issuers that have served the account, and those are asked | Exact, and flat in a drill, whose accounts are fresh. A real account refills several times a day, so it would grow all the same |
| Forward each request to the account's own issuer | A hop more, and a silent issuer would stall a ninth of all accounts |
| Leave every receipt in the ledger | Two more claims for each request, or about a quarter more of the ledger's memory |
| **Two keepers hold each issuer's own count, and merge by the larger** | Chosen. No count is ever too high, and a message may come twice or late |

Three details came from asking what a single fault would now cost.

- **An issuer that is cut off from all others** could get the repeat of a request whose receipt only the keepers have. It would charge again. So a request also goes to each peer that has been silent for a second. Its silence then has the receipt left in the ledger, as before.
  That needs no pings. Under load every peer is some account's keeper several times a second, and with no load the extra calls are too few to matter.
- **A stored book that another issuer takes over** would be counted under two names. The file now names its issuer.
- **An issuer of `3c689641`** keeps no counts. It never counts as in touch, so it is always asked.

One wrong turn: at first a stock client's request also waited for the keepers before its reply. The simulation then saw a 429 overtake the reply with the last tokens, in all six schedules. Such a request leaves no receipt, so nothing waits for it now.

## What a second reading found

Each has a test that failed before its fix.

| Fault | Effect | Fix |
|---|---|---|
| The loss of the signer's zone, when both keepers were there too | A repeat was charged again | The second keeper is the first issuer in another zone |
| An issuer can be called, but can call nobody | It counted as in touch, so nobody asked it, and a repeat was charged again | Once a call fails with no peer heard for a second, its replies have it asked about every request for a minute |
| An issuer crashes, and counts from zero | Keepers merge by the larger count, so what it signed next went uncounted, and `left` was too high | It goes on from the keepers' count, unless a stored book may yet add the same tokens |

Seven real issuers of `3c689641` were then upgraded one at a time, and one went back in between. 39 accounts asked them at random, and seven requests in eight were repeated.
Each account got exactly its quota of 40. No `left` was too low, so no repeat was charged, and 27 of 492 were too high. The `credit` file keeps its version, and `3c689641` opens one with counts.

## What it gains

`experiments/cpu/cuts.py peak:2400:80:15`, on a quiet 32-core EPYC guest that signs at the AVX2 kernel's speed, with `Issuers: 9` put into the drill's topology for the second column. The commits ran in turn. Figures are the issuers' µs an answer.

| | Three issuers | Nine | Growth |
|---|---|---|---|
| `3c689641` | 556, 545, 538 | 839, 783, 841 | 238 to 303 |
| With keepers | 610, 622, 659 | 666, 691, 720 | 56 to 69 |

A request makes four calls whatever the number of issuers, which a test counts. An idle issuer takes 0.012 cores, so six more explain 30 µs of what is left. The load is the same in both columns, so each of nine also sleeps and wakes more for a request.

**Three issuers cost 75 µs more than before, because a stock client's request now makes four calls where it made two.** It leaves no receipt, but the keepers must still hear its count.
The drill's refills are such requests. A phone's own made four in both. We had suspected the drill of buying more tokens, but both commits issue 1.12 for an answer.

So the calls now go over [sessions](../internal/server/session/doc.go), which need one write each way and no second listener. These are one run each of the same cut, in turn on one guest, under `perf`:

| µs an answer | Issuer | Relay and gateway, for the drift | The issuer over those |
|---|---|---|---|
| `3c689641` | 596 | 1,864 | 0.320 |
| Keepers over HTTP/2 | 693 | 1,879 | 0.369 |
| **Keepers over sessions** | 641 | 1,940 | 0.330 |

Those calls still took about 90 µs, and their wake-ups up to 30 more: each went through HTTP's forms and five goroutines. So a call is now a bare *query*, which the goroutines that read the session handle.
In two fleets side by side at 150 questions a second, the issuers took 894 µs an answer before and 855 after, while relays and nodes drifted down by 2%. In profiles of two other runs the calls went from about 115 µs to 75, of which JSON is a quarter.

With queries and [cheaper signatures](signing-lanes.md#an-eighth-fewer-instructions), `de0c7830` took 548, 503 and 534 µs with three issuers, on the cut of 25 s. One run with nine took 552, and its other roles matched those of the run with 503.
**So nine still cost about 50 µs, or a tenth, more.** We put about 30 of that down to six more issuers' idle work. By a profile, a third of such work is the log's three replicas each having an issuer read all its key files once a second, and a seventh is probing the ledger.

A stock client's count could ride on the next call to the same keeper, and save half of what is left. We left that out. It would speed up the drill's refills and no phone's, and a crash would lose more counts.

## What it costs

- An issuer stores the counts of the accounts that it keeps: 12 bytes and a map's overhead for each issuer that has served one today.
- A reply that is lost costs its tokens if the signer and both keepers go out of the next issuer's reach before the repeat. So it does if either issuer was cut off under a second before, and still counts as in touch.
  Before, every issuer had the receipt or asked the ledger. With three issuers nothing has changed.
- A session carries no pings. An issuer learns that an idle one is dead only at its next call, whose receipt then goes to the ledger.
- One crash no longer loses any count, where it lost the crashed issuer's. Losing both keepers between two requests loses the others'.
