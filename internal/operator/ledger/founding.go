package ledger

import (
	"cmp"
	"context"
	"fmt"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// AllVote returns why one of the replicas does not vote. A fleet's first release or approval waits for that, so that the first questions find the ledger ready.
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
