# A request could meet no manifest

**Found by** a model's reading of the code. It has never been seen to happen.

**Cause.** A client that has only recalled a stored view has verified no manifest. If another process stores a view that this one cannot use, and another
call loads it between the machine's plan and the request, the request took its gateway key from a nil manifest. Settling a doubtful view had the same race.

**Fix.** The request fails as one under an old view does, so a view is fetched. Settling does nothing.

**Tests.** `client.TestAnActionThatFindsNoManifestAsksForAView` performs those actions on a client with no manifest.
