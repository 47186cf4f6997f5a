package drafting

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/verify/sign/signing"
)

// SignSuccessor adds an endorsement, in place of any by the same key.
func SignSuccessor(c *manifest.Successor, fleet string, s signers.OfflineSigner) {
	e := manifest.Endorsement{Key: s.Key(), Signature: s.Sign(fleet, c.Root)}
	i, found := slices.BinarySearchFunc(c.Endorsements, e, manifest.CompareEndorsements)
	if found {
		c.Endorsements[i] = e
		return
	}
	c.Endorsements = slices.Insert(c.Endorsements, i, e)
}

// SignApproval adds a signature. Signing twice with one key adds nothing.
func SignApproval(a *manifest.Approval, fleet string, s signers.OfflineSigner) {
	a.Signatures = withSignature[manifest.Approving](a.Signatures, fleet, a.Body(), s)
	if x := a.Annex; x != nil {
		x.Signatures = withSignature[manifest.Annexing](x.Signatures, fleet, x.Body(a), s)
	}
}

// SignTrials adds a signature to the trials that go with an approval, if there are any.
func SignTrials(t *trials.Signed, a *manifest.Approval, fleet string, s signers.OfflineSigner) {
	if len(t.List) > 0 {
		t.Signatures = withSignature[trials.Trying](t.Signatures, fleet, t.Body(a), s)
	}
}

// withSignature returns the sorted signatures with that of s among them.
func withSignature[K sign.Kind](signatures []manifest.ApprovalSignature, fleet string, body []byte, s signers.OfflineSigner) []manifest.ApprovalSignature {
	key := s.Key()
	signature := signing.Repurpose[K](s).Sign(fleet, body)
	added := manifest.ApprovalSignature(append(key[:2], signature[:]...))
	i, found := slices.BinarySearchFunc(signatures, added, manifest.CompareSignatures)
	if found {
		return signatures
	}
	return slices.Insert(signatures, i, added)
}
