package manifest

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/mod/sumdb/tlog"
)

// The value names its version, since a log that does not know this extension copies it unchanged past the next successor.
const extensionRootInForce ExtensionType = 3

// AddRoot puts in force the successor that is logged as that entry, at that index.
func (m *Manifest) AddRoot(index uint64, entry []byte) {
	m.Roots = append(m.Roots, index)
	m.NameRoot(entry)
}

// NameRoot records the entry of the successor in force, so that whoever has the manifest needs no proof that it was logged.
func (m *Manifest) NameRoot(entry []byte) {
	m.SetExtension(extensionRootInForce, m.rootName(entry))
}

// NamesOtherRoot reports whether m shows that entry is not the successor in force.
func (m *Manifest) NamesOtherRoot(entry []byte) bool {
	named, name := m.Extension(extensionRootInForce), m.rootName(entry)
	return bytes.HasPrefix(named, name[:len(name)-tlog.HashSize]) && !bytes.Equal(named, name)
}

func (m *Manifest) rootName(entry []byte) []byte {
	hash := tlog.RecordHash(entry)
	return append(binary.BigEndian.AppendUint32(nil, m.RootVersion()), hash[:]...)
}
