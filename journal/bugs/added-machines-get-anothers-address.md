# New machines got the last one's `admin_host`

**Found by** an independent test of the operator's tools, by a model. Script: `added-machines-get-anothers-address`.

**How it showed.** In a fleet with an `admin_host` for each machine, every added platform exited with `bind: cannot assign requested address`.

**Cause.** `topology add` copied any address that was not the host's own name.

**Fix.** It copies only loopback and wildcard addresses. For any other it refuses, unless the host's line gives `admin_host=` or `listen_host=`.

**Test.** `topology.TestANewMachineGetsNoAddressOfAnothers`.
