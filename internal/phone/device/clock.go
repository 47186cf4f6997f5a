package device

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"time"
)

// clockRecord holds how far the device's clock is ahead: version 2 (1) ‖ signed seconds (4) ‖ CRC-32 of those (4).
// Version 1 is the same, and never negative. Only a device whose clock has been found wrong has one.
const (
	clockRecord  = "clock"
	clockVersion = 2
)

func encodeLead(version byte, seconds int32) []byte {
	record := binary.BigEndian.AppendUint32([]byte{version}, uint32(seconds))
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
}

// ClockLead returns what SetClockLead stored. A record that is missing, damaged or of a later version gives zero,
// which only has the servers asked again. The caller holds the lock, as a change does during [Update].
func ClockLead(s Storage) (time.Duration, error) {
	record, err := s.Load(clockRecord)
	if err != nil || len(record) < 5 {
		return 0, err
	}
	version, seconds := record[0], int32(binary.BigEndian.Uint32(record[1:]))
	if version > clockVersion || string(record) != string(encodeLead(version, seconds)) {
		return 0, nil
	}
	return time.Duration(seconds) * time.Second, nil
}

// SetClockLead stores how far the device's clock is ahead, in whole seconds.
func SetClockLead(ctx context.Context, s Storage, lead time.Duration) error {
	return locked(ctx, s, func() error { return s.Save(clockRecord, encodeLead(clockVersion, int32(lead/time.Second))) })
}
