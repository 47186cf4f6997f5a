# An issuer took a renewed certificate that lacked its chain

**Found by** reading the known issues, by a model. Script: `leaf-only-certificate-stays-ready`, which passes if the relays alone show the fault.

**How it showed.** After a renewal that installed only the leaf, relays kept their old certificate. Issuers took the new one, said ready, and no phone got tokens.

**Cause.** Only the relay checked a renewal.

**Fix.** Issuers use the same code, and raise the same alert.

**At the start.** A relay or an issuer that started with half a chain still said ready. It is now unready unless its chain ends in a root, or leads to an authority of the trust root, the machine or the fleet.
The cost is that a private authority which only phones know must have its root in the chain.

**Test.** `serve.TestARenewalThatPhonesWouldRefuseIsHeldBack` and `e2e.TestAServerThatStartsWithHalfAChainIsNotReady`.
