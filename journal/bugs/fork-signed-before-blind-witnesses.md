# With no witness that shows its branch, two lost disks can make the log sign a fork

**Found by** the work on [stale-tail-defeats-reclaim](stale-tail-defeats-reclaim.md). **Still open.** `log.TestKnownIssueATailIsSignedIfNoWitnessShowsWhatWasLost` shows it.

**How it shows.** Two disks are lost, and the survivor ends in an entry that was never committed. The witnesses, all on other software, have cosigned another in its place. The log signs its own. They refuse it, so no phone takes it.

**Why it cannot be mended.** Take a second history, in which the survivor's last entry was committed and cosigned, and the two disks were lost before the survivor heard of that.
The survivor holds the same bytes, the other two are empty, and each witness names the same size. C2SP lets a witness say more only about a checkpoint that the log has signed, and to sign is the harm.
So a log acts alike in both. If it signs, it signs a fork in the first. If it does not, it stops for good in the second, with every entry in hand and no archive that could have them, and installed phones take no other log.
`log.TestATailThatWitnessesCosignedOutlivesTwoDisks` is the second history. We chose the harm that reaches no phone.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| Refuse a tail only after two disks were found empty | That is the second history too. And disks that go back are not found |
| Commit a mark between the entry and its signature, and refuse a tail without one | The survivor of the second history can miss the mark as well. Each append would take another round, and leaders of earlier releases write none |

**What avoids it.** One witness in the quorum that shows its last checkpoint, as ours do. Three of seven make sure of that.
