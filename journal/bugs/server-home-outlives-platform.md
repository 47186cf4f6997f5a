# A model server's files outlived its killed platform

**Found by** an independent test of the node and its connectors, by a model. Scripts: `server-home-outlives-platform`, `server-home-outlives-platform-adapted`.

**How it showed.** A request that the server had spooled to `$TMPDIR` stayed in `/dev/shm`.

**Cause.** The server's home was the host's folder for its socket, which only the platform removes.

**Fix.** `HOME`, `TMPDIR` and the working folder are a tmpfs inside the sandbox, which the kernel frees with it.

**Test.** `e2e.TestAModelServerIsConfinedAndDiesWhole`.
