# An issuer took a renewed certificate that lacked its chain

**Found by** reading the known issues, by a model. Script: `leaf-only-certificate-stays-ready`, which passes if the relays alone show the fault.

**How it showed.** After a renewal that installed only the leaf, relays kept their old certificate. Issuers took the new one, said ready, and no phone got tokens.

**Cause.** Only the relay checked a renewal.

**Fix.** Issuers use the same code, and raise the same alert.

**What is left.** A relay or an issuer that starts with half a chain cannot tell it from a private authority's, and says ready.

**Test.** `serve.TestARenewalThatPhonesWouldRefuseIsHeldBack` covers the check. Only the script shows that issuers use it.
