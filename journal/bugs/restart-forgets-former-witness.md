# A restart in the middle of replacing a witness stalled the log

**Found by** a model, as what [an earlier fix](witness-swap-stalls-log.md) had left.

**How it showed.** The old witness had left the configs and not yet the trust root, and two others were down. After a restart the log asked five witnesses where readers needed six, and could not log the root that would end that.

**Cause.** Log replicas and witnesses remembered a removed witness only in memory.

**Fix.** A replica stores its witnesses with their TLS authorities, and drops a removed one once it has led under a root without it. A witness stores its peers' keys, and takes a removed one's deposits for a week.

**Tests.** `log.TestARemovedWitnessOutlastsRestartsUntilReadersDropIt`, `witness.TestARemovedPeerMayDepositForAWeekAcrossRestarts`.

**Costs, and what is left.** Two small files. Each replica asks a removed witness once more, when it next leads. A restart no longer locks a removed peer out, and a week does, even if the root still names it.
