package witness

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func TestMain(m *testing.M) { simhost.Main(m) }

// A cluster is seven real witnesses on loopback, which simhost.Run simulates. The test plays the log, whose
// own Witnesses are emptied.
type cluster struct {
	*viewtest.Fleet
	t       testing.TB
	client  *http.Client
	configs []Config
	seeds   [][32]byte
	envs    [7]serve.Env
	stops   [7]func()
}

var everyone = []int{0, 1, 2, 3, 4, 5, 6}

func newCluster(t testing.TB) *cluster {
	c := &cluster{Fleet: viewtest.NewFleet(10, time.Now()), t: t}
	c.Log.Witnesses, c.Root.Witnesses = nil, nil
	dir := t.TempDir()
	write := func(name string, data []byte) config.Path {
		os.WriteFile(filepath.Join(dir, name), data, 0o600)
		return config.Path(filepath.Join(dir, name))
	}
	authority, _ := authority.New("witnesses")
	cert, key, _ := authority.IssuePublic([]string{"127.0.0.1"}, time.Hour)
	var peers []Peer
	for i := range everyone {
		name, seed := fmt.Sprint("witness-", i), viewtest.Seed()
		cfg := Config{
			Config: serve.Config{Name: name, DataDir: config.Path(filepath.Join(dir, name))},
			Public: serve.PublicTLS{Listen: mtlstest.FreeAddr(t), Cert: write("cert", cert), Key: write("key", key)},
			Key:    write(name+".key", hex.AppendEncode(nil, seed[:])), PeerRoots: write("roots", authority.CertPEM),
			Origin: c.Log.Origin, LogKeys: c.Root.Log.Keys,
		}
		public := notesign.NewWitnessSigner(name, seed).Key()
		peers = append(peers, Peer{"https://" + cfg.Public.Listen, public})
		c.configs, c.seeds, c.Root.Witnesses = append(c.configs, cfg), append(c.seeds, seed), append(c.Root.Witnesses, public)
	}
	for i := range c.configs {
		c.configs[i].Peers = peers
		if err := Create(simhost.Context(t), c.configs[i]); err != nil {
			t.Fatal(err)
		}
	}
	c.client, _ = peerClient(c.configs[0])
	c.client.Transport.(*http.Transport).DialContext = simhost.Dialer(t)
	t.Cleanup(func() { c.stop(everyone...) })
	c.start(everyone...)
	c.await(everyone...)
	return c
}

func (c *cluster) start(members ...int) {
	for _, i := range members {
		env := simhost.NewEnv(c.t, "witness")
		env.Log = slog.New(slog.DiscardHandler)
		ctx, cancel := context.WithCancel(env.Background())
		done := make(chan error)
		go func() { done <- Run(ctx, c.configs[i], env) }()
		c.envs[i], c.stops[i] = env, func() {
			cancel()
			if err := <-done; err != nil {
				c.t.Error(err)
			}
		}
		c.eventually(func() bool { status, _ := c.post(i, ""); return status != 0 })
	}
}

func (c *cluster) stop(members ...int) {
	for _, i := range members {
		if c.stops[i] != nil {
			c.stops[i]()
			c.stops[i] = nil
		}
	}
}

func (c *cluster) eventually(holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatal("timed out")
		}
	}
}

// await waits until each has caught up or halted.
func (c *cluster) await(members ...int) {
	c.t.Helper()
	for _, i := range members {
		c.eventually(func() bool {
			err := c.envs[i].Readiness()
			return err == nil || strings.Contains(err.Error(), "halted")
		})
	}
}

func (c *cluster) post(i int, body string) (status int, reply string) {
	resp, err := c.client.Post(c.configs[i].Peers[i].URL+"/add-checkpoint", "", strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	data, _ := io.ReadAll(resp.Body)
	if resp.StatusCode == http.StatusConflict && resp.Header.Get("Content-Type") != "text/x.tlog.size" {
		c.t.Errorf("a 409 of type %s", resp.Header.Get("Content-Type"))
	}
	return resp.StatusCode, string(data)
}

func addRequest(log *viewtest.Log, old uint64) string {
	var b bytes.Buffer
	fmt.Fprintf(&b, "old %d\n", old)
	_, hashes := log.Contents()
	proof, _ := tlog.ProveTree(int64(hashes.Size()), int64(old), hashes)
	for _, h := range proof {
		fmt.Fprintln(&b, h)
	}
	return b.String() + "\n" + string(log.Note(time.Now()))
}

// cosign asks the members as a log does, following each 409, and returns what they sign.
func (c *cluster) cosign(log *viewtest.Log, members ...int) (got []checkpoint.Cosignature) {
	for _, i := range members {
		for old, try := uint64(0), 0; try < 8; try++ {
			status, reply := c.post(i, addRequest(log, old))
			if status == http.StatusOK {
				n, err := checkpoint.ParseNote(append(log.Note(time.Now()), reply...))
				if err != nil || !c.Root.Witnesses[i].Verify(n.Text, n.Cosignatures[0]) {
					c.t.Fatalf("reply %q: %v", reply, err)
				}
				got = append(got, n.Cosignatures[0])
			}
			if status != http.StatusConflict {
				break
			}
			old, _ = strconv.ParseUint(strings.TrimSuffix(reply, "\n"), 10, 64)
		}
	}
	return got
}

func (c *cluster) want(n int, log *viewtest.Log, members ...int) {
	c.t.Helper()
	if got := len(c.cosign(log, members...)); got != n {
		c.t.Fatalf("%d of witnesses %v cosigned size %d, want %d", got, members, log.Size(), n)
	}
}

// grow appends n manifests that no other call makes.
func grow(log *viewtest.Log, n int) *viewtest.Log {
	for range n {
		log.Update(func(m *manifest.Manifest) { seed := viewtest.Seed(); m.Extensions = manifest.Extensions{255: seed[:]} })
	}
	return log
}
