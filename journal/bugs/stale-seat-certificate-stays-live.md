# A seat that missed the hardware authority's rotation stays live

**Found by** an independent test of the operator's tools, by a model. Script: `stale-seat-certificate-stays-live`.

**How it showed.** One platform of six was off during the rotation. It came back ready and its seat went live, but every phone refused it. 6 of 835 questions failed as `untrusted-node`.

**Cause.** A platform checked its chip's report as a phone would, but not who had issued its seat's certificate.

**Fix.** It signs no quote unless a hardware authority of the trust root in force issued the certificate. The node ends, the seat goes out, and `status` says to copy the folder and restart.
A running platform finds out too, since each new trust root calls for a new quote.

**Test.** `TestAPlatformDoesNotQuoteUnderARetiredAuthority`.
