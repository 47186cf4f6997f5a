package collateral

import (
	"crypto/sha256"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/verify/evidence"
)

// amdRoots has the SHA-256 of the public key of each product's root (ARK), which signs its revocation list. A test holds them to AMD's certificates.
var amdRoots = map[string]string{
	"milan": "9f056bee44377e29308cb5ffa895bdfb62d18881fa6bed8d6f075b0204089cb9",
	"genoa": "429a69c9422aa258ee4d8db5fcda9c6470ef15f8cd5a9cebd6cbc7d90b863831",
	"turin": "4f125410563a2ab9a50356f9243f6fe0b6f73de98603f53f90339c70e9d7ad08",
}

// checkAMD checks the key that certifies a product's chips. AMD's lists cannot name one chip, since every chip's certificate has the serial number 0.
func (s *Set) checkAMD(vendors evidence.Vendors, product string, now time.Time) error {
	key := vendors.AMD[product]
	var each []error
	for _, root := range s.certificates {
		// A key may also speak of itself, as the simulated vendor's does.
		if fmt.Sprintf("%x", sha256.Sum256(root.RawSubjectPublicKeyInfo)) != amdRoots[product] && !key.Equal(root.PublicKey) {
			continue
		}
		for _, ask := range s.certificates {
			if !key.Equal(ask.PublicKey) || ask.CheckSignatureFrom(root) != nil {
				continue
			}
			for _, list := range s.lists {
				if list.CheckSignatureFrom(root) == nil {
					each = append(each, checkList(list, ask, now))
				}
			}
		}
	}
	return verdict(fmt.Sprintf("AMD's revocation list for %s, with its chain of certificates,", product), each)
}
