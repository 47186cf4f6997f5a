# A replaced ledger replica never exited

**Found by** an independent test of the ledger, by a model. Script: `replaced-replica-stays`.

**How it showed.** The old machine came back, ran for good, and dialled both peers 40 times a second. It was refused, so no token was at risk.

**Cause.** A replica learned of its replacement only from a peer's reply, and the peers refuse its certificate before they reply.

**Fix.** A replica exits once both peers have ended a handshake with the alert `bad_certificate`. That alert is encrypted, and comes after the peer has proved who it is. One peer is not enough, so that one wrong file cannot stop a sound replica.

**Test.** `mtls.TestARemovedMachineCanTell`.

**Costs, and what is left.** While one of its peers is down, a replaced replica keeps dialling.
