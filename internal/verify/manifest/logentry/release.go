package logentry

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/attest/attester"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/wire/codec"
)

// MaxConfigSize bounds a release's configuration.
const MaxConfigSize = 32 << 10

const maxCommitSize = 255

// A Release says what is behind a measurement, and who approved it.
type Release struct {
	// Binary is the SHA-256 of the node binary.
	Binary [sha256.Size]byte
	// Config is the node's configuration, byte for byte as it is measured.
	Config []byte
	// Commit names the source that builds the binary.
	Commit    string
	Approver  manifest.ApproverKey
	Signature sign.Signature
}

// Measurement returns what a platform measures when it launches r.
func (r *Release) Measurement() attest.Measurement { return attester.Measure(r.Binary, r.Config) }

// Sign approves r for a fleet.
func (r *Release) Sign(fleet string, s signers.ApproverSigner) {
	r.Approver, r.Signature = s.Key(), s.Sign(fleet, r.body())
}

// Verify checks that one of the approvers approved r for the fleet.
func (r *Release) Verify(fleet string, approvers []manifest.ApproverKey) error {
	if !slices.Contains(approvers, r.Approver) {
		return fmt.Errorf("release %s is signed by %s, which is not an approver in the trust root", r.Measurement(), r.Approver)
	}
	if !r.Approver.Verify(fleet, r.body(), r.Signature) {
		return fmt.Errorf("release %s has a bad approval signature", r.Measurement())
	}
	return nil
}

func (r *Release) body() []byte {
	m := r.Measurement()
	return append(m[:], r.Commit...)
}

// Validate implements Entry.
func (r *Release) Validate() error {
	if len(r.Config) > MaxConfigSize {
		return fmt.Errorf("release's configuration has %d bytes, over the limit of %d", len(r.Config), MaxConfigSize)
	}
	if len(r.Commit) > maxCommitSize {
		return fmt.Errorf("release's commit has %d bytes, over the limit of %d", len(r.Commit), maxCommitSize)
	}
	return nil
}

func (r *Release) add(b *cryptobyte.Builder) {
	b.AddBytes(r.Binary[:])
	codec.AddBytes(b, r.Config)
	codec.AddBytes(b, []byte(r.Commit))
	b.AddBytes(r.Approver[:])
	b.AddBytes(r.Signature[:])
}

func (r *Release) read(s *cryptobyte.String) bool {
	var commit []byte
	ok := s.CopyBytes(r.Binary[:]) && codec.ReadBytes(s, &r.Config) && codec.ReadBytes(s, &commit) &&
		s.CopyBytes(r.Approver[:]) && s.CopyBytes(r.Signature[:])
	r.Commit = string(commit)
	return ok
}
