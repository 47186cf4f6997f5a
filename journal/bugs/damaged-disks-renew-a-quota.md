# Two damaged ledger disks renew an account's quota

**Found by** the project's own design, which admits it. **It is not fixed.**

**How it shows.** With one replica down, the other two count a slot of an account's quota, and both lose their disks. The shard voids its token epochs, and gives that slot again.
The account can have one more day's quota at most, and only the part that the third replica had not copied.

**Cause.** A voiding leaves quota epochs open.

**No fix keeps both promises.** After the loss, no replica knows which slots were given, so the shard must refuse them all or may give one twice. A day has one quota epoch, which no command can end.
So refusing would cut every account's quota by that shard's share until midnight UTC, and stop all issuance in a fleet of one shard, just when each phone needs tokens under the new key.
That breaks the promise that `key rotate token` ends the outage. A new quota epoch would be a renewed quota for everybody.

**Test.** `ledger.TestKnownIssueTwoDamagedDisksRenewAQuota` is expected to fail.
