// Package summed keeps a server's small files with a checksum, so that damage to one is found.
package summed

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"larchmere.example/blindlot/internal/base/durable"
)

// ErrDamaged means that a file does not match its checksum.
var ErrDamaged = errors.New("the file is damaged")

// trailer is a line with the CRC-32C of data.
func trailer(data []byte) []byte {
	return fmt.Appendf(nil, "\n%08x\n", crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
}

// Write is durable.WriteFile with a checksum, for data that would still parse with a wrong bit in it.
func Write(path string, data []byte, perm fs.FileMode) error {
	return durable.WriteFile(path, append(bytes.Clone(data), trailer(data)...), perm)
}

// Read returns the data that WriteSummed was given, or no data and an error.
func Read(path string) ([]byte, error) {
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
