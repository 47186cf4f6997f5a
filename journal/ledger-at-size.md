# A ledger replica of 500 million spends

## The problem

Every earlier run had an empty ledger. With 460 million spends a replica took 78 s to restart and 188 s to refill, against targets of 15 and 60.
Closing an epoch freed its tables under the replica's lock, which failed 54,279 spends over 1.8 s. And all 4,096 tables grew at the same moment:
their sizes were staggered at birth, but rounding to pages made them equal again.

## The limit

The journal is 4 GB, and the set 6 GB. Reading and checking the first twice takes about 3 s of eight cores, and clearing the second 1 s.
Adding digests in the journal's order misses the cache and the address translation cache on each one. That measured 50 to 75 ns in a virtual machine, even with
64 fetches in flight, so 30 s of CPU. It is the misses that must go, and not only be spread over cores.

## Each change by itself

`go run ./ledger recover -tokens 500000000` in `experiments/`, at 20,000 spends a second. Three replicas and the spenders shared one virtual machine of 8 cores and one disk.
Where there are two figures they are from two such machines, of which the second was the noisier. No spend failed in any run.

| Change, on top of the last | Restart, s | Refill, s |
|---|---|---|
| The first release, at 100 million | 20.1 | 52.8 |
| Read segments on 8 cores, add each batch on all cores, huge pages: at 100 million | 4.4 | 22.1 |
| The same at 500 million | 27.7 | 122.9 |
| Load by stacking each table's digests in its own memory, and then hashing one table at a time, in cache; no allocation for each commit | 7.7; 6.6 | 113.6; 144.6 |
| Collect garbage only at 400 MB | 6.3 (first machine) | 64.8 |
| And take a whole reply of 2 MiB in one step | 8.6 (second machine) | 58.1 |
| As shipped: both, with 256 MB of garbage allowed only during a bulk copy | 6.2; 10.5 | 59.9; 95.1 |

`BenchmarkOpen` gave 42.8 ns a digest before the stacking and 15.9 after, on 8 cores.

## Wrong guesses

- That cores would be enough for the restart. They gave 27.7 s, at 89 s of CPU.
- That the refill waited for the disk or the network. Stack samples had it in the set, on 1.7 cores of 8. The sets are off the heap, so the heap is tiny, and every few replies started a collection that stopped the workers.

A refill still pays the misses, twice, since it must know which digests are new before it writes them. Stacking them too would need the journal written after the copy, and so a new rule for the positions copied. It was not built.

## Pauses

Each table now has its own ladder of sizes, which rounding cannot merge, so one table grows at a time. A closed epoch's set is handed to a goroutine that frees a table each millisecond, outside the lock.
Tests check both as properties. `BenchmarkLongestPause` grows the set alone to 500 million: its longest step was 7.8, 11.6 and 16.1 ms in three runs, and 4.8 to 8.2 ms while it was freed. A whole replica's pause was not timed.

## Raw system calls, and one processor

`go run ./ledger speed -rate 60000`, three alternating rounds, replicas' CPU in µs a spend:

| | Rounds |
|---|---|
| One processor, and raw calls for the write, the sync and the pause (`ledger/inline`) | 20.8, 19.7, 18.8 |
| One processor, ordinary calls | 20.2, 37.3, 26.9 |
| All processors, ordinary calls | 49.7, 30.1, 51.3 |

Together they save over half of the role's CPU, and the raw calls a quarter at the median, so both stay. The waits were the disk's, from 1 to 14 ms at the median in every variant, and decide nothing.
