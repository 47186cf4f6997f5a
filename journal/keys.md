# Keys that no one machine chooses

## The problem

Gateways derived every key from one seed, and issuers from another. A thief of a seed had every past and future key, and no command
could change it. The controller logged whatever the first machine in its list gave, so one issuer with a wrong seed file made its key
the fleet's, and once the file was mended nobody could sign. A leader whose clock was a day behind dated a key a day back, and the next
step rotated again: an epoch closed a day early, and 488 of 605 questions failed.

## Who makes a key, and who counts

| Option | Why not |
|---|---|
| Keep the seed, and log a key only if most machines derive it | Cures the wrong file. A theft still gives every key |
| Ratchet the seed forward and erase the old | Protects the past. A theft still gives the future |
| The controller makes keys and keeps them in Raft | Puts secrets on the log's disks and in its backups, and nothing in a Raft log is erased on time |
| The machines of a role agree among themselves | Needs a leader among them and a list of peers in each config, and the controller still takes one machine's word for the result |
| **One machine makes it, the others fetch it, the controller counts** | Chosen |

The log is already the one place where things are agreed, so candidates need no agreement: any number may exist for an epoch, and the
manifest picks one. Each machine computes a key's name from the secret that it holds, so a report cannot be wrong in the way that the seed was.

One call does nearly everything. Each second, every log replica sends each machine the list of its peers and any keys to fetch, and the
reply is what is on its disk. That gives the census, scrubs the files, and lets configs of the first release run unchanged, since they need no
list of peers. Followers poll too: a gateway with an empty disk must find its peers while the log has no leader.

A machine erases an unlisted key only if its epoch is at most the highest listed. So one whose manifest is behind keeps newer keys, and
candidates that lost go at the next rotation.

An issuer stores a key's primes and not a seed for it. From seeds, each start would search for the primes of 16 keys, about a tenth of a second each.

## What the seed had given for free

- **Losing every disk** now loses the keys. The controller gives a key up once most machines have lacked it for 30 s, and replaces it when its promise
  allows. It skips a lost coming key only when that key's turn comes, since a machine that is down may bring it back, and phones hold tokens under it.
- **Readiness** waits for the key in use alone. Waiting for all listed keys was the first idea, but then a previous key that all have lost would stop all for a day.
- **A role's machines must reach one another**, which is a new firewall rule. Without it no key is ever logged, none ends, and an alert fires.

## The promise

Phones may draw from a manifest of up to an hour ago if its gateway key is still promised. Promising each key for its whole day would do that with
no renewals, but a stolen key could then not be replaced for a day. So the promise stays 62 to 72 minutes ahead, which costs under 144 manifests a day.
In a key's last hour it cannot stay ahead, since phones hold the operator to it: once a day, every phone's next question takes the slower way.

An early rotation has to stop the renewals and survive a change of leader. Its flag is in the manifest, so the schedule has no private state at all.

What ends a key or an epoch goes by the witnesses' median time alone. `TestOneWrongClockEndsNothingEarly` tries a day behind, a day ahead and 400 days ahead.

## Left open

The first manifest is dated by the leader's own clock, since no witness has spoken yet. Erasing is `unlink`: what a disk keeps after that is for disk encryption to cover.
