package evidence

import (
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/x509"
	"embed"
	"encoding/pem"
	"fmt"
	"strings"
	"sync"
)

// Vendors holds the keys that vouch for chips. Callers must not change them.
type Vendors struct {
	// AMD has the key (ASK) that signs the certificates of each product's chips.
	AMD map[string]*rsa.PublicKey
	// Intel is the key of the Intel SGX Root CA, and IntelPlatform that of its PCK Platform CA, which certifies chips.
	Intel, IntelPlatform *ecdsa.PublicKey
	// NVIDIA is the key of the NVIDIA Device Identity CA. Platforms and monitors use it, and phones do not.
	NVIDIA *ecdsa.PublicKey
}

// The vendors publish these keys. A test holds each to its vendor's certificates.
//
//go:embed keys
var published embed.FS

// RealVendors returns the keys of AMD, Intel and NVIDIA.
func RealVendors() Vendors { return realVendors() }

var realVendors = sync.OnceValue(func() Vendors {
	keys := map[string][]byte{}
	files, _ := published.ReadDir("keys") // What is embedded can be read.
	for _, file := range files {
		text, _ := published.ReadFile("keys/" + file.Name())
		block, _ := pem.Decode(text)
		keys[strings.TrimSuffix(file.Name(), ".pem")] = block.Bytes
	}
	vendors, err := ParseVendors(keys)
	if err != nil {
		panic(err)
	}
	return vendors
})

// ParseVendors reads public keys in PKIX form. Their names are "amd-" and a product, "intel", "intel-platform" and "nvidia".
func ParseVendors(keys map[string][]byte) (Vendors, error) {
	v := Vendors{AMD: map[string]*rsa.PublicKey{}}
	others := map[string]**ecdsa.PublicKey{"intel": &v.Intel, "intel-platform": &v.IntelPlatform, "nvidia": &v.NVIDIA}
	for name, der := range keys {
		key, _ := x509.ParsePKIXPublicKey(der) // With an error the key has no type.
		var ok bool
		if product, isAMD := strings.CutPrefix(name, "amd-"); isAMD {
			v.AMD[product], ok = key.(*rsa.PublicKey)
		} else if field := others[name]; field != nil {
			*field, ok = key.(*ecdsa.PublicKey)
		}
		if !ok {
			return Vendors{}, fmt.Errorf("the vendor's key %q is damaged, or its name is not known", name)
		}
	}
	return v, nil
}
