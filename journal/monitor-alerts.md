# What the monitor takes for a rollout, and when it stops saying that all is well

## The problem

The log records no rollouts, only seats' states, and the monitor excused whatever looked like one. Twelve manifests with 1,241 of 2,000 seats live, 50 live seats
lent to another release, 200 evictions each behind one draining manifest, and 5 of 16 nodes frozen just after a rollout all raised no alert.
Its page stayed green for five minutes after every witness had died. And 500 single bit flips in its state gave 81 false alerts and 10 panics.

## Decisions

| Question | Tried or considered | Chosen |
|---|---|---|
| When does a rollout excuse a dip? | If any seat moved during it. One seat moved for show then buys a dip to the floor | Only if moved seats are enough to end it |
| What is an eviction? | A drain shorter than some time. Entries carry no time, and a monitor that comes late cannot tell | Any seat that goes out and returns on the same release, drained or not |
| Should the manifest name a rollout? | It would be the operator's own word, and the operator is the adversary here | No. The page says that seats are draining, and names the release once one returns |
| When is the page no longer green? | Paging at 45 s. A log's election or a slow witness would wake somebody for what costs phones nothing | The page and a notice change at 45 s. The alert stays at half the greatest age |
| A damaged state | Validate each field. Most flips give another valid value | A checksum, and then read the log again. The last checkpoint and the evidence prove themselves, so they are kept in files of their own |
| Keeping the page current | Reloading, which took away focus and selection | A small script that replaces only the parts that changed, and leaves a part that is in use, except the verdict |

## A wrong guess

The first version measured a dip against the most live seats of each recent day, dated by when a manifest was read. On a monitor's first run the oldest manifests have no date,
so a quiet fleet had no peak, and its first dip became the peak. The manifest that a dip replaces now counts for the same day.
