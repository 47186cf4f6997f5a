package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/ledger"
)

// openRegions returns nil once every region takes tokens. A region that was added takes those of an epoch that is mapped afterwards,
// and an earlier release may have mapped the next. So it has the coming keys skipped, as after a theft, which costs phones only their reserves.
func (c *Cluster) openRegions(ctx context.Context, status api.Status) (err error) {
	i := slices.IndexFunc(status.Regions, func(r api.RegionStatus) bool { return !r.TakesTokens })
	if i < 0 {
		return nil
	}
	for _, r := range status.Regions {
		if r.Unconfirmed != nil {
			return fmt.Errorf("%s has not confirmed its ledger shards", r.Unconfirmed[0])
		}
	}
	if err := ledger.AllVote(ctx, c.operator.Identity, c.operator.Config.Ledgers); err != nil {
		return err
	}
	// The controller rotates a moment after the time that it gave, by the witnesses' clocks.
	if time.Since(c.rotated.WaitsUntil) > time.Minute {
		if c.rotated, err = c.operator.RotateKey(ctx, api.TokenKey, true); err != nil || c.rotated.WaitsUntil.IsZero() {
			return err
		}
	}
	return fmt.Errorf("region %s opens with the next token key, at %s; the other pools serve meanwhile",
		status.Regions[i].Name, c.rotated.WaitsUntil.UTC().Format(time.RFC3339))
}

// liveIn counts the live seats of one region.
func liveIn(status api.Status, region string) (live int) {
	if region == "" {
		return status.Live
	}
	for _, p := range status.Pools {
		if p.Region == region {
			live += p.Live
		}
	}
	return live
}

// deviceIn returns the folder's device.json as an app would have it that allows only one region, or any if that is "".
func (c *Cluster) deviceIn(region string) (*blindlot.Config, error) {
	if region == "" {
		return blindlot.LoadConfig(c.opts.Folder.Device())
	}
	var keys map[string]json.RawMessage
	if err := config.Load(c.opts.Folder.Device(), &keys); err != nil {
		return nil, err
	}
	keys["regions"] = fmt.Appendf(nil, "[%q]", region)
	data, err := json.Marshal(keys)
	if err != nil {
		return nil, err
	}
	return blindlot.ParseConfig(data)
}
