# Replacing issuers by the manual left phones with none

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Each of three issuers was replaced onto another host. Every server was ready, and no phone got tokens.

**Cause.** Phones know issuers and relays from the trust root alone. The procedure lacked the step that keeps the address or publishes the new one.

**Fix.** The manual has that step, and `topology replace` says so whenever a listed machine's address changes.

It does not refuse. The old machine is dead, so phones have lost the address whatever the command does, and the trust root that mends that is drafted from the changed topology.
An operator who ignores the message still strands phones.

**Test.** `e2e.TestReplacingAPublicMachineSaysThatPhonesMustBeTold`.
