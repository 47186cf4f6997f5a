package collateral

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"golang.org/x/crypto/ocsp"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/gpu"
)

func (s *Set) addStatus(der []byte) error {
	status, err := ocsp.ParseResponse(der, nil)
	if err != nil {
		return fmt.Errorf("want an OCSP response in DER, for one certificate: %w", err)
	}
	serial := status.SerialNumber.String()
	s.statuses[serial] = append(s.statuses[serial], der)
	return nil
}

// CheckGPUs verifies the evidence whose digest a quote holds, and the status of each certificate that NVIDIA issued for it. It returns the devices.
func (s *Set) CheckGPUs(vendors evidence.Vendors, digest attest.GPUDigest, now time.Time) ([]*gpu.Device, error) {
	collection, found := s.gpus[digest]
	if !found {
		return nil, ErrNoGPUEvidence
	}
	devices, err := gpu.VerifyAll(vendors.NVIDIA, collection, now)
	for _, d := range devices {
		// The device itself issues the first certificate, and the last is the root.
		for i := 1; i < len(d.Chain)-1 && err == nil; i++ {
			err = s.checkStatus(d.Chain[i], d.Chain[i+1], now)
		}
	}
	return devices, err
}

// checkStatus goes by the newest response, since a hold can be lifted.
func (s *Set) checkStatus(c, issuer *x509.Certificate, now time.Time) error {
	var newest *ocsp.Response
	for _, der := range s.statuses[c.SerialNumber.String()] {
		status, err := ocsp.ParseResponseForCert(der, c, issuer)
		if err != nil {
			continue
		}
		// The library takes any certificate of the issuer's for its responder, even another GPU's.
		signer := status.Certificate
		mayRespond := signer == nil || signer.Equal(issuer) || slices.Contains(signer.ExtKeyUsage, x509.ExtKeyUsageOCSPSigning) && now.Before(signer.NotAfter)
		if mayRespond && (newest == nil || status.ThisUpdate.After(newest.ThisUpdate)) {
			newest = status
		}
	}
	what := fmt.Sprintf("NVIDIA's status for %q", c.Subject.CommonName)
	switch {
	case newest == nil || newest.Status == ocsp.Unknown:
		return fmt.Errorf("%w: %s is needed", ErrMissing, what)
	case newest.Status != ocsp.Good:
		return fmt.Errorf("%w: %s is revoked or on hold", ErrRevoked, what)
	}
	return checkCurrent(what, newest.ThisUpdate, newest.NextUpdate, now)
}
