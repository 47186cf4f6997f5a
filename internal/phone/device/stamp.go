package device

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
)

// stampVersion is the first byte of the stamp record. The stamp follows.
const stampVersion = 1

// stampDue stands for the stamp of a state while that is being changed, which takes two saves.
// So a crash between them is not taken for a restore. True stamps are odd.
const stampDue = 2

func stampOf(st *State) []byte { return binary.BigEndian.AppendUint64([]byte{stampVersion}, st.Stamp) }

// noteRestore empties the budget of a state that does not have its storage's stamp, and reports whether it has.
func noteRestore(s Storage, st *State) (stamped bool, err error) {
	record, err := s.Load(stampRecord)
	if err != nil {
		return false, err
	}
	stamped = bytes.Equal(record, stampOf(st))
	// A state of an older version has no stamp, and nor has its storage until this version has used it.
	if upgraded := st.Stamp == 0 && len(record) == 0; !stamped && !upgraded && st.Stamp != stampDue {
		st.Draws.Restored()
	}
	return stamped, nil
}

// stamp gives st and its storage a stamp that no earlier state has.
func stamp(s Storage, st *State) error {
	var random [8]byte
	rand.Read(random[:])
	st.Stamp = binary.BigEndian.Uint64(random[:]) | 1
	if err := s.Save(stampRecord, stampOf(st)); err != nil {
		return err
	}
	return s.Save(StateRecord, st.Marshal())
}
