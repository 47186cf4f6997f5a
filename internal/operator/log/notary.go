package log

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/server/dial"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// A notary holds the log's signing keys and knows its witnesses.
type notary struct {
	origin  string
	signers []note.Signer
	// allSigners also has the keys that only witnesses know.
	allSigners []note.Signer
	witnesses  []*witness
	// former are witnesses that the config named earlier. They are no part of quorum, and are asked
	// for as long as readers count them, since a config changes before the trust root does.
	former []*witness
	quorum int
	client *http.Client
}

func newNotary(cfg Config, env serve.Env) (*notary, error) {
	signers, err := readSigners(cfg.SigningKeys, cfg.Origin)
	if err != nil {
		return nil, fmt.Errorf("signing_keys: %w", err)
	}
	return (&notary{origin: cfg.Origin, signers: signers, former: storedWitnesses(cfg, env)}).with(cfg, env)
}

// followWitnesses takes each change of the witnesses and their quorum, until ctx ends. The log's own keys change only at a start.
func (r *replica) followWitnesses(ctx context.Context) {
	r.storeWitnesses()
	type embedding interface{ LogConfig() Config }
	named := func(e embedding) serve.Outsiders {
		c := e.LogConfig()
		return serve.Outsiders{Peers: []any{c.Witnesses, c.Quorum}, Roots: c.WitnessRoots}
	}
	serve.FollowOutsiders(ctx, r.env, embedding(r.cfg), named, func(next embedding) error {
		n, err := r.latest.Load().with(next.LogConfig(), r.env)
		if err == nil {
			r.latest.Swap(n).client.CloseIdleConnections()
			r.storeWitnesses()
		}
		return err
	})
}

// with returns a notary that has n's signing keys, and the witnesses of cfg.
func (n *notary) with(cfg Config, env serve.Env) (_ *notary, err error) {
	earlier := n.all()
	n = &notary{origin: n.origin, signers: n.signers, quorum: cfg.Quorum}
	if n.allSigners, err = readSigners(cfg.WitnessOnlyKeys, n.origin, n.signers...); err != nil {
		return nil, fmt.Errorf("witness_only_keys: %w", err)
	}

	var roots []byte
	if cfg.WitnessRoots != "" {
		if roots, err = os.ReadFile(string(cfg.WitnessRoots)); err != nil {
			return nil, fmt.Errorf("witness_roots: %w", err)
		}
	}
	if n.client, err = witnessClient(roots, env); err != nil {
		return nil, fmt.Errorf("witness_roots: %s %w", cfg.WitnessRoots, err)
	}
	for i, listed := range cfg.Witnesses {
		w, err := newWitness(i, contact{listed, roots}, n.client, env.Log)
		if err != nil {
			return nil, fmt.Errorf("witnesses: %w", err)
		}
		if i := slices.IndexFunc(earlier, func(was *witness) bool { return was.key == w.key }); i >= 0 {
			w.contact.Roots = joinRoots(roots, earlier[i].contact.Roots)
		}
		n.witnesses = append(n.witnesses, w)
	}
	for _, w := range earlier {
		replaces := func(now *witness) bool { return now.key == w.key || now.url == w.url }
		if index := len(n.all()); index < checkpoint.MaxSignatures && !slices.ContainsFunc(n.witnesses, replaces) {
			former, err := formerWitness(index, w.contact, env)
			if err != nil {
				return nil, err
			}
			n.former = append(n.former, former)
		}
	}
	return n, nil
}

// witnessClient trusts the authorities in roots, or the system's if that is nil.
func witnessClient(roots []byte, env serve.Env) (*http.Client, error) {
	tlsConfig := new(tls.Config)
	if roots != nil {
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(roots) {
			return nil, errors.New("holds no certificate")
		}
	}
	// HTTP/1.1, so that a request that times out takes its connection with it.
	// A witness is another party, and may not redirect us into our own network.
	return &http.Client{
		Transport:     env.ObservePeerCertificates(&http.Transport{TLSClientConfig: tlsConfig, DialContext: dial.Context}),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, nil
}

func newWitness(index int, c contact, client *http.Client, log *slog.Logger) (*witness, error) {
	var key checkpoint.WitnessKey
	if err := key.UnmarshalText([]byte(c.Key)); err != nil {
		return nil, err
	}
	throttled := *client
	throttled.Transport, throttled.Timeout = newThrottle(client.Transport, c.RequestsPerDay), witnessTimeout
	return &witness{
		index: index, contact: c, url: strings.TrimSuffix(c.URL, "/"), key: key, limited: c.RequestsPerDay > 0,
		client: &throttled, direct: client, log: log.With("witness", key.Name()),
		status: WitnessStatus{Name: key.Name()},
	}, nil
}

// all returns the witnesses and then the former ones, each at its index.
func (n *notary) all() []*witness { return slices.Concat(n.witnesses, n.former) }

// isQuorum reports whether the witnesses at these indexes include the config's quorum.
func (n *notary) isQuorum(indexes []int) bool {
	return len(slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return i >= len(n.witnesses) })) >= n.quorum
}

// apart returns n with quiet clients of its own, for use beside a leadership.
func (n *notary) apart() *notary {
	other := *n
	all := n.all()
	for i, w := range all {
		all[i] = w.again(i, slog.New(slog.DiscardHandler))
	}
	other.witnesses, other.former = all[:len(n.witnesses)], all[len(n.witnesses):]
	return &other
}

// readSigners returns each key once, however many of the files hold it, after those that are known.
func readSigners(paths []config.Path, origin string, known ...note.Signer) ([]note.Signer, error) {
	signers := slices.Clone(known)
	for _, path := range paths {
		signer, err := readSigner(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if signer.Name() != origin {
			return nil, fmt.Errorf("%s is a key for %q, not for the origin %q", path, signer.Name(), origin)
		}
		if !slices.ContainsFunc(signers, func(s note.Signer) bool { return s.KeyHash() == signer.KeyHash() }) {
			signers = append(signers, signer)
		}
	}
	return signers, nil
}

func readSigner(path config.Path) (note.Signer, error) {
	data, err := os.ReadFile(string(path))
	if err == nil {
		data, err = config.Text(data)
	}
	if err != nil {
		return nil, err
	}
	return note.NewSigner(strings.TrimSpace(string(data)))
}

// sign signs a tree, all of whose entries must be committed. One that is not the published tree needs the consent of clears.
func (n *notary) sign(store *merkle.Store, tree merkle.Tree, published int64, settled settler) request {
	text := string(tree.Head().Text(n.origin))
	return request{
		tree: stored{tree, store}, published: uint64(published), settled: settled,
		text: text, checkpoint: signNote(text, n.signers), forWitnesses: signNote(text, n.allSigners),
	}
}

func signNote(text string, signers []note.Signer) []byte {
	signed, err := note.Sign(&note.Note{Text: text}, signers...)
	if err != nil {
		panic(err) // the text is well formed, and so are the signers' names
	}
	return signed
}
