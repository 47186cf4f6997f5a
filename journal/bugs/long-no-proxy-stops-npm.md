# A long `NO_PROXY` kept the npm package from starting

**Found by** an independent test, by a model. Script: `long-no-proxy-stops-npm`.

**How it showed.** With two lists of 5,889 bytes, `connect` said "blindlotOpen is not defined".

**Cause.** Go's WebAssembly takes its environment in 8 KiB.

**Fix.** The variables go in the host object, and Go sets them.

**Test.** `interop.TestNPMUnderNode`: "a long NO_PROXY and an added authority are followed".
