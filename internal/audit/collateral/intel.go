package collateral

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/evidence"
)

// An intelFile is Intel's collateral for one FMSPC, with the field names of its library's sgx_ql_qve_collateral_t.
type intelFile struct {
	RootList     hexBytes `json:"root_ca_crl"`
	ChipList     hexBytes `json:"pck_crl"`
	ChipIssuers  string   `json:"pck_crl_issuer_chain"`
	TCB          string   `json:"tcb_info"`
	TCBSignature hexBytes `json:"tcb_info_signature"`
	TCBIssuers   string   `json:"tcb_info_issuer_chain"`
	QE           string   `json:"qe_identity"`
	QESignature  hexBytes `json:"qe_identity_signature"`
	QEIssuers    string   `json:"qe_identity_issuer_chain"`

	// tcb and qe are TCB and QE, parsed and not verified.
	tcb, qe intelTable
}

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// An intelTable gives the status of each patch level of a platform, a TDX module or the quoting enclave, newest first.
type intelTable struct {
	ID         string       `json:"id"`
	IssueDate  time.Time    `json:"issueDate"`
	NextUpdate time.Time    `json:"nextUpdate"`
	FMSPC      string       `json:"fmspc"`
	Modules    []intelTable `json:"tdxModuleIdentities"`
	Levels     []struct {
		TCB    intelLevel `json:"tcb"`
		Status string     `json:"tcbStatus"`
	} `json:"tcbLevels"`
}

type intelLevel struct {
	Processor [16]struct{ SVN uint16 } `json:"sgxtcbcomponents"`
	PCE       uint16                   `json:"pcesvn"`
	TDX       [16]struct{ SVN uint16 } `json:"tdxtcbcomponents"`
	Software  uint16                   `json:"isvsvn"`
}

// The places of the numbers in an evidence.Patch of TDX, after the processor's.
const placePCE, placeEnclave, placeTDX = 16, 17, 18

func (s *Set) addIntel(data []byte) error {
	var f intelFile
	text, err := config.Text(data)
	if err = cmp.Or(err, json.Unmarshal(text, &f)); err == nil {
		err = cmp.Or(json.Unmarshal([]byte(f.TCB), &f.tcb), json.Unmarshal([]byte(f.QE), &f.qe))
	}
	if err != nil {
		return fmt.Errorf(`want Intel's collateral, with "tcb_info" and "qe_identity": %w`, err)
	}
	s.intel = append(s.intel, f)
	return nil
}

func (s *Set) checkIntel(vendors evidence.Vendors, r *evidence.Report, now time.Time) error {
	fmspc, _, _ := strings.Cut(r.Product, "-")
	var each []error
	for _, f := range s.intel {
		if f.tcb.ID == "TDX" && f.qe.ID == "TD_QE" && strings.EqualFold(f.tcb.FMSPC, fmspc) {
			each = append(each, f.check(vendors.Intel, r, now))
		}
	}
	return verdict("Intel's collateral for the FMSPC "+fmspc, each)
}

func (f *intelFile) check(root *ecdsa.PublicKey, r *evidence.Report, now time.Time) error {
	issuers, chainErr := evidence.VerifyChain(root, []byte(f.ChipIssuers), 2, now)
	tcbSigner, tcbErr := verifyTable(root, f.TCBIssuers, f.TCB, f.TCBSignature, now)
	qeSigner, qeErr := verifyTable(root, f.QEIssuers, f.QE, f.QESignature, now)
	rootList, rootErr := x509.ParseRevocationList(f.RootList)
	chipList, chipErr := x509.ParseRevocationList(f.ChipList)
	err := cmp.Or(chainErr, tcbErr, qeErr, rootErr, chipErr)
	if err == nil {
		err = cmp.Or(r.Certificate.CheckSignatureFrom(issuers[0]), chipList.CheckSignatureFrom(issuers[0]), rootList.CheckSignatureFrom(issuers[1]))
	}
	if err != nil {
		return fmt.Errorf("%w: a file is not Intel's: %w", ErrMissing, err)
	}
	each := slices.Concat(f.checkPatch(r.Patch), []error{
		checkList(chipList, r.Certificate, now), checkList(rootList, issuers[0], now), checkList(rootList, tcbSigner, now), checkList(rootList, qeSigner, now),
		checkCurrent("Intel's TCB info", f.tcb.IssueDate, f.tcb.NextUpdate, now), checkCurrent("Intel's QE identity", f.qe.IssueDate, f.qe.NextUpdate, now),
	})
	if each = slices.DeleteFunc(each, func(err error) bool { return err == nil }); len(each) == 0 {
		return nil
	}
	return verdict("", each)
}

// verifyTable returns the certificate that signed a table.
func verifyTable(root *ecdsa.PublicKey, issuers, text string, signature []byte, now time.Time) (*x509.Certificate, error) {
	chain, err := evidence.VerifyChain(root, []byte(issuers), 2, now)
	if err != nil {
		return nil, err
	}
	key, ok := chain[0].PublicKey.(*ecdsa.PublicKey)
	digest, half := sha256.Sum256([]byte(text)), len(signature)/2
	// The root also certifies the authorities of chips, which may not sign tables.
	if !ok || chain[0].Subject.CommonName != "Intel SGX TCB Signing" || !ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:half]), new(big.Int).SetBytes(signature[half:])) {
		return nil, errors.New("a table's signature fails")
	}
	return chain[0], nil
}

// checkPatch judges the platform, the quoting enclave and the TDX module, as Intel's "TDX DCAP Quoting Library API" describes.
func (f *intelFile) checkPatch(p evidence.Patch) []error {
	moduleSVN, major := p[placeTDX], p[placeTDX+1]
	each := []error{
		f.tcb.judge(func(l intelLevel) bool {
			reached := p[placePCE] >= l.PCE
			for i := range l.Processor {
				// A module with a major version has a table of its own for its two numbers.
				reached = reached && p[i] >= l.Processor[i].SVN && (p[placeTDX+i] >= l.TDX[i].SVN || i < 2 && major > 0)
			}
			return reached
		}),
		f.qe.judge(func(l intelLevel) bool { return p[placeEnclave] >= l.Software }),
	}
	if major == 0 {
		return each
	}
	module := intelTable{ID: fmt.Sprintf("TDX_%02X", major)}
	if i := slices.IndexFunc(f.tcb.Modules, func(t intelTable) bool { return strings.EqualFold(t.ID, module.ID) }); i >= 0 {
		module = f.tcb.Modules[i]
	}
	return append(each, module.judge(func(l intelLevel) bool { return moduleSVN >= l.Software }))
}

// judge fails unless the newest level that a chip has reached is up to date.
func (t intelTable) judge(reached func(intelLevel) bool) error {
	for _, level := range t.Levels {
		switch {
		case !reached(level.TCB):
		case level.Status == "UpToDate":
			return nil
		default:
			return fmt.Errorf("%w: Intel's table %s says %s", ErrOutOfDate, t.ID, level.Status)
		}
	}
	return fmt.Errorf("%w: it is under every level in Intel's table %s", ErrOutOfDate, t.ID)
}
