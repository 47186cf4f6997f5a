# Retiring a TLS authority right after activating the next failed questions

**Found by** an independent test, by a model.

**How it showed.** With no pause between the two steps, 5 of 382 questions failed, and a sound ledger replica exited as replaced.

**Cause.** Peers drop the old authority within 5 s, and a node takes up to a minute to show its new certificate. `retire` looked only at the folder.

**Fix.** `retire` looks at the certificate of each server and node that it can reach, and waits for them. It refuses after 80 s.

**Tests.** `TestAnAuthorityIsNotRetiredWhileANodeShowsItsCertificate`.
