# Attacking the approval, resumes and early data

## The problem

The approval, draws made ahead, resumes, 0-RTT and the guard on a later turn each gave servers something new to lie about, and no attack tried them.
Three of the checker's fourteen keys, and every pass row, had no broken build.

## An operator that really logs it

The older attacks forge views that a phone must refuse for want of witnesses. The approval guards against the opposite: an operator that logs a bad manifest openly, which honest witnesses cosign.

| Option | Verdict |
|---|---|
| A hook in the controller | The product has none, and every phone would see the manifest |
| Offer only manifests that a sound phone refuses outright | It cannot play one lent seat, or a veto: the phone must accept those manifests |
| Continue the log for each target, under all the witnesses' keys | Chosen. The history records each such checkpoint, and the checker holds the target to it |

The checker had to learn to read the approval for that. It had compared a draw ahead of the view with the whole fleet, where the rule says the roster, and so accused a sound phone.

## Seeing a replayed first flight

A copy of a 0-RTT request has the same token and counter, so it changes nothing that a phone or node notes, and the copier cannot read the reply.
The harm is that the operator sees one request twice. So the attack sends a request to a path that no phone uses, copies its datagrams to every relay, and reads the gateways' own count of that path.

## What it found

| Found by | |
|---|---|
| `crossed_resumes` | The phone believed a gateway's unsealed `busy` in reply to a resume. That ended an answer that the user was reading, or made a node run the question twice |
| `forged_approvals` and others | A deadline that passed during an update of the device's state was reported as `storage-failed` |
| Ordinary load, on a starved machine | Hedges of a slow upload burnt all four of a question's tokens in 3.5 s |
| A broken build | `marked_keys` spoilt the last token of a batch, which the target never spent. It had passed any phone |

Two bugs needed a second edit to show, because a second defence stopped them: a node checks a resume's counter in its table and again at the reader, and a forged manifest's keys also break the promise of a least lifetime.

## An attack that a new rule blunted

`marked_keys` forged both keys at once, and spoilt every target's tokens. Once a phone with an empty wallet went to the issuer before it named a seat, no target
sent a gateway anything, so a build that took a manifest from outside the log passed the drill in every run. Half the targets now keep the real token key
and get good tokens. That build is then caught, in three runs of three. Only the broken build showed this, since a sound one passes a blunt attack too.

## A wrong guess

Three runs lost a few targets' questions, and the busy machine was blamed. It was the adversary: it asked for a view while a bundle's reply lay unread, and over TCP the
transport had queued the one behind the other. Busy relays only sent more phones to TCP. The sign was that each such question moved on just as its attack ended.

## Phones that leave

In `departures.json`, 9,440 of 10,494 phones left in the middle, half of them silently. Four nodes, each allowed 64 MiB of held answers, took 537 MiB together after 60 s, 619 after 90 s and 651 after both 195 and 210 s.
The fabric's peak in the second half was 0.997 times its peak between 70 and 100 s. The p99 from a phone's leaving to its slot being free was 10.6 s: 2 s for the relay to notice, and 8 s of waiting for a reader.

## The time that broken builds take

One drill after another, twelve builds took 267 s. Bugs that cannot hide one another now share a build, and one drill runs for every four cores.
35 broken builds and 21 sound ones took 317 and 341 s on 32 cores with a load average over 200.
