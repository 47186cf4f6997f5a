# A stolen issuer could fix a bar for good

**Found by** an independent test of the operator's tools, by a model. Script: `stolen-issuer-blocks-bars-for-good`.

**How it showed.** One issuer spread the version 2⁶⁴−1 for two accounts. After its removal neither could be barred or unbarred.

**Cause.** Issuers took any version, and the command's next one wrapped to 0.

**Fix.** Issuers skip a version that is over 2⁴⁸ ms ahead of their clock, from their own disk too. That bound rises, so the operator can always beat the highest. A fixed bound would only move the problem, and a tight one would let one wrong clock hide real bars.

**Test.** `bars.TestTheOperatorCanBeatAnyVersionThatAnIssuerSpreads`.
