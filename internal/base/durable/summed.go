package durable

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
)

// ErrDamaged means that a file does not match its checksum.
var ErrDamaged = errors.New("the file is damaged")

// trailer is a line with the CRC-32C of data.
func trailer(data []byte) []byte {
	return fmt.Appendf(nil, "\n%08x\n", crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
}

// WriteSummed is WriteFile with a checksum, for data that would still parse with a wrong bit in it.
func WriteSummed(path string, data []byte, perm fs.FileMode) error {
	return WriteFile(path, append(bytes.Clone(data), trailer(data)...), perm)
}

// ReadSummed returns the data that WriteSummed was given, or no data and an error.
func ReadSummed(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	end := len(file) - len(trailer(nil))
	if end < 0 || !bytes.Equal(file[end:], trailer(file[:end])) {
		return nil, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	return file[:end], nil
}
