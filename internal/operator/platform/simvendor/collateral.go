package simvendor

import (
	"crypto"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"time"

	"golang.org/x/crypto/ocsp"
)

// A Bulletin is what the vendors say in their collateral.
type Bulletin struct {
	From, Until time.Time
	// Chips counts the machines, from chip 1, whose first GPU gets a status.
	Chips uint32
	// Revoked are chips whose certificates Intel has revoked, and whose first GPUs NVIDIA has put on hold.
	Revoked []uint32
	// RevokeAMD revokes the key that certifies AMD's chips, since AMD's lists cannot name one chip.
	RevokeAMD bool
	// Patch is the least level that Intel calls up to date.
	Patch byte
}

// Collateral returns the files that the three vendors would publish, by name.
func (v *Vendor) Collateral(b Bulletin) map[string][]byte {
	// One key plays both AMD's root and the intermediate under it.
	ark := v.authority("ARK-Genoa", v.amd, nil, nil)
	ask := v.authority("SEV-Genoa", v.amd, ark, v.amd)
	var revoked []*x509.Certificate
	if b.RevokeAMD {
		revoked = append(revoked, ask)
	}
	files := map[string][]byte{"genoa.pem": inPEM(ask, ark), "genoa.crl": b.list(ark, v.amd, revoked), "intel.json": v.intelCollateral(b)}
	for chip := uint32(1); chip <= b.Chips; chip++ {
		chain, keys := v.gpuChain("GH100", chip, 0)
		for i := 1; i < len(chain)-1; i++ {
			status := ocsp.Response{SerialNumber: chain[i].SerialNumber, ThisUpdate: b.From, NextUpdate: b.Until}
			if i == 1 && slices.Contains(b.Revoked, chip) {
				status.Status, status.RevocationReason, status.RevokedAt = ocsp.Revoked, ocsp.CertificateHold, b.From
			}
			files[fmt.Sprintf("%x.ocsp", status.SerialNumber)] = must(ocsp.CreateResponse(chain[i+1], chain[i+1], status, keys[i+1]))
		}
	}
	return files
}

func (b Bulletin) list(issuer *x509.Certificate, key crypto.Signer, revoked []*x509.Certificate) []byte {
	list := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: b.From, NextUpdate: b.Until}
	for _, c := range revoked {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: c.SerialNumber, RevocationTime: b.From})
	}
	return must(x509.CreateRevocationList(rand.Reader, list, issuer, key))
}

func (v *Vendor) intelCollateral(b Bulletin) []byte {
	type object = map[string]any
	var revoked []*x509.Certificate
	for _, chip := range b.Revoked {
		revoked = append(revoked, v.intelChain(Guest{Chip: chip})[0])
	}
	issuers, signerKey := v.intelChain(Guest{})[1:], v.key(elliptic.P256(), "tcb")
	signers := string(inPEM(certify(v.template("Intel SGX TCB Signing"), signerKey, issuers[1], v.intel), issuers[1]))
	file := map[string]string{
		"root_ca_crl": hex.EncodeToString(b.list(issuers[1], v.intel, nil)),
		"pck_crl":     hex.EncodeToString(b.list(issuers[0], v.intelPlatform, revoked)), "pck_crl_issuer_chain": string(inPEM(issuers...)),
	}
	levels := func(tcb func(level byte) object) []object {
		return []object{{"tcb": tcb(b.Patch), "tcbStatus": "UpToDate"}, {"tcb": tcb(0), "tcbStatus": "OutOfDate"}}
	}
	software := levels(func(level byte) object { return object{"isvsvn": level} })
	platform := levels(func(level byte) object {
		components := slices.Repeat([]object{{"svn": level}}, 16)
		return object{"sgxtcbcomponents": components, "pcesvn": level, "tdxtcbcomponents": components}
	})
	for name, body := range map[string]object{
		"tcb_info":    {"id": "TDX", "fmspc": "ABABABABABAB", "tcbLevels": platform, "tdxModuleIdentities": []object{{"id": "TDX_01", "tcbLevels": software}}},
		"qe_identity": {"id": "TD_QE", "tcbLevels": software},
	} {
		body["issueDate"], body["nextUpdate"] = b.From, b.Until
		text := must(json.Marshal(body))
		file[name], file[name+"_signature"], file[name+"_issuer_chain"] = string(text), hex.EncodeToString(signP256(signerKey, text)), signers
	}
	return must(json.Marshal(file))
}
