# Two empty issuers lifted every bar

**Found by** an independent test of suspected faults, by a model. Script: `empty-issuers-lift-a-bar`.

**How it showed.** Two issuers returned on empty disks while the third was stopped. When it came back they got the token key at once, and its list up to 2 s later. A barred account got 64 to 1,600 tokens in each of 8 rounds.

**Cause.** An issuer with no list served an empty one, which its peer took for the truth.

**Fix.** It answers 204. A list starts empty only once every other issuer has said so in one round. Telling a new fleet by its first token key was considered, and dropped: the first manifest that an issuer sees may name that key already.

**Test.** `bars.TestEmptyDisksWaitForTheIssuerThatMayHoldABar`.

**Cost.** A new fleet issues nothing until each of its issuers has started once. If every surviving issuer has lost its disk, the dead ones must be removed from the topology first.
