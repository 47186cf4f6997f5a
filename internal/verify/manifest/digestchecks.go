package manifest

import (
	"fmt"
	"strconv"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// ExtensionDigestChecks holds the DigestChecks.
const ExtensionDigestChecks ExtensionType = 17

// A KeyCheck tells two digest keys of one ID apart, and tells nothing else of the key.
type KeyCheck uint64

// MarshalText gives the value in hex, since many JSON tools would round a number of this size.
func (c KeyCheck) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(c)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *KeyCheck) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return fmt.Errorf("%q is not 16 hexadecimal digits", text)
	}
	*c = KeyCheck(n)
	return nil
}

// DigestChecks holds the check value of each digest key, by ID, that an open epoch names or that the log is set to use next.
// One never changes while an open epoch names that ID.
type DigestChecks map[uint16]KeyCheck

// DigestChecks returns the check values that the manifest has. Those of earlier releases have none.
func (m *Manifest) DigestChecks() DigestChecks {
	s, checks := cryptobyte.String(m.Extension(ExtensionDigestChecks)), DigestChecks{}
	if !codec.ReadList(&s, new([]uint64), func(s *cryptobyte.String, check *uint64) bool {
		var id uint16
		ok := s.ReadUint16(&id) && s.ReadUint64(check)
		checks[id] = KeyCheck(*check)
		return ok
	}) {
		return DigestChecks{}
	}
	return checks
}

func (m *Manifest) bindEpochs() {
	checks, members := m.DigestChecks(), m.ShardMembers()
	for i, e := range m.Ledger {
		m.Ledger[i].KeyCheck, m.Ledger[i].Members = checks[e.DigestKey], members
	}
}
