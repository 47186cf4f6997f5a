# One drill on many machines

## Problem

A full run asks 15 to 25 million questions, from more machines than one, with 20,000 open files a process. Its histories come to
gigabytes, and little can be copied back. There is no remote shell: each machine gets one command line. Clocks differ by tens of
milliseconds, and the target for a chunk is 10. A token accepted by two different machines must still be caught.

## Options

| | Why not, or why |
|---|---|
| Copy all histories to one place, and check there | Gigabytes |
| Shuffle token digests by hash to a checker on each machine | Catches double accepts, but every other check also joins a phone's record with a node's, and would need a second shuffle |
| A Bloom filter of opened tokens from each machine | Inexact, and at 25 million tokens as large as what can be copied |
| **Partition by who asked** | Chosen. A token is fetched, spent, raced and replayed by one process of phones, whose number is in every question. That process reads the nodes' notes on its own questions from each host, and then holds everything about its tokens |

Only the last was built. At first each host filtered its notes again for every reader. With 200 readers that is a hundred million records a host,
while every machine waits, so a host now reads each note once and keeps it under its reader.

**The start.** A time on the command line must be guessed before the slowest machine is up, and trusts the clocks. Instead the first host waits
until all are ready and publishes a start time, which the others convert by their measured offset.

**Clocks.** The offset is taken from the quickest of eight HTTP round trips, so it is wrong by at most half of that trip. It is taken again about every 20 s,
since a drift of 10 ppm is 4 ms in one run.

**Summaries.** Each slice of each pass row keeps an HDR histogram, which adds up exactly. Plots keep a coarser one, in steps of 10%, for each second.
Percentiles are never averaged. A host adds up its own processes' summaries before anything is copied.

**One code path.** A run on one machine is the same thing with one host, down to the HTTP, so every small run rehearses the large one.

**A fault's target.** At first every host made the same seeded draw, and `busiest` was one too. `leader` had each host ask the log, so a host that asked
a moment late could have killed the next leader as well, and its draws would have differed from then on. Now each host shows how busy its candidates are, and the first picks.

**Frozen keys.** On one machine the rig drops a server's packets to the log. On a real host that would need root, and would cut off the host's other servers.
So the server's config names a local forwarder, which stalls. Every server of that duty uses one for the whole run. Only the following of the log passes through it.

**Unequal hosts.** Equal shares sank the twelve slowest of 90 hosts. Each could measure itself at the start, but then the seed would no longer fix the arrivals.
So the speeds are given to `plan`. Only rates are weighted, and every share keeps as many devices.

**A process that dies.** Its host used to end without a summary, and all others waited five minutes to be told that it was done. Now the host judges what the process
had written, and the others ask the host, so that its end is an answer too. Notes on questions that were open at the death match no record. They are counted, and not judged.

## Left out

Partitions and power loss are for whoever owns the machines to cause.
