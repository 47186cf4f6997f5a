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

## Room for a round of fixes

The round's fixes added about 760 lines to a phone that had 2 to spare. We wanted 800, read all that the phone links, and found 790.
The walk over the references found almost nothing new. What paid was asking which general mechanism the phone uses in only one way.

| Option | Lines | Verdict |
|---|---|---|
| The phone seals a whole request with `encap.Seal`. The streaming sealer, its batcher and `stream.Chain` leave | 165 | Done. We had guessed 110. The phone's loop of growing pieces did nothing, since the batcher made every chunk full |
| The encoders of pools, shifts and certificates, and the comparison of approvals, leave. Four types share one parser of hex | 160 | Done. A table's parser now checks its one encoding directly, and the fuzz tests hold it to the encoder |
| A chat's turns in one pass, a response's head in one function, a trust root's settings by one reader, and aliases | 115 | Done |
| The ledger's digest checks and members, as `manifest/ledgerterms` | 80 | Done. Parsing binds their bytes to each epoch, so no server can forget to. A spend scans the checks without allocating, and a shard remembers the members that it last agreed with |
| Verifying a token, retiring keys and naming a request's schemas | 65 | Done. The phone still counts the schemas' bytes, and a test holds that to the node's list |
| Token requests, the meter, the shared reader of lists, defaults by `cmp.Or`, and single functions | 205 | Done, in pieces of 3 to 20 |
| The `Watcher`, which only tests and the drill use | About 80 | Not done. Programs outside this repository name it through `phone/client`, so that whole package would have to move |
| `Release` and `Adopt` of the transport | About 60 | Not done. The drill would have to pass whole transports between phones, with their requests in flight |
| The text forms of rosters, chips and images | About 80 | Refused: a server that forgot a wrapper would silently store another format |
| `Action` as `any`, without its marker methods | 26 | Refused: a driver would ignore an action of the wrong type |
| One writer for the Responses API's text and reasoning | 0 | Tried on paper. The table of their differences is as long as the code |

No code served only servers of v0.6 or earlier. What looks so serves relays of other makers, or stored receipts.
