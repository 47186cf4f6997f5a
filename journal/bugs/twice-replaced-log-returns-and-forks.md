# Replaced log machines that were themselves replacements forked the log

**Found by** an independent test, by a model.

**How it showed.** Each log machine had been replaced once. Later all were replaced again, and the old ones booted. They took the log over 7 times in 80 s, and 7 of 7 witnesses logged a fork.

**Cause.** Two fixes were made side by side. One logged each replica's generation in 16 bits, and clamped what did not fit. The other put a random ID of nine digits behind the generation. So every replacement was logged as 65535.

**Fix.** The log holds all 64 bits. No release wrote the short form.

**Tests.** `TestReplacedMachinesThatReturnTogetherStop`, with generations as provisioning numbers them.
