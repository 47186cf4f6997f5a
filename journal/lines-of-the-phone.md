# What the phone links

## The problem

An app's makers must audit every line of ours that the phone links, and a test holds those under 30,000. The phone had 29,913, and hardware evidence, regions and cheaper turns needed about 2,000 more.

## Finding what no phone runs

`deadcode`, from a program that called the whole public API by reflection, found 1,181 lines. Reflection keeps every exported method alive, and the tool sees no types or constants.
A walk over the references between declarations found 2,307, of which some hundreds were false: methods that only a library calls. It missed the manifest's encoder, which an interface kept alive.

We expected the servers' halves of the wire formats to be most of it. They were a third, and the rest lay in pieces of 10 to 100 lines.

## Options

| Option | Lines | Verdict |
|---|---|---|
| Packages for drafting, proving, signing checkpoints, issuing, unpacking, periodic timers and the operator's records | 990 | Done |
| The binding stands on `phone/client`, and does not import the root package | 545 | Done. It drops 1,240 lines of routes that no call of the binding reaches. The root package is then the larger front, and the test holds both |
| `manifest/logentry`, `attest/attester`, and the offline keys' signing | 315 | Done. An encoder now lies apart from its decoder, and the fuzz tests hold the two together |
| A dozen single functions, such as the writing of views and of problem documents | 115 | Done last, since they changed 90 files |
| The node's end of `envelope`, the gateway's of `ohttp` and `exchange`, and the root key's signer | About 650 | Not done. Test programs outside this repository use those names. It is the next step if room is needed |
| Build tags that keep those files from Android and iOS | The same | Refused: the proxy and Go programs on other systems would still link them |
| The Responses API only in the proxy | About 640 | Breaks Go programs that use OpenAI's SDK |

Nothing that makes a `view.Verified` or a `view.Recipient` moved, and no private key gained an exported field.

## The servers' ends of `ohttp` and `envelope`

The fixes for stranded phones needed about 330 lines. Since outside programs use these two packages' names, the shared halves moved instead, to `ohttp/encap` and `envelope/layout`.
The old packages keep the servers' ends, and aliases for the rest. That freed about 470 lines. It cost those aliases, and some fields and helpers that are now exported.

## Room for checking photos

[Counting a JPEG's blocks](cleaning-inside.md) and its like took 520 lines, and 330 were free. The linker showed about 270 lines in the phone's packages that no phone calls, of which 190 could move without exporting private fields.
Moving them to new packages was tried first, and broke some thirty test programs outside this repository. So the phone's halves moved instead, behind aliases, as `envelope/layout` had: `attest/attested`, `bhttp/framed`, `exchange/asks` and `joint/viewask`. Private keys went to `sign/signing` and `manifest/signers`, so a phone now links no code that signs.

## Room for named answers

We wanted 600 lines, and found about 340. A walk over the references, which knew which types implement which interfaces, found almost nothing dead. Most of what no phone runs is methods that need private fields.

| Option | Lines | Verdict |
|---|---|---|
| The JSON library checks `device.json` and successors, in place of our walk | 120 | Done. The relay now links that library, and a phone's error no longer lists the known keys. Servers' files keep the walk |
| The wallet has its own pause, and links neither `sleep` nor `machine` | 60 | Done |
| `checkpoint/treehead`, without the parser of notes | 50 | Done, behind aliases |
| `chat/gather` leaves, and the phone keeps `chat.Calls` | 45 | Done |
| One coder reads and writes the device's state | 25 | Done. We had guessed 100. Of 240,000 mutated records of every version, each parsed as before |
| Single functions | 35 | Done |
| The ledger's digest checks and members leave the manifest's package | About 100 | Not done: parsing binds them to each epoch, and a server that forgot to would lose a safety check |
| Joining small files, to save their imports | About 5 each | Refused: an auditor gains nothing |
