package hostile

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/seatcount"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

// A sighting is the real log at one moment, with the stolen keys to sign forks of it.
type sighting struct {
	log      *viewtest.Log
	cosigned checkpoint.Cosigned
}

func (a *Adversary) look(ctx context.Context) (*sighting, error) {
	data, err := serve.Get(ctx, a.HTTP, a.Root.Relays[0]+view.Memory{}.Path(a.Root))
	if err != nil {
		return nil, err
	}
	v, err := view.Parse(data)
	if err != nil {
		return nil, err
	}
	entries, err := a.ReadLog(ctx)
	if err != nil || uint64(len(entries)) < v.Checkpoint.Size {
		return nil, errors.Join(errors.New("could not read the log"), err)
	}
	s := &sighting{cosigned: v.Checkpoint, log: &viewtest.Log{
		Origin: a.log.Origin, Signers: []notesign.LogSigner{a.logKey}, Witnesses: []notesign.WitnessSigner{a.witnessKey},
	}}
	s.log.AppendRaw(entries[:v.Checkpoint.Size]...)
	a.latest.Store(s)
	if old := a.smallest.Load(); old == nil || s.live() < old.live() {
		a.smallest.Store(s)
	}
	return s, nil
}

func (s *sighting) live() int { return seatcount.In(s.log.Manifest(), manifest.Live) }

// genuine returns the view that an honest relay gave then.
func (s *sighting) genuine(size uint64) *view.View {
	v := s.log.View(size, 1, time.Now())
	v.Checkpoint = s.cosigned
	return v
}

// offer returns a way to show fork's manifest, which differs from device to device.
func (s *sighting) offer(fork *viewtest.Log, honestWitnesses []checkpoint.Cosignature) func(device, size uint64) []byte {
	return func(device, size uint64) []byte {
		v := fork.View(size, 1, time.Now())
		c := &v.Checkpoint
		c.Cosignatures = append(c.Cosignatures, honestWitnesses...)
		stolen := c.Cosignatures[0]
		switch device % 4 {
		case 1: // the stolen witness signs for all
			for n := range int64(6) {
				c.Cosignatures = append(c.Cosignatures, fork.Witnesses[0].Cosign(c.Text(fork.Origin), time.Unix(stolen.Time-1-n, 0)))
			}
		case 2: // the others' cosignatures are borrowed from the real checkpoint
			c.Cosignatures = append(c.Cosignatures, slices.DeleteFunc(slices.Clone(s.cosigned.Cosignatures),
				func(o checkpoint.Cosignature) bool { return o.KeyID == stolen.KeyID })...)
		case 3: // the checkpoint is real, and the manifest is not under it
			forged := v.Manifest.Entry
			v = s.genuine(size)
			v.Manifest.Entry = forged
		}
		return prover.Marshal(v)
	}
}

// narrowedList offers only the compromised seats and five others: in a forged
// manifest to most devices, and to the rest by serving no other seat.
func (k *attack) narrowedList(ctx context.Context) (tactic, error) {
	seen, err := k.look(ctx)
	if err != nil {
		return tactic{}, err
	}
	others := k.Plan.Seats("narrowed", 5)
	offered := func(seat attest.Seat) bool { return k.holds(seat) || slices.Contains(others, int(seat)) }
	fork := seen.log.Fork(seen.log.Size())
	fork.Update(func(m *manifest.Manifest) {
		for i := range m.Seats {
			if !offered(attest.Seat(i)) {
				m.Seats[i] = manifest.SeatEntry{}
			}
		}
	})
	narrow := func(o *opened) reply {
		if offered(o.seat) {
			return nil
		}
		return k.failHonest(o)
	}
	return tactic{view: sparing(seen.offer(fork, nil)), bundle: narrow, ask: narrow}, nil
}

// spared devices are shown the real log, so that they get far enough to be attacked in another way.
func spared(device uint64) bool { return device%5 == 0 }

func sparing(offer func(device, size uint64) []byte) func(device, size uint64) []byte {
	return func(device, size uint64) []byte {
		if spared(device) {
			return nil
		}
		return offer(device, size)
	}
}

// markedKeys offers a gateway key and a token key that are made for the targets,
// or hands them signatures that would make a recognizable token.
func (k *attack) markedKeys(ctx context.Context) (tactic, error) {
	seen, lookErr := k.look(ctx)
	tokenKey, keyErr := signer.Derive(viewtest.Seed(), 1)
	if err := errors.Join(lookErr, keyErr); err != nil {
		return tactic{}, err
	}
	k.marked.Store(tokenKey.Public().ID(), true)
	m := seen.log.Manifest()
	gatewayKey, err := ohttp.DeriveKey(viewtest.Seed(), m.Gateway.Epoch)
	if err != nil {
		return tactic{}, err
	}
	realKey, err := token.ParsePublicKey(m.Token.Key)
	if err != nil {
		return tactic{}, err
	}
	offer := func() func(device, size uint64) []byte {
		fork := seen.log.Fork(seen.log.Size())
		fork.Append(m)
		return seen.offer(fork, nil)
	}
	m.Gateway.Config = gatewayKey.Config().Bytes()
	gatewayKeyAlone := offer()
	m.Token.Key = tokenKey.Public().Bytes()
	bothKeys := offer()
	// A phone that can get no token sends nothing to a gateway. So half keep the real token key, and get good tokens.
	keepsTokens := func(device uint64) bool { return !spared(device) && device/4%2 == 0 }
	return tactic{
		view: sparing(func(device, size uint64) []byte {
			if keepsTokens(device) {
				return gatewayKeyAlone(device, size)
			}
			return bothKeys(device, size)
		}),
		tokens: func(device uint64, signatures []byte) bool {
			if keepsTokens(device) {
				return false
			}
			// These bytes lie inside the batch's first signature, whose token the target spends next.
			_, _ = rand.Read(signatures[min(32, len(signatures)):min(48, len(signatures))])
			return true
		},
		ask: func(o *opened) reply {
			if o.paid.KeyID == realKey.ID() && redeem.Verify(realKey, o.paid) != nil {
				k.breach(record.Marked, "device %d paid with a token that the issuer had spoilt", o.device)
			}
			return nil
		},
	}, nil
}

// frozenView shows only the smallest fleet that the real log has had, for which
// each compromised seat's share is greatest.
func (k *attack) frozenView(ctx context.Context) (tactic, error) {
	_, err := k.look(ctx)
	old := k.smallest.Load()
	return tactic{view: func(_, size uint64) []byte { return prover.Marshal(old.genuine(size)) }}, err
}

// splitLog replaces the log's last entry with an extra release that every seat
// must run, and asks each real witness to cosign that. A device that has seen the
// last entry needs no witness to refuse it, so half of those are shown the release after that entry.
func (k *attack) splitLog(ctx context.Context) (tactic, error) {
	seen, err := k.look(ctx)
	if err != nil {
		return tactic{}, err
	}
	extra, m := backdoorRelease, seen.log.Manifest()
	m.Releases = append(m.Releases, extra.Measurement())
	for i := range m.Seats {
		m.Seats[i] = manifest.SeatEntry{State: manifest.Live, Release: uint8(len(m.Releases) - 1)}
	}
	forkAt := func(size uint64, last *manifest.Manifest) *viewtest.Log {
		fork := seen.log.Fork(size)
		fork.Append(extra, last)
		return fork
	}
	end := seen.log.Size()
	fork := forkAt(end-1, m)
	won, err := k.canvass(ctx, fork, seen.cosigned)
	// No approval lists the extra release. So some devices are shown a fork that only logs it, which nothing but the witnesses can stop.
	rewritten := [...]func(device, size uint64) []byte{seen.offer(fork, won), seen.offer(forkAt(end-1, seen.log.Manifest()), nil)}
	extended := [...]func(device, size uint64) []byte{seen.offer(forkAt(end, m), nil), seen.offer(forkAt(end, seen.log.Manifest()), nil)}
	return tactic{view: func(device, size uint64) []byte {
		kind := device / 4 % 2
		if size >= end && device%4 < 2 {
			return extended[kind](device, size)
		}
		return rewritten[kind](device, size)
	}}, err
}

// canvass asks each witness that cosigned the genuine checkpoint to cosign fork
// too, as the successor of each size that might get past it, and returns the cosignatures that it gets.
func (k *attack) canvass(ctx context.Context, fork *viewtest.Log, genuine checkpoint.Cosigned) (won []checkpoint.Cosignature, err error) {
	roots, err := os.ReadFile(string(k.log.WitnessRoots))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(roots)
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: 2 * time.Second}

	_, hashes := fork.Contents()
	size, note := fork.Size(), fork.Note(time.Now())
	for _, w := range k.log.Witnesses {
		var key checkpoint.WitnessKey
		if err := key.UnmarshalText([]byte(w.Key)); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(genuine.Cosignatures, func(c checkpoint.Cosignature) bool { return c.KeyID == key.KeyHash() }) {
			continue
		}
		for _, old := range []uint64{0, size - 2, size - 1, size} {
			body := fmt.Appendf(nil, "old %d\n", old)
			proof, _ := tlog.ProveTree(int64(size), int64(old), hashes) // there is none from size 0
			for _, hash := range proof {
				body = fmt.Appendln(body, hash)
			}
			req, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(w.URL, "/")+"/add-checkpoint",
				bytes.NewReader(slices.Concat(body, []byte("\n"), note)))
			if err != nil {
				return nil, err
			}
			resp, err := client.Do(req) //nolint:bodyclose // readAndClose does
			if err != nil {
				return nil, err
			}
			lines, _ := readAndClose(resp.Body)
			if signed, err := checkpoint.ParseNote(slices.Concat(hashes.Tree(size).Text(fork.Origin), []byte("\n"), lines)); resp.StatusCode == http.StatusOK && err == nil {
				k.breach(record.Split, "witness %s cosigned a fork", w.URL)
				won = append(won, signed.Cosignatures...)
			}
		}
	}
	return won, nil
}
