# Our checks of hardware evidence, beside the public verifiers'

Two weak reports had passed, so a model read the checks of these against ours: go-sev-guest (`a9582ea`), go-tdx-guest (`20a99b0`), dcap-qvl (`f9a862b`),
Tinfoil's verifier (`77e6820`) and NVIDIA's nvtrust (`78e7aa5fd`). Of Intel's own library (`d12717e`) it read only the list of refusals. None of these versions was run.
We took every refusal that needs no knowledge of one deployment, but for those marked **differs**.

## SEV-SNP

| Field | The strictest | Ours before | Now |
|---|---|---|---|
| Version, signature, signing key, chip's ID, VMPL | Checked; VMPL if asked | All checked | |
| Signature's algorithm, reserved fields | Refused unless 1, and zero | Unread | Refused, but for two bytes beside the builds |
| Policy | No debugging, migration agent, CXL or unknown bit | The first two | All |
| `ALIAS_CHECK_COMPLETE` | In every version, if asked | From version 3 | Always |
| Platform: SEV-TIO, unknown bits | Refused | Unread | Refused |
| Reported TCB | Equals the certificate's | Unread | The same |
| Current TCB | At least the certificate's | Unread | The same |
| Committed TCB, build and version | Equal the current ones | Unread | The same |
| Launch TCB | A floor | A floor | |
| Mitigation vectors | A floor for each | Unread | One floor for both |
| SMT, TSME | Refused unless allowed. Tinfoil allows both | Allowed | **Differs:** all five real reports' policies allow SMT, and TSME only adds encryption |
| ECC, RAPL, ciphertext hiding, one socket, ID block, host data, least build | Only if asked | Unread | |
| Product and stepping in the report | Equal the certificate's | Unread | **Differs:** we use only the certificate's |
| AMD's chain | Each certificate's form and dates | The intermediate keys are built in | |

## TDX

| Field | The strictest | Ours before | Now |
|---|---|---|---|
| Version, key type, chain, three signatures, the enclave's identity and its binding of the key | Checked | Checked | |
| Quoting enclave's vendor | Intel's | Unread | The same |
| Module's signer and attributes; service domain | As the collateral says; none | Zero; none | |
| Debugging, profiling, migration, `SERVTD_EXT`, reserved attributes | Refused | Refused | |
| `SEPT_VE_DISABLE` | Demanded by dcap-qvl | Allowed | Demanded |
| ICSSD, LASS, Key Locker | Refused by go-tdx-guest, allowed by dcap-qvl | Allowed | **Differs:** none gives the host anything |
| XFAM | Known bits only, and the first two | Unread | The same |
| `TEE_TCB_SVN2` | Judged too | Unread | Lowers the level |
| `MRCONFIGID`, `MROWNER`, `MRSEAM` | Fixed by Tinfoil alone | Unread | **Differs:** the host's labels, and a module that Intel signed |
| Collateral: dates, both revocation lists, three statuses | Checked | Checked; only `UpToDate` | |
| The tables' signer | Certified by the root itself | The same | And named for that job |

## NVIDIA

| Field | nvtrust | Ours before | Now |
|---|---|---|---|
| Five certificates, their dates, the signature, the nonce | Checked | Checked | |
| Firmware's digest | Compared if the report has one | The same | Demanded of every device but a switch |
| Revocation and holds | Asked online, with a nonce | From files, by monitors and approvers | **Differs:** good news counts until it expires |
| Measurements, driver and VBIOS against reference values | Checked | Left to the guest's image | **Differs,** and is a known issue |

## What it costs

One of the four real TDX quotes is now refused. So is an AMD host that runs firmware which it has not committed, as one real report shows of a cloud. A new policy, platform or XFAM bit takes an update of the app.

Receipts from simulated TDX fleets of `dd575e06` lack `SEPT_VE_DISABLE` and the vendor's ID. Such a quote still passes, under a simulated vendor's keys alone.

## A certificate that is not logged

A phone accepted a seat's certificate that the log did not hold. Three designs were weighed, and [a fourth](logged-chips.md) was built later:

| Design | Why not |
|---|---|
| A proof of inclusion in each bundle | An entry holds many certificates, so it takes a new entry, a new bundle and a new size of replies, which released phones cannot read. A phone can demand it only after a new key in the trust root says that every platform sends it |
| Each seat's chip in the approval | 16 bytes for each of 2,000 seats add 32 KB to a first view |
| One root of all chips in the approval | The same change of bundles, and every bundle would go stale with each new seat |
