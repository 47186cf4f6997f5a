package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func init() {
	register(command{
		name:    "provision keys",
		usage:   "--topology F --dir D --party P",
		summary: "Make one party's secrets and public files",
		run: func(_ context.Context, args []string) error {
			return runProvision(newFlags("provision keys"), args, true, func(f provision.Folder, t *topology.Topology, p provision.Party) error {
				return provision.Keys(f, t, p, provision.Options{Note: noteProvision})
			})
		},
	})
	register(command{
		name:    "provision machines",
		usage:   "--topology F --dir D --party P [--renew] [--config C] [--fleet-down]",
		summary: "Make or update the configs and keys of one party's machines",
		run: func(ctx context.Context, args []string) error {
			fs := newFlags("provision machines")
			opts := provisionOptions(fs)
			rootFile := fleetFlags(fs, opts)
			return runProvision(fs, args, true, func(f provision.Folder, t *topology.Topology, p provision.Party) error {
				if err := reachFleet(ctx, f, *rootFile, opts); err != nil {
					return err
				}
				return provision.Machines(f, t, p, *opts)
			})
		},
	})
	registerRotation("provision rotate", "Make a party's next key, and keep the old one beside it", provision.Introduce, provision.RotateKey)
	registerRotation("provision activate", "Put a new TLS authority or digest key to use, once every server has it", provision.Activate, nil)
	registerRotation("provision retire", "Delete the old key that a rotation kept", provision.Retire, provision.RetireKey)
	register(command{
		name:    "provision all",
		usage:   "--topology F --dir D [--renew]",
		summary: "Do every party's provisioning in one folder, for development",
		run: func(_ context.Context, args []string) error {
			fs := newFlags("provision all")
			opts := provisionOptions(fs)
			return runProvision(fs, args, false, func(f provision.Folder, t *topology.Topology, _ provision.Party) error {
				return provision.All(f, t, *opts)
			})
		},
	})
}

// registerRotation adds one step of a rotation. signing takes it for the log's or
// the hardware authority's key, and is nil if those need no such step.
func registerRotation(name, summary string, stage provision.Stage, signing func(provision.Folder, *topology.Topology, provision.Party, provision.Options) error) {
	const usage = "--topology F --dir D --party P [--key tls|digest] [--config C] [--fleet-down]"
	register(command{name: name, usage: usage, summary: summary, run: func(ctx context.Context, args []string) error {
		fs := newFlags(name)
		key := fs.String("key", "", "tls for the party's TLS authority, or digest for the ledger's digest `key` (default: the log's or the hardware authority's)")
		opts := provision.Options{Note: noteProvision}
		rootFile := fleetFlags(fs, &opts)
		return runProvision(fs, args, true, func(f provision.Folder, t *topology.Topology, p provision.Party) error {
			switch err := reachFleet(ctx, f, *rootFile, &opts); {
			case err != nil:
				return err
			case *key != "":
				return onceUnused(nodesLag, func() error { return provision.Advance(f, t, p, provision.StagedKey(*key), stage, opts) })
			case signing == nil:
				return usageError("--key is required")
			}
			return onceUnused(relaysLag, func() error { return signing(f, t, p, opts) })
		})
	}})
}

func fleetFlags(fs *flag.FlagSet, opts *provision.Options) (rootFile *string) {
	fs.BoolVar(&opts.FleetDown, "fleet-down", false, "go on if the fleet cannot be asked whether this folder is the newest")
	return fs.String("config", "", "a `file` with a trust root whose relays answer, to ask which keys the fleet uses (default: the first trust root)")
}

// reachFleet gives opts its ways to ask the fleet: through the relays of the trust root in a file, or of the folder's first.
// A file that cannot be read is an error, and does not pass for a fleet that is down.
func reachFleet(ctx context.Context, f provision.Folder, rootFile string, opts *provision.Options) error {
	if rootFile != "" {
		if _, err := rootfile.Load(rootFile); err != nil {
			return err
		}
	}
	const patience = 3 * time.Second
	opts.Fleet = func() (provision.InForce, error) {
		s, err := newestSnapshot(ctx, cmp.Or(rootFile, f.FirstRoot()))
		if err != nil {
			return provision.InForce{}, err
		}
		return provision.InForceAt(s)
	}
	opts.Ledger = func(files mtls.Files, replicas []serve.Endpoint) ([]ledger.Known, error) {
		id, err := mtls.Load(files)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return ledger.AskKnown(ctx, id, replicas)
	}
	opts.Certificate = func(addr string) (shown *x509.Certificate) {
		// The handshake ends before anything is sent, and the certificate is only looked at.
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: patience}, Config: &tls.Config{
			MinVersion: tls.VersionTLS13, InsecureSkipVerify: true,
			VerifyConnection: func(s tls.ConnectionState) error { shown = s.PeerCertificates[0]; return errors.ErrUnsupported },
		}}
		_, _ = dialer.DialContext(ctx, "tcp", addr)
		return shown
	}
	opts.Handshake = func(url string, authorities *x509.CertPool) error {
		config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authorities}
		_, err := serve.Get(ctx, &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}, url)
		return err
	}
	return nil
}

// Relays take relaysLag to learn of a trust root that has just been published, and servers and nodes theirs to show a certificate that has just been copied.
const relaysLag, serversLag, nodesLag = 5 * time.Second, 15 * time.Second, 80 * time.Second

// onceUnused repeats a step for as long as the fleet may take to stop using an old key.
func onceUnused(lag time.Duration, step func() error) error {
	for began := time.Now(); ; time.Sleep(lag / 20) {
		if err := step(); !errors.Is(err, provision.ErrStillInUse) || time.Since(began) > lag {
			return err
		}
	}
}

func noteProvision(text string) { fmt.Fprintln(os.Stderr, "note:", text) }

func provisionOptions(fs *flag.FlagSet) *provision.Options {
	opts := &provision.Options{Note: noteProvision}
	fs.BoolVar(&opts.NewKeys, "renew", false, "replace every certificate and its key, so that every machine needs its new folder")
	return opts
}

func runProvision(fs *flag.FlagSet, args []string, oneParty bool, step func(provision.Folder, *topology.Topology, provision.Party) error) error {
	file := fs.String("topology", "", "the topology `file`")
	dir := fs.String("dir", "", "the `folder` that holds the secrets and gets the results")
	required, party := []string{"topology", "dir"}, ""
	if oneParty {
		fs.StringVar(&party, "party", "", "app, hardware, operator, relays, or a witness's `name`")
		required = append(required, "party")
	}
	if err := parseOnlyFlags(fs, args, required...); err != nil {
		return err
	}
	t, err := topology.Load(*file)
	if err != nil {
		return err
	}
	folder, err := provision.NewFolder(*dir)
	if err != nil {
		return err
	}
	if party == "" || provision.Party(party) == provision.Operator {
		if err := checkLogNames(context.Background(), folder, t); err != nil {
			return err
		}
	}
	return step(folder, t, provision.Party(party))
}
