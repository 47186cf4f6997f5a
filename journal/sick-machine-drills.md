# Machines that run and cannot work

## The problem

The drill killed, paused and cut off whole machines. A review stopped the fleet with faults that are none of those: a disk that hangs, a leader that
has lost only its witnesses, a crash loop, a release that fails late. It also found that the drill passed a node that wrote questions to a temporary file, and one that never freed a slot.

## A disk that hangs

| Option | Verdict |
|---|---|
| A pass-through FUSE file system | The review used one. Every write of the whole run then goes through another process, so the ledger's timing is no longer its own. It also needs a library and `/dev/fuse` |
| Freezing the machine's ext4 volume | Chosen. The rig already has the volumes, and they cost nothing until the fault |

A write to a frozen volume ignores even SIGKILL, so a drill that died in the fault would leave processes and a mount behind for good. A shell in a session of its own
therefore holds the freeze, and thaws when its input closes.

## A node that writes a file

| Option | Verdict |
|---|---|
| Search `/tmp` too | It misses any other path, and a file that is removed at once. Two drills on one machine would accuse each other |
| Confine the node | The write fails, and the drill passes a build that would leak wherever it is not confined |
| The kernel's counts of bytes written | `wchar` includes sockets, and `write_bytes` leaves out tmpfs |
| A seccomp filter that kills the node when it opens a file for writing | Chosen. It is set once the engine has opened its notes. Files that were opened earlier are searched through `/proc`, deleted ones too |

A slot that is never freed left no note, and no note meant "on time". The engine now notes a release as overdue, and corrects that when it comes.

## What the runs showed

`sick-machines.json` at `small`, on a machine whose load average was 150 to 400 from other work, so no wait here means anything.

| | Seen |
|---|---|
| A release that dies at its first question; one that hangs its machine | Each halted after 3 seats of 30, about 45 s and 35 s after the order. 28 s of that is the drain |
| Publishing while the leader's disk hangs; while it is cut off from the witnesses | Acknowledged after 3.9 to 7.9 s; 6.3 to 8.5 s |
| A leader cut off from every platform | It evicted nobody, and resigned after 17 s |
| Questions | 24,404 answered and none failed, in the one run of three in which the generator was under 200 ms late. The other two were 0.9 and 2.3 s late, their relays shed load, and 4 and 179 failed |

With `--platform-per-seat` and 300 seats, a seat took 10.3 MiB for its platform, 10.2 MiB for its node, and 33 MiB for the platform's private copy of the drill's binary.
`fleet-rollout.json` passed that way at `small`, with 20,145 answers and no error. At 300 seats the rollout ended in time, but the machine ran out of CPU and the generator shed questions.

## Wrong guesses

- The first draft gave the good rollout 130 s, and it took 197. With no fault at all it takes 172: the budget drains eight seats of 30 at a time, for 28 s each. The workload then gave it 210. It has its 130 s again, which the present planner meets.
- A hung machine hung again after its reboot. A platform starts from its stored orders, so it launched the bad release for a moment, and the rig's timer did not notice that the seat had left it.
  A release that hangs a machine before its platform's first heartbeat could still do so at every boot.
