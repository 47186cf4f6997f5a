# A `refuse` rule that pointed through a list never matched

**Found by** an independent test of the ledger and the issuers, by a model. Script: `refused-claim-behind-an-array`.

**How it showed.** `"/identities/0/providerName"` never matched, so guests got tokens.

**Cause.** A pointer stepped only into objects.

**Fix.** It steps into lists too.

**Test.** `account.TestAPointerStepsIntoLists`.
