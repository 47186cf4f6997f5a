# What waits behind what in a relay

## The problem

After [the last changes](relay-turns.md) a relay took 1,079 µs an answer, the warm p99 was no better than `68e117b`'s, and [at three times its capacity](priorities-in-overload.md) a relay kept about half of its goodput.
The aims were twice that release's questions on a core, a shorter tail, and 90% of the goodput.

Fetching a batch's connections ahead took `BenchmarkColdChunks` from 2.7, 2.7 and 3.3 µs an acknowledgement to 2.2, 2.1 and 2.2, and from 2.6, 2.6 and 3.0 µs a chunk to 2.4, 2.3 and 2.3.
