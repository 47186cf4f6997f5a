# How a phone checks that a seat's chip is logged

**The problem.** Chips were logged, and monitors compared each seat's bundle with the log. A phone did not. So a thief of the hardware authority's key, with one broken chip and a gateway, could show
a second certificate to victims alone. A test had a phone accept one.

**The constraints.** Released phones refuse a bundle over 5,412 bytes, trailing bytes, and an unknown section of an approval. They skip unknown extensions of a quote, of a manifest and of a trust root.
Beside the largest real evidence, with eight cosignatures and the longest name, a bundle has about 190 bytes to spare. A manifest has at most 64 KiB, and is in every view.

| Option | Numbers, by arithmetic | Outcome |
|---|---|---|
| Each chip's tag in the approval | A chip's ID cannot be chosen, so 6 bytes would do: 12 KB in every manifest at 2,000 seats, and 60 KB at 10,000 | Too large |
| The entry's proof of inclusion in the quote | 640 bytes at a million entries, and growing. It takes one entry for each seat | Does not fit |
| One root in the approval, with the path added by gateways | 352 bytes in a new form of reply, and in receipts and kept bundles. Released phones refuse that approval | Breaks released apps |
| One root, with the path in the quote | Each new seat makes every bundle stale, until its node has a new quote | Costs redraws |
| Hashes of 16 bytes, to save room | The operator chooses both the logged order and the false path, so a collision takes 2^64 steps | Unsafe |
| **A root for each enrolment entry in the manifest, with the path in the quote** | 230 bytes for up to 128 seats an entry. About 0.9 KB of manifest at 2,000 seats | Chosen |

An entry never changes, so no path goes stale. The operator writes the roots, and needs no trust for that: a phone uses only a logged manifest, and a monitor alerts on any root that is not that of an entry just before it.
No approval changes. The demand is an extension of the trust root, which the operator cannot drop and released phones skip.

**Seats that are added singly** would each add a record to every manifest. So the controller logs the last entry again with the new seats while they fit, and lists the old record for two hours more, since a quote lasts one.
The record is dropped at the first enrolment after that.

**A wrong guess.** The first draft ended a node whose chip was not listed, as it does for other faults that phones would refuse. But the manual has a new platform start before `seat add`, which waits 15 s for a sound node,
and the node's back-off and the platform's 20 s old copy of the log outlasted that. The simulated story had started both at once, and only the test of real processes showed it. The node now waits for its quote.

**An upgrade.** A fleet of `3c689641` with simulated chips was resumed by this release, and given a new trust root. Phones and monitors of both releases were answered and clean, before and after.

**What it costs.** A quote with a proof keeps seven cosignatures, unless the quorum is eight. With eight, a long fleet name and the largest evidence, the platform refuses to quote and says why.
A platform whose disk is empty cannot quote while the log is down, where it could not fetch its release either.

**What is left.** A fleet that was provisioned earlier demands the proof only from its next trust root, and nothing stops an operator from publishing that while old platforms run: new apps would refuse their seats.
The check shows that monitors can see a chip. It does not stop a logged second chip, for which they alert.

**Tests.** `view.TestAPhoneAcceptsOnlyAChipThatTheLogNames`, `view.TestTheLargestEvidenceFitsItsFormats`, `monitor.TestAManifestVouchesOnlyForChipsThatAreLogged`,
and `fleet.TestSeatsProveTheirChipsThroughEnrolmentsAndWithoutTheLog`, in which two seats join with no redraw and every platform restarts while the log is down.
