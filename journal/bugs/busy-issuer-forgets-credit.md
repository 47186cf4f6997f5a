# A busy issuer forgot an account's credit

**Found by** an independent test of the ledger and the issuers, by a model. Script: `busy-issuer-forgets-credit`.

**How it showed.** After 263,000 other accounts, one got 1 token of 16.

**Cause.** Credit went with the tally that was evicted.

**Fix.** It moves to a compact table for the rest of the day.

**Test.** `issuer.TestABusyIssuerKeepsAnAccountsCredit`.

**Cost.** Up to 30 bytes of memory for each account with credit, by arithmetic.
