package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"debug/buildinfo"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Digest is the SHA-256 of a node binary.
type Digest = [sha256.Size]byte

// transferPatience bounds the upload of one binary.
const transferPatience = 2 * time.Minute

// Publish is LogRelease and then ApproveRelease, for a fleet with one pool.
func (o *Operator) Publish(ctx context.Context, binary, nodeConfig []byte, commit string) (attest.Measurement, Logged, error) {
	m, logged, err := o.LogRelease(ctx, binary, nodeConfig, commit)
	if err == nil {
		err = o.ApproveRelease(ctx, "", m)
	}
	return m, logged, err
}

// ApproveRelease adds a release to a pool's, if the operator's folder has the offline keys.
func (o *Operator) ApproveRelease(ctx context.Context, name string, m attest.Measurement) error {
	return o.amendIfAble(ctx, inPool(name, m, func(p *pool.Pool, status Status) error { return addRelease(p, m, status) }))
}

// LogRelease stores a node binary on a majority of the log's replicas, then
// signs and logs it as a release. It returns once the entry is cosigned. An
// empty commit stands for the one that the build recorded in the binary.
func (o *Operator) LogRelease(ctx context.Context, binary, nodeConfig []byte, commit string) (attest.Measurement, Logged, error) {
	release := logentry.Release{Binary: sha256.Sum256(binary), Config: nodeConfig, Commit: cmp.Or(commit, sourceCommit(binary))}
	seed, err := config.Secret(o.Config.ApproverKey)
	if err != nil {
		return attest.Measurement{}, Logged{}, fmt.Errorf("the approver's key: %w", err)
	}
	release.Sign(o.Config.Fleet, signers.NewApproverSigner(seed))
	entry, err := logentry.Marshal(&release)
	if err != nil {
		return attest.Measurement{}, Logged{}, err
	}
	if err := o.PutBinary(ctx, release.Binary, binary); err != nil {
		return attest.Measurement{}, Logged{}, err
	}
	logged, err := call[Logged](ctx, o.Client, "publish", entry, orderPatience)
	return release.Measurement(), logged, err
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9._+-]{0,40}$`)

// CheckName reports why a label cannot be a release's name. An empty one removes the name.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return problem.New(problem.Malformed, "a release's name has up to 40 letters, digits and . _ + -")
	}
	return nil
}

// sourceCommit reads the build tag "commit.HASH" that the Makefile sets. Unlike
// Go's own stamp, a tag can be set again from a checkout with no history.
func sourceCommit(binary []byte) string {
	if info, err := buildinfo.Read(bytes.NewReader(binary)); err == nil {
		for _, setting := range info.Settings {
			if commit, ok := strings.CutPrefix(setting.Value, "commit."); ok && setting.Key == "-tags" {
				return commit
			}
		}
	}
	return "unknown"
}

// PutBinary stores a node binary on a majority of the log's replicas.
func (c *Client) PutBinary(ctx context.Context, digest Digest, binary []byte) error {
	ctx, cancel := context.WithTimeout(ctx, transferPatience)
	defer cancel()
	results := make(chan error, len(c.logs))
	for _, at := range c.logs {
		go func() {
			for {
				err := c.do(ctx, at, http.MethodPut, binaryPath(digest), bytes.NewReader(binary), func(io.Reader) error { return nil })
				if Final(err) || sleep.For(ctx, 100*time.Millisecond) != nil {
					results <- err
					return
				}
			}
		}()
	}
	var errs []error
	for stored := 0; stored <= len(c.logs)/2; {
		if err := <-results; err == nil {
			stored++
		} else if errs = append(errs, err); len(errs) > (len(c.logs)-1)/2 {
			return fmt.Errorf("most log replicas did not store the binary: %w", errors.Join(errs...))
		}
	}
	return nil // the last replica copies it from its peers
}

func binaryPath(digest Digest) string { return "binaries/" + hex.EncodeToString(digest[:]) }

// Release returns the logged release with measurement m.
func (c *Client) Release(ctx context.Context, m attest.Measurement) (*logentry.Release, error) {
	data, err := call[[]byte](ctx, c, "release", m, readPatience)
	if err != nil {
		return nil, err
	}
	return ParseRelease(data, m)
}

// ParseRelease parses a log entry that must be the release with measurement m.
func ParseRelease(data []byte, m attest.Measurement) (*logentry.Release, error) {
	entry, err := logentry.Parse(data)
	if err != nil {
		return nil, err
	}
	release, ok := entry.(*logentry.Release)
	if !ok || release.Measurement() != m {
		return nil, fmt.Errorf("the entry is not release %s", m)
	}
	return release, nil
}

// Binaries lists the binaries that one replica holds.
func (c *Client) Binaries(ctx context.Context, at serve.Endpoint) (digests []Digest, err error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	err = c.do(ctx, at, http.MethodGet, "binaries", nil, func(r io.Reader) error {
		list, err := io.ReadAll(io.LimitReader(r, maxReply))
		for ; len(list) >= sha256.Size; list = list[sha256.Size:] {
			digests = append(digests, Digest(list))
		}
		return err
	})
	return digests, err
}
