# The npm package ignored an added authority

**Found by** an independent test, by a model, with no script.

**How it showed.** With no `tls_roots`, and an authority in `NODE_EXTRA_CA_CERTS`, every question was `offline`.

**Cause.** Go was given only the authorities that are built into Node.js.

**Fix.** It gets that file too.

**Test.** `interop.TestNPMUnderNode`: "a long NO_PROXY and an added authority are followed".
