package platform

import (
	"encoding/pem"

	"larchmere.example/blindlot/internal/server/mtls"
)

// bootTLS returns the node's certificate, key and authorities, as a node of any release reads them.
func (s *seat) bootTLS() (mtls.Material, error) {
	material, err := s.nodeTLS()
	material.Authorities = oneEach(material.Authorities)
	return material, err
}

// oneEach gives each certificate an entry of its own. While an authority is being changed its file holds two,
// and a node of the first release reads only the first of an entry.
func oneEach(files []mtls.Trusted) (entries []mtls.Trusted) {
	for _, file := range files {
		block, rest := pem.Decode(file.Cert)
		if block == nil {
			entries = append(entries, file) // the node says what is wrong with it
		}
		for ; block != nil; block, rest = pem.Decode(rest) {
			entries = append(entries, mtls.Trusted{Cert: pem.EncodeToMemory(block), Roles: file.Roles})
		}
	}
	return entries
}
