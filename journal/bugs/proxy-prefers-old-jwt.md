# A restarted proxy preferred an SDK's old JWT

**Found by** an independent test of the release, by a model.

**How it showed.** The JWT was renewed in `device.json`, and the proxy restarted. Questions were then told to sign in again.

**Cause.** The first API key that the proxy saw counted as a change, though the SDK had been sending it all along.

**Fix.** The first key wins only if it was issued later than the file's, or failing `iat` expires later. Later changes count as before.

**Test.** `proxy.TestAProxyThatHasJustStartedUsesTheLaterJWT`.
