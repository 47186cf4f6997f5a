# What the fixes of the ledger, the quota and the log cost

`python3 experiments/cpu/cuts.py peak:2400:80:25` ran three times on `dd575e06` and on `7a911351`, in turn, on 32 cores of an AMD EPYC. No run broke a promise. These are microseconds of CPU for an answer.

| Version | Time stolen by the host | Relay | Node | Gateway | Issuer | Ledger | All |
|---|---|---|---|---|---|---|---|
| `dd575e06` | 23% | 1,367 | 1,168 | 679 | 556 | 375 | 4,253 |
| | 23% | 1,408 | 1,139 | 713 | 592 | 340 | 4,298 |
| | 31% | 1,321 | 1,191 | 632 | 595 | 333 | 4,196 |
| `7a911351` | 22% | 1,320 | 1,211 | 690 | 666 | 378 | 4,374 |
| | 1% | 1,100 | 950 | 607 | 562 | 386 | 3,679 |
| | 4% | 1,164 | 1,008 | 647 | 593 | 394 | 3,884 |

The two lower totals come from a quieter host, and are no gain. In the one run with as much stolen time, an answer costs 3% more than the old median, and the issuer 13% more. It now calls every other issuer for each request.
The waits varied too much to compare. The grammar's and the JPEG check's costs on llama.cpp were not measured end to end.
