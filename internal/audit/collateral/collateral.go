// Package collateral holds genuine chips and GPUs to what their vendors have since published: revocation lists,
// Intel's table of patch levels, and NVIDIA's statuses. Monitors and approvers use it, and phones do not.
//
// It reads a folder, and calls no vendor. It trusts nothing there: a file counts only if its vendor signed it,
// and only until it expires. A chip passes only if files that count say so.
package collateral

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/gpu"
)

// Every error of a check wraps one of these, or an evidence.Reason.
var (
	ErrMissing       = errors.New("no collateral")
	ErrExpired       = errors.New("the collateral is not current")
	ErrRevoked       = errors.New("revoked")
	ErrOutOfDate     = errors.New("the vendor does not call its patch level up to date")
	ErrNoGPUEvidence = errors.New("the evidence of its GPUs is not among the collateral")
)

// GPUSuffix ends the name of a file with the evidence of one machine's GPUs.
const GPUSuffix = ".gpus"

// A Set is what a folder held. It never changes.
type Set struct {
	certificates []*x509.Certificate
	lists        []*x509.RevocationList
	intel        []intelFile
	// statuses are OCSP responses, by the serial number that each claims to be about.
	statuses map[string][][]byte
	gpus     map[attest.GPUDigest][]byte
}

// Load reads the files of a folder that end in .pem, .crl, .json, .ocsp or .gpus.
func Load(dir string) (*Set, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	s := newSet()
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if add := s.reader(filepath.Ext(path)); add != nil {
			if err := readInto(add, path); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
		}
	}
	return s, nil
}

func newSet() *Set { return &Set{statuses: map[string][][]byte{}, gpus: map[attest.GPUDigest][]byte{}} }

func readInto(add func([]byte) error, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() || info.Size() > gpu.MaxSize {
		return fmt.Errorf("it is not a file of at most %d KiB", gpu.MaxSize>>10)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return add(data)
}

// reader returns what adds a file with a suffix to s, or nil.
func (s *Set) reader(suffix string) func([]byte) error {
	return map[string]func([]byte) error{
		".pem": s.addCertificates, ".crl": s.addList, ".json": s.addIntel, ".ocsp": s.addStatus,
		GPUSuffix: func(data []byte) error {
			s.gpus[sha256.Sum256(data)] = data
			return nil
		},
	}[suffix]
}

func (s *Set) addCertificates(data []byte) error {
	text, err := config.Text(data)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		c, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		s.certificates = append(s.certificates, c)
	}
	return err
}

func (s *Set) addList(der []byte) error {
	list, err := x509.ParseRevocationList(der)
	if err != nil {
		return fmt.Errorf("want a revocation list in DER: %w", err)
	}
	s.lists = append(s.lists, list)
	return nil
}

// CheckChip reports why the vendor of a verified report no longer vouches for its chip, or cannot be shown to.
func (s *Set) CheckChip(vendors evidence.Vendors, r *evidence.Report, now time.Time) error {
	if r.Chip.Kind == evidence.TDX {
		return s.checkIntel(vendors, r, now)
	}
	return s.checkAMD(vendors, r.Product, now)
}

// verdict joins what several files say of one thing. Bad news counts however old it is, so an earlier file cannot hide it.
// Otherwise one current file is enough.
func verdict(what string, each []error) error {
	if i := slices.IndexFunc(each, func(err error) bool { return errors.Is(err, ErrRevoked) || errors.Is(err, ErrOutOfDate) }); i >= 0 {
		return each[i]
	}
	if slices.Contains(each, nil) {
		return nil
	}
	return cmp.Or(cmp.Or(each...), fmt.Errorf("%w: %s is needed", ErrMissing, what))
}

// checkList holds a certificate to a list whose signature has been verified.
func checkList(list *x509.RevocationList, c *x509.Certificate, now time.Time) error {
	if slices.ContainsFunc(list.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(c.SerialNumber) == 0 }) {
		return fmt.Errorf("%w: %q lists the certificate %q", ErrRevoked, list.Issuer.CommonName, c.Subject.CommonName)
	}
	return checkCurrent(fmt.Sprintf("the revocation list of %q", list.Issuer.CommonName), list.ThisUpdate, list.NextUpdate, now)
}

func checkCurrent(what string, from, until, now time.Time) error {
	if now.Before(from) || !now.Before(until) {
		return fmt.Errorf("%w: %s holds from %s to %s", ErrExpired, what, from.UTC().Format(time.RFC3339), until.UTC().Format(time.RFC3339))
	}
	return nil
}
