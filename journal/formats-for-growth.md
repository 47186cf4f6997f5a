# One revision of the formats, for cached chats, pools, shifts and hardware

## The problem

Five features are about to change the envelope, the bundle, the approval and the manifest: named chats, later turns that send only
what is new, pools and regions, shifts, and hardware evidence. If each raised a version, phones would differ in up to five visible ways,
and every server would have to read each mixture. Three facts bound the design.

- A gateway reads the envelope's version and flags, so any new value there marks the phones that have updated.
- Released phones refuse an approval with any further byte, and skip a manifest extension that they do not know.
- A bundle has at most 2,212 bytes, and a key of 1,216 and a SEV-SNP report of 1,184 do not fit.

This entry is the agreement. **Built** means that the code and its tests exist. The manual describes only what is switched on. The fields for [later turns](later-turns.md) changed as they were built, and `blindlot-linger` is not built.

## The envelope keeps version 2

| Option | Against it |
|---|---|
| Version 3, with a longer preamble | The gateway sees the version. Released gateways refuse it, and the phone cannot know which release a node runs without a new field in the quote |
| A flag in the header | The same |
| **Fields of the binary HTTP request and response inside the envelope** | A few dozen bytes for their names, mostly lost in the padding |

Released nodes ignore an unknown field there (`node.TestAnUnknownFieldInsideTheEnvelopeStopsNoQuestion`), and released phones read only a response's `content-type`.
So a new phone needs no knowledge of the node before the first turn, and learns what it can do from the first answer. Values are unpadded base64url.

| Field | In | Value |
|---|---|---|
| `blindlot-chat` | Request | The chat's secret, 32 bytes. It alone salts the model's cache |
| `blindlot-keep` | Request | `u32` offset and `u32` length: the stretch of the whole content that the next turn will repeat |
| `blindlot-kept` | Response | A key and an ID, 32 bytes each. The node has sealed that stretch as a part, under a key of its own that it then forgot. Only the phone has the key |
| `blindlot-history` | Request | That key and ID, and the stretch's SHA-256. It names the node's own copy of the preamble's part |
| `blindlot-part` | Request, repeated | Key, ID and `u32` place of a further part, such as this turn's photo. Sent only under a bundle whose node has said `blindlot-kept` |
| `blindlot-linger` | Request | `u8` seconds for which the answer may go on with no reader |

A later turn seals its history as a part under a fresh key, as it would a photo, and names it in the preamble, but does not send it.
A node that has its own copy, with that digest, uses it. Any other says `part-missing`, as today, and the phone uploads the part that the paid envelope already names.
A miss so costs one trip and no token, and the model's input cannot differ. The price is that the phone seals and hashes a history that it seldom sends.

The first idea was to let the phone choose the key of the node's copy, so that it could upload the same ciphertext after a miss. That uses one key and one set of nonces at two parties,
which is fatal if their plaintexts ever differ. The second was to send a new envelope after a miss, which costs a token.

**Built and in use.** [The manual](../docs/protocol/messages.md#later-turns) has the bytes, which differ from the table above in these ways:

| Change | Why |
|---|---|
| `blindlot-keep` has no offset | The phone seals tools and schemas before the messages, so the stretch always starts the content |
| `blindlot-kept` has no ID, and gives the seconds for which the copy is kept | The node files its copy under an HMAC of the key, and so hashes no history. A phone that knows the time wastes no trip after it |
| `blindlot-history` has no ID or digest | Only that one copy opens under the key, and the phone has compared its own SHA-256 of the stretch |
| `blindlot-history` counts the parts that it stands for | A part holds 8 MiB, and a history up to 32 |

A chat's name is never sent, so it changes only the device's state. Several model servers in a seat change only the measured configuration.

## The approval gains an annex

| Option | Against it |
|---|---|
| A second version of the approval in extension 1 | Released phones could not read the manifest |
| A whole second approval in a new extension | It repeats the first pool's roster and releases, and the two can disagree |
| One signed extension for each feature | 132 bytes of signatures each, more signing for the app team, and the operator can drop each by itself |
| **One annex, with typed sections, whose signatures also cover the approval** | |

**Built:** `manifest.Annex`, and `pool.Table`, which is its first section.

```
extension 4, the annex
  list<u8 section, u32 length and value>   in rising order. A phone that does not know one says update-app
  list<2 bytes, 64 bytes>                  offline keys, for "blindlot approval annex v1", over SHA-256(the approval's body) ‖ the sections

section 1, pools                           text is a u8 length and ASCII
  list<32 bytes>   releases that the approval does not list, in the order of their first use
  list<text name, 8-byte tag>   regions. The first pool's is first, and its tag is zero
  list<pool>
pool: text name, list<text> models, u8 region (from 1, or 0), u24 least live seats,
      and for all but the first: bytes roster, list<u8> releases (places in the approval's list, followed by the one above)

section 2, shifts
  list<bytes roster>   zones
  list<u8 pool, u16 minutes of drain, list<u8 hours, u24 seats in service>>   the hours add up to 168, from Monday 00:00 UTC

section 3, hardware
  list<u8 kind, bytes measurement>                platform images
  list<u8 kind, text product, bytes patch level>  the least levels, in the vendor's own layout
```

Binding the signatures to the serial alone was not enough: two drafts can have one serial, and the operator could then join one's annex to the other.

A view of 2,000 seats in nine pools, with all three models halfway through a rollout, has 5,081 bytes with its longest proofs, against 4,091 for one pool (`view.TestAViewOfNinePoolsFits`).
That has each pool as one range of seats, less one seat in fifty. Interleaved pools would take a bitmap of 250 bytes each, and pass 6.5 KB, so provisioning should number a pool's seats together.

The operator can leave the annex out. The trust root therefore demands it: `extensions.pools` for pools, which released phones ignore, and the top-level keys
`shifts` and `hardware`, which tell them to update. A phone also remembers that it has seen pools.

**Built and in use:** `pool.Pool`. The phone, the controller, the monitor and the drill ask it for a seat's state, the live count, the floor and whether a chat may follow a release.
[Pools](pools.md) and [shifts](shifts.md) have since been switched on, with these formats. [Regions](regions.md) use its table, and have an extension of their own for the ledger.

## The manifest keeps version 1

Its list of releases and its palette already hold 255 entries, so other pools' seats are ordinary seats, which released phones find outside their roster.
The ledger's new terms take extension 19: `list<u16 shard, u8 region, u8 quorum, list<text> members>`. **Built and in use.** The first plan repeated that list for each open epoch, which [would not fit a view](ledger-five.md#growing).

## The bundle gets version 2, only where hardware is demanded

```
u8           2
certificate  as in version 1, and then u8 kind and bytes chip, signed for "blindlot certificate v2"
quote        as in version 1. Its extension 1 is the SHA-256 of the GPUs' evidence
64 bytes     the root key's signature over the quote
bytes        the vendor's report, whose data is the SHA-512 of the quote
bytes        the chip's certificate. The vendor's roots and intermediates ship in the app
```

A fleet has one version or the other, by its trust root, so all its replies but answers still share one size. A fleet without hardware keeps 2,288 bytes, and pays nothing.
**Built and in use.** The chip has a signature of its own, and a `u8` length: [hardware](hardware.md) says why.
