# Fuzz tests timed out, and a test of a slow shard lost spends

**Found by** our own test runs.

**How it showed.** Three of 113 fuzz tests ended with "context deadline exceeded", and saved no input. Their names were not kept. `TestASlowDiskIsNotOverload` once lost 92 spends beside other work.

**Cause.** The first is a race in Go 1.26's fuzzing as its time runs out (go.dev/issue/75804). A fuzz test that does nothing failed so in 7 of 400 runs. An input that hangs for 10 s is reported in another way, and saved. The second test timed a mock's ballots on real cores.

**Fix.** None for the first, which is Go's. We made `make fuzz` count 100,000 inputs in place of a minute, and took that back: it gave the fast parsers far fewer inputs. The two tests of a slow shard run on a simulated clock, with the same limits.

**Tests.** Those two passed 40 of 40 runs under the race detector, on a machine with three times as much work as cores.
