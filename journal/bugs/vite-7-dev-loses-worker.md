# The npm package did not start under Vite 7's development server

**Found by** an independent test, by a model. Script: `vite-7-dev-loses-worker`.

**How it showed.** `connect` rejected with `unavailable`.

**Cause.** That server copies the package to `node_modules/.vite/deps`, without the worker.

**First fix.** A copy in that folder took the worker from the package's own, in the same `node_modules`. That missed a package that a workspace hoists further up.

**Fix.** The copy asks Vite's resolver for the worker by the package's name, at `/@id/`, and the package exports that file. The query `worker_file` keeps Vite from copying the worker too, which would part it from its WebAssembly.
With real Vite 7 and Chromium, a page in a workspace that hoists the package connected, also under a `base` of `/sub/`.

**Test.** `interop.TestNPMUnderNode`: "a copy in … asks Vite's resolver for the worker". Only the script runs Vite itself.
