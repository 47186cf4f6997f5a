package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

// AwaitFit returns nil once the log's checkpoint would pass under a proposed
// trust root. If ctx ends first, it returns what is still wrong.
func AwaitFit(ctx context.Context, logs []serve.Endpoint, id *mtls.Identity, next *trustroot.Root) error {
	client := id.HTTPClient(mtls.Log)
	defer client.CloseIdleConnections()
	misfit := errors.New("no log replica answered")
	for i := 0; ctx.Err() == nil; i++ {
		if n, err := latest(ctx, tiles.Client{HTTP: client, Prefix: logs[i%len(logs)].URL("/log/")}); err == nil {
			if misfit = fit(next, n.Cosigned); misfit == nil {
				return nil
			}
		}
		time.Sleep(retryDelay)
	}
	return misfit
}

func latest(ctx context.Context, replica tiles.Client) (*checkpoint.Note, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTime)
	defer cancel()
	_, data, err := replica.Get(ctx, "checkpoint", checkpoint.MaxNoteSize)
	if err != nil {
		return nil, err
	}
	return checkpoint.ParseNote(data)
}

func fit(next *trustroot.Root, c checkpoint.Cosigned) error {
	if !c.SignedBy(next.Log.Origin, next.Log.Keys) {
		return errors.New("the log signs with none of its log keys")
	}
	if n := len(view.Cosignatures(next, c)); n < next.WitnessQuorum {
		return fmt.Errorf("%d of its witnesses cosign the log, and it needs %d", n, next.WitnessQuorum)
	}
	return nil
}
