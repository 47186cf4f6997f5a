# A model runs a fleet by the manual

**The question.** Can someone who has only the README and the operators' pages grow a production fleet, renew it, and name its faults?
A model that wrote none of the code or the manual tried, with the programs of `42fad32b`. It opened the source only to mend what it had found.

**The answer.** Yes, with two holes. Losing every witness did not page within a minute, which is fixed. `status` does not see that phones cannot reach the issuers, which is open.

## The setting

Two production fleets, each from the manual's topology of 43 machines and 11 parties, ran in network namespaces on the same three cores. A script stood in for systemd, and another for rsync.
Forty phones of the Go client asked 8 questions a second of the first fleet and 5 of the second, with a deadline of 20 s, and each answer's hash was checked. That is a steady load, and a light one.
One Prometheus scraped every party of the first fleet with the shipped rules, beside the canary, a monitor and an archive.

| Fleet | Right | Wrong | Failed |
|---|---|---|---|
| First | 26,566 | 0 | 1,301 around the losses of whole roles, and 1 [after a seat was retired](#wrong-guesses) |
| Second | 17,823 | 0 | 344, all `stale-log` after ten minutes without witnesses |

A first start, with every data folder on a disk that other work kept busy, failed 456 of 1,606 questions. Those that we read had spent their 20 s in the stage `device`, and the kernel showed 69% pressure on I/O.
Provisioning 500 seats took the hardware party 165 s there, for 0.7 s of CPU. All later runs were on a tmpfs, so none says anything about disks.

## Growth, renewal and a bar

| Task | What happened |
|---|---|
| 500 more machines | `topology add` and two runs of `provision machines`, with no JSON edited. Four were started, added and approved, and served. No running machine's folder was copied |
| Renewal | One command for the relays and one for the operator, of 0.05 s and 1.1 s. Within ten minutes all 39 of their running machines had a later expiry, with the same public key and process. So had the one node that we read. No file of their folders changed, and all 4,806 questions of those minutes were answered |
| A removed platform | The renewed file has no certificate in its name. It kept the old one, also after a restart, and the log refused it |
| A witness's renewal | One command, and one file copied |
| An offline authority | With no network the command refused, and worked with `--fleet-down`. A desk with no authority's key published, and the gateway that we read took its renewal |
| A bar | The command took 0.02 s, and a new device got `barred` at 0.05 s, with an old JWT or a new one. With one issuer frozen it took 3 s, and 12 of 12 tries were refused after the thaw. A device with tokens went on, as the manual says |
| Two installs of llama.cpp, with separate caches | One digest |

## Losing a whole role

| Killed | `status` exits | First page of the operator's own rules |
|---|---|---|
| Relays | 1 | `RelaysGone` at 34 s, when frozen. When they were killed, the monitor paged at 13 s and ended the run |
| Gateways | 1 | `RoleDown` at 38 s |
| Issuers | 1 | `RoleDown` at 24 s |
| Log | 1, though questions go on | `RoleDown` at 38 s |
| Platforms | 1 | `RoleDown` at 25 s for the gateways, and at 40 s for the platforms |
| Ledger | 1 | `RoleDown` at 23 s, for the issuers |
| Witnesses | 0 while questions go on, and 1 once they stop | **None in 75 s.** After the fix, `WitnessesFailing` at 35 s, and at 37 s when frozen |

Each is one run. All 62 alerts link to a row with a command, and each metric that such a command greps for was there. `journalctl` and `openssl verify` were not run.

**The witnesses.** `RoleDown` cannot count them, since the operator does not scrape them. `WitnessesFailing` waited two minutes, whether two had failed or all seven, although phones refuse everything after ten.

| Option | Against it |
|---|---|
| Wait 15 s for two | It pages for a blip that leaves a quorum |
| Go by the checkpoint's age | `recosign` is a setting, and the age adds to the delay of scrapes |
| **Wait 15 s for three, and two minutes for two** | It assumes five of seven, as the rule already did |

## Five faults, unseen

An injector with 17 kinds drew kind and machine from the system's random source, and wrote them to a file. Each diagnosis was written down before that file was read. The same model wrote the injector, so it knew the kinds.

| Fault | What showed it | Diagnosis |
|---|---|---|
| An issuer cut off from the ledger | `issuer-1 not ready: ledger: out of reach`, beside voting replicas | Right |
| A node's port blocked | `gateways cannot reach it 6`, `SeatsSick` | Right |
| The same, at another seat | The same | Right |
| A platform killed | `silent 1`, `ServerDown`, a refused admin port, and no error in its output | Right |
| A witness frozen | A timeout in `status`, and `ServerDown` | Right |

Most alerts were still pending after the two minutes that we waited, so `status` did the work. No question failed.

Eleven other kinds were then injected openly, for a minute each, to look for faults that nothing shows. No question failed in those either.

| Fault | Shown by |
|---|---|
| A gateway cut off from nodes, a log replica's port blocked, a frozen node, a wrong digest key, a frozen zone, a shard's lost quorum | `status`, with the machine or seat, and a pending alert |
| A relay cut off from gateways | `ServerNotReady` |
| An issuer with the wrong keys of the identity provider | `IssuerFailing` was pending, as it had been since the fault before. `status` said nothing |
| An issuer cut off from the log; a witness's full disk | Nothing. The witness went on cosigning |
| **An issuer's public port blocked** | Nothing |

**The open hole.** With every issuer's public port blocked, a new phone got `unavailable`, while `status` called them all ready and exited 0. It asks them at their private port. Phones that had tokens went on, and the canary first failed after about 80 s, so `CanaryUnanswered` would page after some three minutes.
A fix has `status` fetch the key list at each issuer's public URL. That needs the URL and its roots in `operator-servers.json`, and was not built. The runbook says how to test that port.

## A failing trial

A stand-in model failed every question with one word, which half of the chats had. On one seat of 20, 21 of 700 chats failed. `status` said at once `ALERT: it fails 59.4%, and a0957906e9a3 fails 0.0%`, and `ReleaseFailing` fired within 95 s of the first question.
The public page was green at each of 81 looks, ten seconds apart, and its only word was the trial's notice. On all seats 350 of 700 failed, and `status` said 49.1%.

## A call's own times

All servers of one role were paused for 2 s, under the proxy, three times each.

| Paused | `token`, ms | `gateway`, ms | `model`, ms |
|---|---|---|---|
| Nothing | 0 | 110 to 112 | 0 |
| Issuers | **2,014 to 2,021** | 112 to 114 | 0 |
| Gateways | 0 | **2,154, 3,321 and 3,723** | 0 |
| Model servers | 0 | 262 to 297 | **1,798 to 1,833** |

We did not trace why two of the gateways' pauses cost over 3 s. A failed call gave its release too.

## The other tasks

Each worked as written, under load, with no failed question:

- A signed trial, a rollout, a rollback, and `revoke --then`. The monitor gave a notice for the trial, and `old-release` for the rollback, as its page says.
- Replacing a ledger replica and a log replica on a new host, and restoring the log from its archive with a seat held out.
- Rotating the log's key, the operator's TLS authority and the hardware authority, and replacing a dead witness: nine versions of the trust root.
- Rotating the token key when its promise ended, and the digest key as far as the refusal to retire the old one early.
- Adding a gateway, an issuer, a relay, a shard and a pool, moving a seat between pools, and signing a schedule.

Two regions answered a question under `up`. **Not tried:** systemd, Kubernetes, Grafana, a browser, bought relays, confidential hardware, GPUs, a real model in a fleet, other witness software, a halted rollout, a change of shift,
adding or removing a region, retiring a shard, `--stolen`, the gateway key's rotation, the relays' authority, and new offline keys.

Each of the 14 lines under "Running a fleet" in the known issues has [a reason](renewal-and-growth.md#the-operators-other-bugs).

## What else was mended

- After a break, `status` said `life 3 (broken)` for good, beside five voting replicas. It now says `since a break`.
- The runbook said to mend what `status` names for a seat, and nowhere said how. It has a table.
- Nothing said to list Prometheus's targets again after growth, so a new platform's freeze raised no `ServerDown`.
- The manual did not say that each machine needs an `admin_host`, or how to check the built-in engine's hash.

## Wrong guesses

One question waited out its deadline just after `seat retire`, which looked like a bug. We had copied the phones' folders to the tmpfs, and a restored device has no redraws.
In a second retirement, 695 of 695 questions of new devices were answered, and 7 of 597 failed on copies of those devices.

The runbook's new table first said that a node which gateways cannot reach may be hanging. A frozen node shows as `not ready`.
