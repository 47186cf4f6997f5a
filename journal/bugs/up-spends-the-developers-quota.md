# `up` spent the quota of the account in `device.json`

**Found by** a rerun of the script `status-counts-wrong-region`, which failed together with its control.

**How it showed.** After 20 answers, `Status` counted more than 20 questions as used.

**Cause.** `blindlot up` asks a question in each region before it says `ready`. It did so as the account in `device.json`, and each try bought a batch of 8 tokens.

**Fix.** Those questions use a new random account. A folder that names an identity provider, or lacks the accounts' key, cannot make one, and still uses the token in `device.json`.

**Test.** `e2e.TestTwoDevicesShareAnAccountsWholeQuota` now asks as the account in `device.json`, and must get its whole quota.
