package platform

import (
	"encoding/pem"
	"slices"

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
// Each entry keeps the file's other blocks, which list the machines that were removed.
func oneEach(files []mtls.Trusted) (entries []mtls.Trusted) {
	for _, file := range files {
		var certs [][]byte
		var others []byte
		block, rest := pem.Decode(file.Cert)
		for ; block != nil; block, rest = pem.Decode(rest) {
			if block.Type == "CERTIFICATE" {
				certs = append(certs, pem.EncodeToMemory(block))
			} else {
				others = append(others, pem.EncodeToMemory(block)...)
			}
		}
		if certs == nil {
			entries = append(entries, file) // the node says what is wrong with it
		}
		for _, cert := range certs {
			// With the rest, a file that was cut short still shows it.
			entries = append(entries, mtls.Trusted{Cert: slices.Concat(cert, others, rest), Roles: file.Roles})
		}
	}
	return entries
}
