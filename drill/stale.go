package drill

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/load"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/server/patient"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

const (
	// staleEntries is how far the log has grown since a stale phone last saw it, and restateAtOnce how many of those one order logs.
	staleEntries, restateAtOnce = 1000, 250
	// staleViewAge is when a stale phone's view was cosigned. By then everything in it has expired
	// that ever does, and the fleet's first keys had been made.
	staleViewAge = 90 * time.Minute
)

// ageLog fetches the view that stale phones remember, and then makes the log grow past it.
// It returns no view if the workload has no stale phones.
func (h *host) ageLog(ctx context.Context) ([]byte, error) {
	if !h.plan.HasStalePhones() {
		return []byte{}, nil
	}
	root, err := rootfile.Load(h.rig.Folder().Device())
	if err != nil {
		return nil, err
	}
	client := newLogClient(root)
	defer client.CloseIdleConnections()
	old, err := direct.Get(ctx, client.Transport, root.Relays[0]+view.Memory{}.Path(root))
	for logged := 0; logged < staleEntries && err == nil; logged += restateAtOnce {
		err = h.rig.Operator().Restate(ctx, restateAtOnce)
	}
	return old, err
}

func newLogClient(root *trustroot.Root) *http.Client {
	return &http.Client{Transport: patient.Transport{Transport: transport.NewStandard(root.CertPool())}, Timeout: 10 * time.Second}
}

// staleMemory returns what a phone remembers that verified the old view long ago. No deployment is
// that old, so the witnesses' own keys date its checkpoint back.
func (s *share) staleMemory() (load.Remembered, error) {
	if len(s.OldView) == 0 {
		return load.Remembered{}, nil
	}
	v, err := view.Parse(s.OldView)
	if err != nil {
		return load.Remembered{}, err
	}
	then := time.Now().Add(-staleViewAge)
	v.Checkpoint.Cosignatures = nil
	for _, w := range s.root.Witnesses {
		seed, readErr := config.Secret(s.folder.Secret(provision.Party(w.Name()), provision.WitnessKeyFile))
		err = errors.Join(err, readErr)
		cosignature := notesign.NewWitnessSigner(w.Name(), seed).Cosign(v.Checkpoint.Text(s.root.Log.Origin), then)
		v.Checkpoint.Cosignatures = append(v.Checkpoint.Cosignatures, cosignature)
	}
	verified, verifyErr := view.Verify(s.root, view.Memory{}, prover.Marshal(v), then)
	if err := errors.Join(err, verifyErr); err != nil {
		return load.Remembered{}, fmt.Errorf("making a stale phone's state: %w", err)
	}
	return load.Remembered{Memory: verified.Memory().Marshal(), Checkpoint: record.Checkpoint{Size: v.Checkpoint.Size, Root: v.Checkpoint.Root}}, nil
}
