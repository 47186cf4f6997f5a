# Without the log, relays return to a gateway that lacks a shard

**Found by** an independent test of the fixes to relays, by a model. **No fix has been tried.** `e2e/known/testdata/shardless-gateway-returns-without-the-log` shows it.

**How it showed.** 534 questions lost 87 tokens. Either fault alone lost none.

**Cause.** A missing shard is reported as being behind, which every gateway is while the log is down.

**What to try.** Give it a flag of its own.
