# A person's API key became the proxy's account

**Found by** an independent test of the clients, by a model. Script: `persons-jwt-signs-proxy-out` and `spaced-jwt-is-never-renewed`.

**How it showed.** Two people of a shared proxy used their own JWTs as API keys. The proxy sent the last to the issuers, and 35 of the next 40 questions got `unauthorized`. A real renewal whose header began with `{ ` was ignored.

**Cause.** Any key that began with `eyJ` was taken for a renewal.

**Fix.** A key counts only if it has the issuer and subject of the JWT in `device.json`, or that file has none. Its header may begin with any opening brace.

**Test.** `proxy.TestOnlyAKeyForTheDevicesAccountBecomesItsJWT`.

**Cost.** An app that changed accounts by its API key alone must now leave `account_token` out of the file.
