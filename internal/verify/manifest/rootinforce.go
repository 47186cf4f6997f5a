package manifest

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/mod/sumdb/tlog"
)

// ExtensionRootInForce holds a RootName. That has the version, since a log that does not know this extension copies it unchanged past the next successor.
const ExtensionRootInForce ExtensionType = 3

// NamesOtherRoot reports whether m shows that entry is not the successor in force.
func (m *Manifest) NamesOtherRoot(entry []byte) bool {
	named, name := m.Extension(ExtensionRootInForce), m.RootName(entry)
	return bytes.HasPrefix(named, name[:len(name)-tlog.HashSize]) && !bytes.Equal(named, name)
}

// RootName returns how m would name entry as the successor in force.
func (m *Manifest) RootName(entry []byte) []byte {
	hash := tlog.RecordHash(entry)
	return append(binary.BigEndian.AppendUint32(nil, m.RootVersion()), hash[:]...)
}
