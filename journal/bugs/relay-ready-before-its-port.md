# A relay said `ready` before its port was open

**Found by** a model, while it tested another fix.

**Cause.** Readiness asked only for a link to a gateway. The port opens later, once the relay has asked its peers for the keys of tickets.

**Fix.** An open port is a condition of readiness.

**Test.** `front.TestARelayIsReadyOnlyOnceItsPortIsOpen`.
