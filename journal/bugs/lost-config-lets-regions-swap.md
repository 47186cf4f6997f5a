# Without a log replica's config, provisioning let another region come first

**Found by** a model, reading the journal.

**How it showed.** `provision all` rewrote twelve gateways' and issuers' configs for a topology with its regions swapped.

**Cause.** With no fleet to ask, only a log replica's last config said which region was first.

**Fix.** Failing that, the first trust root says it: by name, or by its relays if the fleet had no regions then.

**Test.** `provision.TestTheFolderAloneKeepsTheFirstRegionFirst`.
