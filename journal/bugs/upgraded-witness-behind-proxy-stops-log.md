# Upgraded witnesses behind proxies stopped the log

**Found by** an independent test of the operator's tools, by a model. A regression from [keeping entries at the witnesses](two-log-disks.md). Scripts: `upgraded-witness-behind-proxy-stops-log`, `witness-behind-closing-proxy-stops-log`.

**How it showed.** Three witnesses stood behind nginx, which passed only the paths of `04e153e`. Once they were upgraded their cosignatures were dropped, and phones got `stale-log`. All said `ready`.

**Cause.** A witness asked for entries, its proxy answered 404, and the log took that for the witness's refusal.

**Fix.** A status of 4xx without `Blindlot-Wants` is a proxy's. The witness then counts as one on other software does, is tried again after a minute, and `status` says that it keeps nothing.
That gives a hostile witness nothing, since it could always leave the header out. A witness that itself cannot store entries still does not count.

**Test.** `log.TestAWitnessBehindAProxyThatRefusesEntriesStillCounts`, with 403, 404 and 413.
