package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
)

var epoch = manifest.LedgerEpoch{Kind: manifest.Tokens, Number: 1, Shards: []uint16{0}}

// A job is what a child process is to do: spend if Spender is set, and else vote.
type job struct {
	options
	Spender bool
	Config  ledger.Config
	// Log is the address of the stand-in for the log.
	Log string
}

// child runs until its standard input closes, so that none outlives the command.
func child(ctx context.Context, text string) error {
	var j job
	if err := json.Unmarshal([]byte(text), &j); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	env := serve.NewEnv(j.Config.Name)
	env.Log = slog.New(slog.DiscardHandler)
	if j.Spender || j.Design == "raft" {
		runtime.GOMAXPROCS(1)
	}
	if j.Spender {
		return spender(ctx, j, env)
	}
	go serve.Admin(ctx, j.Config.Admin, env) //nolint:errcheck // the parent notices
	if j.Design == "raft" {
		return runRaft(ctx, j.Config, env)
	}
	return ledger.ServeAlone(ctx, j.Config, env, &remoteLog{url: j.Log, shard: j.Config.Shard, record: lives.Record{Required: true}, changed: make(chan struct{})})
}

type process struct {
	job   job
	cmd   *exec.Cmd
	stdin io.Closer
	out   io.Reader
}

func (p *process) start() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	text, err := json.Marshal(p.job)
	if err != nil {
		return err
	}
	p.cmd = exec.Command(self, "child", string(text))
	p.cmd.Stderr = os.Stderr
	if p.stdin, err = p.cmd.StdinPipe(); err != nil {
		return err
	}
	if p.out, err = p.cmd.StdoutPipe(); err != nil {
		return err
	}
	return p.cmd.Start()
}

func (p *process) kill() {
	if p.cmd != nil && p.cmd.Process != nil {
		_, _ = p.cmd.Process.Kill(), p.cmd.Wait() // it may have ended already
	}
}

func (p *process) get(path string) (*http.Response, error) {
	return (&http.Client{Timeout: 5 * time.Second}).Get("http://" + p.job.Config.Admin + path)
}

func (p *process) awaitReady(ctx context.Context) error {
	for deadline := time.Now().Add(10 * time.Minute); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if resp, err := p.get("/readyz"); err == nil {
			if resp.Body.Close(); resp.StatusCode == http.StatusOK {
				return nil
			}
		}
	}
	return fmt.Errorf("%s did not become ready", p.job.Config.Name)
}

// metric returns zero if the replica does not answer.
func (p *process) metric(name string) float64 {
	resp, err := p.get("/metrics")
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		if text, ok := strings.CutPrefix(lines.Text(), name+" "); ok {
			value, _ := strconv.ParseFloat(text, 64)
			return value
		}
	}
	return 0
}

type cluster struct {
	dir      string
	log      *httptest.Server
	replicas []*process
	spenders []*process
}

// newCluster provisions a shard and its spenders, and starts nothing.
func newCluster(o options) (c *cluster, err error) {
	authority, err := authority.New("bench")
	if err != nil {
		return nil, err
	}
	c = &cluster{log: serveLog()}
	if c.dir, err = os.MkdirTemp(o.Dir, "ledger-bench-"); err != nil {
		return nil, err
	}
	write := func(name string, data []byte) config.Path {
		path := filepath.Join(c.dir, name)
		err = errors.Join(err, os.WriteFile(path, data, 0o600))
		return config.Path(path)
	}
	var held []net.Listener
	address := func() string {
		l, e := net.Listen("tcp", "127.0.0.1:0")
		if err = errors.Join(err, e); e != nil {
			return ""
		}
		held = append(held, l)
		return l.Addr().String()
	}
	shared := ledger.Config{DigestKeys: []ledger.DigestKey{{File: write("digest.key", []byte(strings.Repeat("3c", 32)))}}}
	shared.Shard.Replicas, c.replicas = make([]serve.Endpoint, o.Replicas), make([]*process, o.Replicas)
	for i := range shared.Shard.Replicas {
		shared.Shard.Replicas[i] = serve.Endpoint{Name: fmt.Sprint("ledger-", i), Addr: address()}
	}
	trusted := []mtls.AuthorityFile{{Cert: write("ca.pem", authority.CertPEM), Roles: []mtls.Role{mtls.Ledger, mtls.Gateway}}}
	provision := func(role mtls.Role, name, listen string) *process {
		cert, key, e := authority.Issue(mtls.Peer{Role: role, Name: name}, 24*time.Hour)
		err = errors.Join(err, e)
		cfg := shared
		cfg.Config = serve.Config{
			Name: name, Listen: listen, Admin: address(), DataDir: config.Path(filepath.Join(c.dir, name)),
			TLS: mtls.Files{Cert: write(name+".pem", cert), Key: write(name+".key", key), Authorities: trusted},
		}
		return &process{job: job{o, role == mtls.Gateway, cfg, c.log.URL}}
	}
	for i, e := range shared.Shard.Replicas {
		c.replicas[i] = provision(mtls.Ledger, e.Name, e.Addr)
		err = errors.Join(err, ledger.Create(c.replicas[i].job.Config))
	}
	for i := range o.Spenders {
		c.spenders = append(c.spenders, provision(mtls.Gateway, fmt.Sprint("gateway-", i), ""))
	}
	for _, l := range held {
		l.Close()
	}
	if err != nil {
		c.close()
	}
	return c, err
}

func (c *cluster) startReplicas(ctx context.Context) error {
	for _, p := range c.replicas {
		if err := p.start(); err != nil {
			return err
		}
	}
	for _, p := range c.replicas {
		if err := p.awaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) close() {
	for _, p := range append(c.spenders, c.replicas...) {
		p.kill()
	}
	c.log.Close()
	os.RemoveAll(c.dir)
}
