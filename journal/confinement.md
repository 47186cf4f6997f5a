# Confining nodes and model servers

A model server ran as the owner of the seat's root key, with the machine's network and disks. Weights left out of `files` could be swapped under one measurement,
and a worker process outlived its node's restart. Figures are from a busy 32-core machine (load 50 to 90).

| Option | Verdict |
|---|---|
| Landlock, applied by the thread that starts the child | No helper and no privilege. But the child shares a domain with that thread and could trace it. Landlock also does not cover `chmod` or extended attributes, nor Unix sockets on most kernels in use, so a server could still write to the journal. Not built |
| A helper of our own that makes namespaces and mounts | No dependency, but it is bubblewrap written again. Not built |
| A cgroup and a user for each launch | Needs root or delegation, which `blindlot up` on a laptop lacks. A PID namespace ends all children as surely |
| **bubblewrap, for both node and server** | Chosen. One mechanism, unprivileged, and what is not mounted does not exist |

The program is the sandbox's first process, so the ID in `processes.json` is its own, and the kernel ends its children with it.
Reading a process's mappings to find unlisted libraries is gone: they can no longer be opened. `/usr/local` is hidden, since what an operator installs there is what must be measured.

| `up` with 300 nodes, until `ready` | Two runs |
|---|---|
| No sandbox | 3.2 s, 3.9 s |
| Every node sees the system's files (about 20 mounts) | 9.2 s, 9.7 s |
| A static node sees none | 4.9 s, 4.9 s |

A sandbox adds 7 ms of CPU to a node's launch, and one sleeping process. It adds no process or copy to a question's path.

**Swap and cores are checked, not set.** `mlockall` does not survive `exec`, so a platform cannot lock a server's memory. It reads `/proc/swaps` and its cgroup's `memory.swap.max` at each quote.
A collector in `core_pattern` gets a dump whatever the limit, so that is refused too.

**The systemd unit had to give way.** bubblewrap needs five kinds of namespace, netlink and an uncovered `/proc`, and refuses to run with an ambient capability, which the unit gives for port 443.
The platform clears that on the thread that starts it. This machine has no systemd as init, so the unit itself has not been run: llama.cpp was served as `nobody`, with the unit's capabilities and `no_new_privs`.
No GPU was to hand either, and another device file stood in for one.

**`unconfined`** in a platform's config turns the sandbox off. It lets the drill's nodes write their notes, and lets its check for nodes that keep questions be shown to work.
Only a development fleet quotes such a node.

**The drill's hooks have left the platform.** It no longer takes a host that may disobey, or runs a copy of a binary that another process offers. `Run` is `Open`, `Orders`, `Launch` and `Serve`,
and the drill puts those together in its own way.
