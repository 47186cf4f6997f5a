package ledger

import (
	"cmp"
	"context"
	"fmt"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// AllVote returns why one of the replicas does not vote. A fleet's first release or approval must wait for that:
// a shard that first votes after either cannot tell that it is new, and voids the epoch in use.
func AllVote(ctx context.Context, id *mtls.Identity, replicas []serve.Endpoint) error {
	client := id.HTTPClient(mtls.Ledger)
	defer client.CloseIdleConnections()
	var silent, starting error
	for _, replica := range replicas {
		var status Status
		if err := serve.GetJSON(ctx, client, replica.URL(StatusPath), &status); err != nil {
			silent = fmt.Errorf("%s does not answer: %w", replica.Name, err)
			break
		}
		if !status.Voting {
			starting = fmt.Errorf("%s does not vote yet", replica.Name)
		}
	}
	return cmp.Or(silent, starting)
}
