# A witness leaves a dead branch for a quorum's

## The problem

A witness never cosigned two checkpoints that conflict. So one that was led onto a dead branch stayed there for good, and three of those stop the log.
It took no thief: an old leader's request could arrive after a restore, and two lost log disks could leave entries only with witnesses that were down.
A witness that heard of both branches at its start halted. Each cure was by hand, at another party.

## The options

| Option | Outcome |
|---|---|
| The restore moves every witness past the old checkpoint | Tried earlier, and failed: it cannot reach a witness that is away |
| Ask the peers before each cosignature | Dropped on paper: a round trip for every entry, and peers get a veto |
| The witness collects its peers' latest cosignatures itself | Dropped on paper. It knows no address of a witness on other software, so with two of those it could never count five |
| Follow any checkpoint that a quorum has cosigned | Unsafe. An old one would take a witness back, and it could then cosign a fork of what it had seen |
| Follow one that is no smaller, with no proof | Safe, but anybody could show a witness that is merely behind a published checkpoint, and make it raise an alarm and fetch 16 bundles again |
| **Follow one that is no smaller, once the conflict is proved** | Chosen. The log sends it in an ordinary request, with the cosignatures on the note |

**Why it is safe.** Take two conflicting checkpoints that each have a quorum, the pair whose quorums were complete earliest. An honest witness cosigned both, X and then Y, so in between it followed some B that was no smaller than X.
If X were a prefix of every such B, Y would extend X. So X conflicts with some B, whose quorum was complete before Y's, and that pair is earlier.

## What we got wrong

- A consistency proof from a size that is a power of two leaves out the root at that size, so it cannot prove a fork. The log now puts that root first.
- The first version never reached the witness. The log's throttle holds back any request to a witness that has just refused one. Only the test with the real log showed it.
- A witness's deposits are ordered by size within an incarnation, so at equal sizes its peers would have kept the dead one. It now takes a new incarnation when it follows.

## What was checked

`witness.TestSimulationNoTwoBranchesGetAQuorum` has a hostile log offer many branches and show every cosignature that it has, beside a hostile witness, restarts and empty disks.
500 schedules gave no two conflicting quorums. With three cosignatures taken for a quorum, seed 28 did.

## What is left

A dead branch that is longer than the log looks like an honest continuation, so it binds until the log outgrows it. If it has caught three witnesses by then, the log cannot grow, and the cure is by hand.
A starting witness could set such a head aside when four peers freshly report smaller ones. That was not built.

We did not make `release publish` wait for an archive. The archive is optional, a binary is lost only with two disks, and its commit builds it again.
A topology must now have enough witnesses that keep entries for every quorum to hold one.
