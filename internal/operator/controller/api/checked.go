package api

import (
	"crypto/sha256"
	"errors"
	"hash"
	"io"
)

// ErrDigest means that a binary's bytes are not those that its digest names.
var ErrDigest = errors.New("the binary does not match its digest")

type checked struct {
	r    io.Reader
	hash hash.Hash
	want Digest
}

// Checked returns a reader of r that ends with ErrDigest, in place of io.EOF,
// unless it gave the binary with that digest.
func Checked(r io.Reader, digest Digest) io.Reader {
	return &checked{io.LimitReader(r, MaxBinary), sha256.New(), digest}
}

func (c *checked) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	c.hash.Write(p[:n])
	if errors.Is(err, io.EOF) && Digest(c.hash.Sum(nil)) != c.want {
		err = ErrDigest
	}
	return n, err
}
