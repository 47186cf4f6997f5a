# Verifying a chip's report

## The problem

The root of trust is a key in a file. To replace it, a phone must check an AMD SEV-SNP report or an Intel TDX quote by itself, in a few milliseconds,
in a library that also builds for WebAssembly. This entry is the verifier. [Another](hardware.md) puts reports in bundles.

## The options

| Option | Result |
|---|---|
| go-sev-guest and go-tdx-guest | An earlier trial found that they refuse genuine Turin chips and quotes of version 5, add about 2 MB each, and do not build for WebAssembly |
| The standard library, with AMD's whole chain checked each time | Three RSA-4096 signatures, two of which never change. Not built |
| **The standard library, with AMD's intermediate keys and Intel's root key built in** | 630 lines. 1.1 to 1.2 ms for SEV-SNP, and 0.4 to 0.55 ms for TDX (`go test -bench . ./internal/verify/evidence`, one run on a busy server) |

Building in AMD's intermediates means that a new one takes an update of the app. A new product needs that anyway, since its patch level has another layout.

## What a signature does not show

A report can be genuine and worthless. Each of these passes every check of signatures, and each has a case in `TestEachFaultHasItsOwnReason`.

| Trap | Check |
|---|---|
| The guest allows debugging | Refused. So are a migration agent, a migratable trust domain and one that is bound to a service domain, since each lets memory leave |
| Old firmware claims a new patch level | The level comes from the vendor's certificate |
| The host was patched after the guest's launch, and so has a new certificate | The level is lowered to the report's `LAUNCH_TCB` |
| The host asked for the report, or code that the measured image started at a lower privilege | Its VMPL is not 0, which is refused |
| The memory has aliases, through which the host can change the guest | A report that can say so must have `ALIAS_CHECK_COMPLETE` |
| The host sets a TDX attribute that the verifier does not know | Only six harmless ones pass |
| A chip names another chip in its report | The ID must be the certificate's. Turin's has 8 bytes, and the report pads it |
| An Intel chip vouches for the key of *any* enclave that may ask it | The quoting enclave's signer, product and attributes must be Intel's. Without this, the owner of one real chip can sign any quote |
| MRTD covers only the firmware | The image also covers the four RTMRs, which hold the kernel and its command line |
| TDX's first security number starts again with each major version of the module | That version is part of the product's name, so each has its own floor |

One check was planned and dropped: that `SEPT_VE_DISABLE` is set. One of the four real quotes lacks it. It belongs to the policy of the image, whose kernel can refuse to boot without it.
That was wrong, and [the check is back](evidence-compared.md), with a floor for AMD's mitigation vector.

## Tests

Seven real reports verify. `milan-debug` is refused as `debuggable`, and `milan-vlek` as `no-chip`. CI changes one bit in each byte of every report and certificate, and `-every-bit` changes all.
Real reports cannot be signed again, so the policy's cases come from `simvendor`, which issues both formats under a test root. It has its own copy of the offsets, so a wrong one in the verifier fails a test.

Google's two verifiers give a second opinion in `interop/evidence_test.go`.
