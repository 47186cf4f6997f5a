# Replacing issuers by the manual left phones with none

**Found by** an independent test of the operator's tools, by a model. Script: `replaced-issuers-strand-phones`.

**How it showed.** Each of three issuers was replaced onto another host. Every server was ready, and no phone got tokens.

**Cause.** Phones know issuers and relays from the trust root alone. The procedure lacked the step that keeps the address or publishes the new one.

**Fix.** `topology replace` refuses to change the address of a relay or an issuer, writes nothing, and gives the two ways that keep phones: lead the old address to the new host, or add a machine and publish it.
An unlisted one counts too, since older apps know it.

**First attempt.** The command only warned, on the argument that the dead machine's address is lost anyway. But it then looked as if the machine were back, and three such replacements still left phones with no issuer.

**Test.** `e2e.TestReplacingAPublicMachineNeverTakesItsAddressFromPhones`.
