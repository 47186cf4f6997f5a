# A log replica that had never joined reused a lost term

**How we knew.** One of 20,000 fresh schedules of the log's simulation forked: `-seed 27011311`, with five replicas and most disks lost.

**Cause.** Three of five disks were lost together. Of the two survivors one was cut off, and the other had been provisioned but had never joined, so its term was 1. The empty replicas skipped 16,384 terms from there.
The survivor then raised its own term to the first of its era, which is far higher, and is the very term that the lost disks had used. It led in that term again, so the cut-off replica took its own entries for the new ones.
It needs a replica that has never joined, so only a very young fleet is at risk. No phone would have accepted both histories.

**Fix.** A replica that has logged nothing skips the terms too, if a peer reports an empty disk. Having empty replicas start from the first era was the other option. We left it, since an empty replica would then claim an era beside the disk of an older release.
`TestAReplicaThatNeverJoinedReusesNoLostTerm` plays the schedule.
