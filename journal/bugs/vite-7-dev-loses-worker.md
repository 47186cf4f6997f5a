# The npm package did not start under Vite 7's development server

**Found by** an independent test, by a model. Script: `vite-7-dev-loses-worker`.

**How it showed.** `connect` rejected with `unavailable`.

**Cause.** That server copies the package to `node_modules/.vite/deps`, without the worker.

**Fix.** A copy in that folder takes the worker from the package's own, in the same `node_modules`. A workspace that hoists the package further up still needs `optimizeDeps.exclude`.

**Test.** `interop.TestNPMUnderNode`: "a copy in Vite's folder finds the worker". Only the script runs Vite itself.
