package client

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// A naming is a call's part in an answer that outlives its app. Its exported fields are stored beside the answer's secret.
type naming struct {
	Details Details    `json:"details"`
	Receipt *Receipt   `json:"receipt"`
	Seals   call.Seals `json:"seals"`

	own     device.Answer // as this call last stored it or took it up
	refused bool          // the device had no room for the secret
}

// lookUp gives a question what an earlier call has stored of its named answer.
func (c *Client) lookUp(ctx context.Context, name string, q *call.Question) (n naming, _ error) {
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, callLimit)
		defer cancel()
	}
	st, err := device.Read(ctx, c.opts.Storage)
	if err != nil {
		return n, err
	}
	q.Request.Head.Header = append(q.Request.Head.Header, layout.Named)
	asked := fmt.Appendf(nil, "%x %q %q %q %x", q.Caller, name, q.Model, q.Request.Head.Path, sha256.Sum256(q.Request.Body))
	q.Named, n.own.Key = true, st.AnswerKey(q.Content.Sender(), sha256.Sum256(asked))
	kept, err := device.TakeUpAnswer(ctx, c.opts.Storage, n.own.Key, c.now())
	if len(kept.Secret) == layout.SecretSize && json.Unmarshal(kept.Receipt, &n) == nil && n.Receipt != nil && len(n.Seals.Releases) > 0 {
		q.Recall, n.own = &call.Recall{Answer: kept, Seals: n.Seals, Seat: n.Details.Seat, Live: uint32(n.Details.LiveSeats)}, kept
	}
	return n, err
}

// keepAnswer stores the secret of a named answer, with what was verified of its seat.
func (r *run) keepAnswer(keep call.KeepAnswer) {
	ctx, cancel := r.storageContext()
	defer cancel()
	a, details := keep.Answer, r.details()
	a.Key, a.Sealed = r.named.own.Key, r.client.now()
	a.Receipt, _ = json.Marshal(naming{Details: details, Receipt: details.Receipt, Seals: keep.Seals}) // These fields always encode.
	kept, err := device.KeepAnswer(ctx, r.client.opts.Storage, a)
	if r.named.own, r.named.refused = a, !kept; err != nil {
		r.call.Abort(call.StorageError(err))
	}
}

// details is for a question that has been sealed, by this call or by the one that it recalls.
func (r *run) details() Details {
	d := r.named.Details
	if d.Receipt, d.Draws, d.Attempts = r.named.Receipt, 0, 0; r.call.Destination().Recipient != nil {
		d = newDetails(r.call.Destination())
	}
	head, _ := r.call.Response()
	d.LingerRefused = r.named.refused || head.Header.Get(layout.LingerField) != ""
	return d
}
