# Where the time goes

## The questions

These were written down before any machine was borrowed. One 32-core machine carries a twelfth of the load, with all hops on loopback, so it cannot answer them.

1. At 60,000 questions a second on 2,000 nodes, which stage of a question holds the typical wait, and which the slowest 1%? What are the hosts of each role doing meanwhile?
2. The ledger no longer syncs, and a break now replaces the token key. When every shard breaks at that load, is any token accepted twice, and how long until answers flow again?

We take the layout of [the first sitting](full-scale.md#the-first-sitting), which is the smallest that has carried this load, after a rehearsal at a twentieth of it.
