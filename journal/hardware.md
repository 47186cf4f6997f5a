# A chip's report in every bundle

## The problem

A seat's root of trust was a key in a file, so whoever had root on a node read its questions. [The verifier](evidence.md) could check one report, and nothing used it.
We have no confidential machine. So each choice below had to keep the code that cannot be run here small, and run all the rest.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the simulation begins | Behind the client interface of `go-configfs-tsm`. The library's calls, the host's table of certificates, the trimming and every check are the real ones | A fake that returns finished evidence, which would leave the table's parser and the library untested |
| The simulated vendor's keys | Derived from a fixed string. A development root lists their public halves, so the app holds none | A secret for each fleet: every platform would need a copy, and so it would protect nothing either |
| A TDX quote's chain | Only the chip's certificate travels, under the built-in key of Intel's Platform CA: 2,527 to 2,835 bytes for the four real quotes | Whole quotes, of 4,974 to 5,247 bytes. Every refusal is padded to the largest bundle |
| The size of replies | One, 5,488 bytes, for both kinds | One for each kind. A fleet may mix them, and a relay would then learn a seat's kind |
| The chip in a certificate | A second signature, 64 bytes more. The first half is still a certificate of version 1, so seats serve before the root's demand and switch by themselves | One signature. A conversion would need every platform's config to change at the instant of the root |
| Terms in the annex | They may be its only section | Demanding named pools too, as shifts do. A fleet with one model would get a pool that nobody named |
| A machine that phones would refuse | Its platform checks its own report, and ends the node. `status` gives the cause, and the seat returns by itself | Leaving it to phones, each of which would pay a draw for that seat until somebody noticed |
| Who guards a rise of the floor | `approval draft` fetches each live bundle, with the monitor's code | Levels in heartbeats, and a guard in the controller. Approvers would have only the operator's word, and no collateral |
| Proof that a certificate is logged | The controller refuses an approval without it, and monitors compare live bundles with the log | A proof in each bundle, about 650 bytes by calculation. It would also stop a certificate that is shown only to victims, which still needs a genuine chip on an approved image. Not built |
| Collateral | A folder of the vendors' signed files. Bad news counts at any age, and good news until it expires | Fetching it. Nothing here could test that |
| GPUs' evidence, for monitors | Files that the operator publishes, found by the digest in the quote | Log entries: about 60 KB for each launch of eight GPUs, so 120 MB for a rollout of 2,000 seats, by calculation |

## What it costs

On one core of a busy server, three runs each. No phone was measured.

| | Sealed key | SEV-SNP | TDX |
|---|---|---|---|
| Admitting a bundle (`view.BenchmarkAdmit`), ms | 0.35, 0.38, 0.43 | 1.00, 1.36, 1.49 | 0.62, 0.63, 0.65 |
| A real report alone (`evidence.BenchmarkVerify`), ms | | 0.87 to 0.99 | 0.40 to 0.42, with its whole chain |
| A simulated bundle, bytes | 2,076 | 4,185 | 4,319 |

The floor is the signatures: one P-384 and one RSA-4096 for SEV-SNP, and three P-256 for TDX. A later turn verifies none again. A real GPU takes 3.5 to 3.9 ms, on the platform.

The proxy, which links only the phone, grew from 11,862,312 to 11,993,384 bytes as a stripped Android arm64 binary: 131 KB, or 49 KB gzipped.

On the test bed, with a view padded to about the size of nine pools', a first contact took 4 round trips and a new chat 2, with any kind or none. Without UDP it was 5, and 2 or 4, again alike.
The bed's TCP has no congestion window, so that part rests on a sum: a view and a bundle have 10.6 KB, and Linux's first window 14.6.

A running fleet of 8 seats was converted, and its floor then raised over one seat, while four devices asked without pause. All 3,838 questions were answered, and 12 took a further draw or two.

## Wrong guesses

- **That the config could say whether a chip is real.** A development root waives the sandbox, and the first version withheld that waiver if the seat's config named a real chip. But the operator writes both.
  It could name a simulated machine, launch its own release with no sandbox inside the approved image, and have the real chip report on any key. The platform now looks at the kernel. For the same reason no config names the GPUs' collector.
- **That an annex means pools.** Seven places took it so. One was the drill's own checker, which read the terms as a table of pools, and reported 16,180 violations in a sound run.
- **That rotating the authority's key kept a seat's chip.** It certified each seat afresh, so a rotation could have moved a seat to another chip.
- **That two drills fit on eight shared cores beside a compiler.** The generator ran 7 to 16 s late and shed up to 7,660 questions, so `hostile` failed its rows on errors on both kinds, and `hostile-hardware` on one. No promise broke.
  One at a time, with the same workloads, both passed on both kinds. `hostile-rules` passed on TDX, and `faults` on SEV-SNP.

## Reference values and switches

A genuine GPU signs whatever it has loaded, and the platform accepted any measurement. The manual left the comparison to the image, where nothing showed whether it was done.

| Option | Verdict |
|---|---|
| The platform runs `nvattest attest`, and trusts its verdict | It needs NVIDIA's signed manifests, and we have neither one of them nor a confidential GPU, so no line of it could be tested |
| Values in the approval | Approvers would see them, but the operator supplies the trust root that a platform goes by, and phones do not check GPUs |
| **A file in the measured image** | Chosen. It is approved with the image, which holds the driver anyway. A platform with no file launches nothing on GPUs |

The four published reports parse: 64 digests from each GPU, of which 27 to 31 are not zero, and 31 from the switch. Each matches a reference made from its own values, and none of the other three.
The two Hoppers differ in 21 values, so a fleet needs a list of references. One digest of a whole report would be shorter, but NVIDIA's manifests mark some values inactive and allow several for others.
The file counts the switches, or a host could hide an altered one.

**Not shown:** that a real fleet's reports match values copied from NVIDIA's manifests, and the collector's output for switches. Nothing checks that the switches which answer are those that the GPUs are wired to, and monitors get no evidence of switches.

## Not built

A guest image. NVIDIA's statuses have been read only from the simulated vendor, since no real response was at hand.
