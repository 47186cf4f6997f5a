# One byte of a receipt switched off the check of its approval

**Found by** an independent test of the phone's guards, by a model. Script: `receipt-passes-without-approval`.

**How it showed.** A receipt whose approval the trust root refuses made `blindlot verify` exit 3. With its view's first byte
set to 1, and the last four dropped, it said `verified`.

**Cause.** The stored view's own version, which nothing signs, chose the rules of the first release, and those erased the
manifest's approval.

**Fix.** What is signed chooses the rules. The approval is left out only if the view is of version 1, the cosigned manifest has
no approval, and neither the shipped trust root nor a successor in the receipt has a `min_approval_serial`. A phone of the
first release in a fleet that has approvals writes version 1 with an approval in it. Its receipts are judged in full, and hold
if what it sealed to was approved.

**Tests.** `TestAReceiptCannotChooseToSkipItsApproval` and `TestAReceiptWithNoApprovalFailsIfTheTrustRootAsksForOne`.
`TestAVersion1ReceiptStillVerifies` holds the first release's fixture unchanged.

**Cost.** A receipt of a first-release phone that sealed to a seat outside the approval fails, as it should. No format changed.
