package log

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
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
	origin    string
	signers   []note.Signer
	witnesses []*witness
	client    *http.Client
}

func newNotary(cfg Config, env serve.Env) (*notary, error) {
	n := &notary{origin: cfg.Origin}
	for _, path := range cfg.SigningKeys {
		signer, err := readSigner(path)
		if err != nil {
			return nil, fmt.Errorf("signing_keys: %s: %w", path, err)
		}
		if signer.Name() != cfg.Origin {
			return nil, fmt.Errorf("signing_keys: %s is a key for %q, not for the origin %q", path, signer.Name(), cfg.Origin)
		}
		n.signers = append(n.signers, signer)
	}

	tlsConfig := new(tls.Config)
	if cfg.WitnessRoots != "" {
		pem, err := os.ReadFile(string(cfg.WitnessRoots))
		if err != nil {
			return nil, fmt.Errorf("witness_roots: %w", err)
		}
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("witness_roots: %s holds no certificate", cfg.WitnessRoots)
		}
	}
	// HTTP/1.1, so that a request that times out takes its connection with it.
	// A witness is another party, and may not redirect us into our own network.
	n.client = &http.Client{
		Transport:     env.ObservePeerCertificates(&http.Transport{TLSClientConfig: tlsConfig, DialContext: dial.Context}),
		Timeout:       witnessTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	for i, w := range cfg.Witnesses {
		var key checkpoint.WitnessKey
		if err := key.UnmarshalText([]byte(w.Key)); err != nil {
			return nil, fmt.Errorf("witnesses: %w", err)
		}
		n.witnesses = append(n.witnesses, &witness{
			index: i, url: strings.TrimSuffix(w.URL, "/") + "/add-checkpoint", key: key,
			client: n.client, log: env.Log.With("witness", key.Name()),
			status: WitnessStatus{Name: key.Name()},
		})
	}
	return n, nil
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

// sign signs a tree, all of whose entries must be committed.
func (n *notary) sign(tree merkle.Tree) request {
	text := string(tree.Head().Text(n.origin))
	signed, err := note.Sign(&note.Note{Text: text}, n.signers...)
	if err != nil {
		panic(err) // the text is well formed, and so are the signers' names
	}
	return request{tree: tree, text: text, checkpoint: signed}
}
