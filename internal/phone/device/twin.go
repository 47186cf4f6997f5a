package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A twin file holds one record twice, in two slots of equal size, so that it can be replaced in
// place with one sync. A new file takes two, and both wait for the file system's journal.
//
//	slot = CRC-32C of the rest (4) ‖ version (1) ‖ number (8) ‖ length (4) ‖ record ‖ zeros
//
// Save number n is synced in slot n mod 2, and only then copied to the other slot, unsynced.
// So when both slots hold n, the other one may be overwritten. The copy is what keeps damage
// to one slot from bringing back an older record.
const (
	twinVersion = 1
	slotHeader  = 4 + 1 + 8 + 4
	slotUnit    = 16 << 10 // so that the slots share no page
)

type slot struct {
	number uint64
	record []byte
}

func (s slot) marshal(size int) []byte {
	b := append(make([]byte, crc32.Size, size), twinVersion)
	b = binary.BigEndian.AppendUint64(b, s.number)
	b = binary.BigEndian.AppendUint32(b, uint32(len(s.record)))
	b = append(b, s.record...)[:size]
	binary.BigEndian.PutUint32(b, crc32.Checksum(b[crc32.Size:], castagnoli))
	return b
}

// newestSlot returns the newest whole slot of a file, and how many slots hold that save.
func newestSlot(file []byte) (newest slot, copies int, err error) {
	for _, b := range [][]byte{file[:len(file)/2], file[len(file)/2:]} {
		if len(b) < slotHeader || binary.BigEndian.Uint32(b) != crc32.Checksum(b[crc32.Size:], castagnoli) {
			continue
		}
		if b[4] != twinVersion {
			return slot{}, 0, fmt.Errorf("the state's file has version %d: %w", b[4], problem.UpdateApp)
		}
		number, length := binary.BigEndian.Uint64(b[5:]), binary.BigEndian.Uint32(b[13:])
		switch {
		case uint64(length) > uint64(len(b)-slotHeader):
		case copies == 0 || number > newest.number:
			newest, copies = slot{number, b[slotHeader:][:length]}, 1
		case number == newest.number:
			copies++
		}
	}
	return newest, copies, nil
}

// loadTwin returns the record. If no slot is whole it returns the file's own bytes,
// so that the caller finds a damaged record and not a missing one.
func loadTwin(path string) ([]byte, error) {
	file, err := readIfAny(path)
	if err != nil {
		return nil, err
	}
	newest, copies, err := newestSlot(file)
	if err == nil && copies == 0 {
		return file, nil
	}
	return newest.record, err
}

func saveTwin(path string, record []byte) (err error) {
	file, err := readIfAny(path)
	if err != nil {
		return err
	}
	last, copies, err := newestSlot(file)
	if err != nil {
		return err
	}
	size, need := len(file)/2, slotHeader+len(record)
	inPlace := copies == 2 && need <= size
	if !inPlace {
		size = (need + slotUnit - 1) / slotUnit * slotUnit
	}
	next := slot{last.number + 1, record}
	data, first := next.marshal(size), int(next.number%2)*size
	if !inPlace {
		file = make([]byte, 2*size)
		copy(file[first:], data)
		if err := durable.WriteFile(path, file, 0o600); err != nil {
			return err
		}
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if inPlace {
		if _, err := f.WriteAt(data, int64(first)); err != nil {
			return err
		}
		if err := durable.Sync(f); err != nil {
			return err
		}
	}
	_, err = f.WriteAt(data, int64(size-first))
	return err
}
