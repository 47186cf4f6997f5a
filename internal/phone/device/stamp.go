package device

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
)

// stampVersion is the first byte of the stamp record. The stamp follows, and then the wallet's Batches unless it has none.
const stampVersion = 1

// stampDue stands for the stamp of a state while that is being changed, which takes two saves.
// So a crash between them is not taken for a restore. True stamps are odd.
const stampDue = 2

const stampSize = 1 + 8

func stampOf(st *State) []byte {
	record := binary.BigEndian.AppendUint64([]byte{stampVersion}, st.Stamp)
	if st.Wallet.Batches > 0 {
		record = binary.BigEndian.AppendUint32(record, st.Wallet.Batches)
	}
	return record
}

// noteRestore empties the budget of a state that does not have its storage's stamp, and reports whether it has.
func noteRestore(s Storage, st *State) (stamped bool, err error) {
	record, err := s.Load(stampRecord)
	if err != nil {
		return false, err
	}
	own := stampOf(st)
	batches := record[min(len(record), stampSize):]
	latest := bytes.HasPrefix(record, own[:stampSize]) || st.Stamp == stampDue
	if !latest && len(record) == 0 {
		if latest, err = leftByOlderVersion(s, st); err != nil {
			return false, err
		}
	}
	if !latest {
		st.Draws.Restored()
	}
	// The tokens of an order in a backup may have been used since.
	behind := bytes.Compare(batches, own[stampSize:]) > 0
	if !latest || behind {
		if orders, err := s.Load(ordersRecord); err != nil || len(orders) > len(noOrders) && s.Save(ordersRecord, []byte(noOrders)) != nil {
			return false, errors.Join(errors.New("cannot drop a backup's requests for tokens"), err)
		}
	}
	// A Dir that has lost its stamp can tell whether its wallet is affected.
	if _, isDir := s.(*Dir); !latest && !isDir || behind {
		_ = updateRefills(s, func(r *Refills) { r.Failed = true }) // or a question fails, and notes that
	}
	return bytes.Equal(record, own), nil
}

// leftByOlderVersion reports whether st may be the last that an older version saved in a storage that has no stamp record.
func leftByOlderVersion(s Storage, st *State) (bool, error) {
	dir, ok := s.(*Dir)
	if !ok || dir.stampInMemory {
		return st.Stamp == 0, nil
	}
	stamp, grown, err := dir.oldStamp()
	return st.Stamp == stamp || st.Stamp == 0 && !grown, err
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
