package platform

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/manifest/enrolments"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/view"
)

// enrolmentPatience is how long a quote waits for the controller. The node's request for the quote has 5 s.
const enrolmentPatience = 2 * time.Second

// errNotEnrolled ends no node, since a new seat's platform starts before its chip is logged.
var errNotEnrolled = errors.New("the log names no chip for the seat yet")

// chipProof returns the proof that v's manifest lists the seat's chip. It is nil if there is none, and v's trust root demands none.
func (s *seat) chipProof(ctx context.Context, v *view.Snapshot) ([]byte, error) {
	if !v.Root().Hardware {
		return nil, nil
	}
	entry, err := s.enrolment(ctx, enrolments.In(v.Manifest()))
	var proof []byte
	if err == nil {
		if proof = enrolments.Prove(entry, s.config.Certificate); proof == nil {
			err = fmt.Errorf("%w: the log names another chip or key for the seat", errUnfit)
		}
	}
	if !v.Root().DemandsLoggedChips() {
		return proof, nil
	}
	return proof, err
}

// enrolment returns the newest listed entry that has the seat. It keeps a copy, so that it can quote while the log is down,
// and the copy serves for as long as the manifest lists it.
func (s *seat) enrolment(ctx context.Context, records enrolments.Records) (*logentry.Enrolment, error) {
	newest, listed := records.Of(s.number)
	if !listed {
		return nil, errNotEnrolled
	}
	path := filepath.Join(string(s.cfg.DataDir), fmt.Sprint("enrolment-", s.number))
	data, _ := os.ReadFile(path) // A copy that cannot be read is fetched again.
	kept, err := enrolments.Parse(data)
	var root tlog.Hash
	if err == nil {
		root = enrolments.Root(kept)
	}
	if root == newest.Root && kept != nil {
		return kept, nil
	}

	ctx, cancel := context.WithTimeout(ctx, enrolmentPatience)
	defer cancel()
	data, err = s.controller.Enrolment(ctx, newest.Index)
	if fetched, unread := enrolments.Parse(data); unread == nil && enrolments.Root(fetched) == newest.Root {
		if err := durable.WriteFile(path, data, 0o600); err != nil {
			s.env.Log.Warn("cannot keep the seat's enrolment", "seat", s.number, "error", err)
		}
		return fetched, nil
	}
	if kept == nil || !slices.ContainsFunc(records, func(r enrolments.Record) bool { return r.Root == root }) {
		return nil, fmt.Errorf("the seat's enrolment cannot be fetched: %w", cmp.Or(err, errors.New("the controller gave another entry")))
	}
	return kept, nil
}
