package wallet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// A Request is for any issuer.
type Request struct {
	Path   string
	Header http.Header
	Body   []byte // nil for a GET
	Limit  int    // on the bytes of the reply
	// ReplyType, if set, is the media type without which a reply must be ignored.
	ReplyType string
	// Accept reads a reply with status 200 or 206. After an error, another issuer should be asked.
	// Its calls must not overlap, nor outlast the exchange.
	Accept func(header http.Header, reply []byte) error
}

// ErrAccountToken is a failure of the app's AccountToken. It says nothing about the account.
var ErrAccountToken = errors.New("getting the account token")

// ErrNoAccount says that the app gave an account token that is empty or too large.
var ErrNoAccount = errors.New("there is no account token")

// issue gets at least one of an order's tokens, and the account's balance.
func (r *Refiller) issue(ctx context.Context, m *manifest.Manifest, account string, o device.Order, p *purchase) error {
	var orders []token.Order
	epochs := map[token.KeyID]uint32{}
	for _, item := range o.Items {
		key, err := token.ParsePublicKey(item.Key)
		if err != nil {
			return ErrUnknownKey
		}
		orders, epochs[key.ID()] = append(orders, token.Order{Key: key, Count: item.Count, Tag: o.Home}), item.Epoch
	}
	request, err := token.SeededRequest(o.Seed, orders...)
	if err != nil {
		return err
	}
	var signed []token.Token
	err = r.Exchange(ctx, Request{
		Path: token.RequestPath,
		Header: http.Header{
			"Content-Type":     {token.BatchRequestType},
			"Authorization":    {"Bearer " + account},
			token.ReserveField: {strconv.Itoa(min(p.matured, math.MaxUint8))},
		},
		Body:      request.Body(),
		Limit:     token.MaxBatchSize,
		ReplyType: token.BatchResponseType,
		Accept: func(header http.Header, reply []byte) (err error) {
			p.balance = token.BalanceOf(header)
			signed, err = request.Finalize(reply)
			if err == nil && len(signed) == 0 {
				return problem.New(problem.Unavailable, "the issuer signed nothing")
			}
			return err
		},
	})
	if err != nil {
		return err
	}
	for _, t := range signed {
		epoch := epochs[t.KeyID]
		p.tokens = append(p.tokens, device.Token{Epoch: epoch, Bytes: t.Marshal(), Reserved: epoch != m.Token.Epoch || m.StandIn})
	}
	return nil
}

// itemsFor turns a need into the items of an order, the most urgent first.
func (r *Refiller) itemsFor(ctx context.Context, m *manifest.Manifest, need Need) (items []device.Item, _ error) {
	if need.Now > 0 {
		if len(m.Token.Key) == 0 {
			return nil, problem.New(problem.Unavailable, "the manifest has no token key yet")
		}
		items = append(items, device.Item{Epoch: m.Token.Epoch, Key: m.Token.Key, Count: need.Now})
	}
	if len(need.Reserve) == 0 {
		return items, nil
	}
	keys, err := r.comingKeys(ctx, m.KeyPlan())
	if err != nil && len(items) == 0 {
		return nil, err
	}
	// After an error the reserve waits for the next refill, and today's tokens do not.
	for _, coming := range m.KeyPlan().Coming {
		key, count := keys[coming.Epoch], need.Reserve[coming.Epoch]
		if key != nil && count > 0 {
			items = append(items, device.Item{Epoch: coming.Epoch, Key: key.Bytes(), Count: count})
		}
	}
	if len(items) == 0 {
		return nil, problem.New(problem.Unavailable, "the issuer has none of the coming keys that are needed")
	}
	return items, nil
}

// ErrUnknownKey says that the verified manifest's token key is of a kind that only a newer app can use.
var ErrUnknownKey = errors.New("the manifest's token key is of an unknown kind")

// comingKeys fetches the public keys that a plan names, by epoch.
func (r *Refiller) comingKeys(ctx context.Context, plan manifest.KeyPlan) (map[uint32]*token.PublicKey, error) {
	named := map[uint32]*token.PublicKey{}
	err := r.Exchange(ctx, Request{
		Path:   token.KeyListPath,
		Header: http.Header{},
		Limit:  token.MaxKeyListSize,
		Accept: func(_ http.Header, reply []byte) error {
			keys, err := token.ParseKeyList(reply)
			for _, key := range keys {
				if coming, ok := plan.Find(key.Bytes()); ok {
					named[coming.Epoch] = key
				}
			}
			return err
		},
	})
	return named, err
}

// account calls the app's AccountToken, which may ignore its context.
func (r *Refiller) account(ctx context.Context) (string, error) {
	r.awaitsSignIn.Store(true)
	type result struct {
		account string
		err     error
	}
	ctx, cancel := context.WithTimeout(ctx, accountLimit)
	defer cancel()
	done := make(chan result, 1)
	go func() {
		account, err := r.AccountToken(ctx)
		done <- result{account, err}
	}()
	select {
	case <-ctx.Done():
		return "", fmt.Errorf("%w: %w", ErrAccountToken, ctx.Err())
	case got := <-done:
		if got.err != nil {
			return "", fmt.Errorf("%w: %w", ErrAccountToken, got.err)
		}
		account := strings.TrimSpace(got.account) // a file's last line ends with a newline
		switch {
		case account == "":
			return "", ErrNoAccount
		case len(account) > token.MaxAccountToken:
			return "", fmt.Errorf("%w that issuers take: this one has %d bytes, and the most is %d", ErrNoAccount, len(account), token.MaxAccountToken)
		}
		r.awaitsSignIn.Store(false)
		return account, nil
	}
}

// AwaitsSignIn reports whether the last call of AccountToken has failed, or has yet to return.
func (r *Refiller) AwaitsSignIn() bool { return r.awaitsSignIn.Load() }
