package interop

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
)

func (c *cluster) machineDir(role string) string {
	return filepath.Join(c.Dir, "machines", c.processes(role)[0].Name)
}

// startNginx does what the shipped config's comment tells a relay's operator to do, and
// returns the relay's URL.
func startNginx(t *testing.T, c *cluster, gateways ...string) string {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("this test needs nginx on PATH")
	}
	dir, addr := t.TempDir(), mtlstest.FreeAddr(t)
	must(0, os.CopyFS(dir, os.DirFS(c.machineDir("relay"))))
	conf := strings.Replace(string(must(os.ReadFile("../deploy/nginx-relay.conf"))), "listen 443", "listen "+addr, 1)
	conf = regexp.MustCompile(`server 192\.0\.2\.10:7000(.*\n).*\n`).ReplaceAllString(conf, "server "+strings.Join(gateways, "${1}server ")+"${1}")
	must(0, os.WriteFile(filepath.Join(dir, "nginx-relay.conf"), []byte(conf), 0o600))
	startServer(t, exec.Command(nginx, "-p", dir, "-e", "stderr", "-c", "nginx-relay.conf", "-g", "daemon off; master_process off;"), addr)
	return "https://" + addr
}

func TestNginxAsTheRelay(t *testing.T) {
	c := runningCluster(t)
	gateways := []string{mtlstest.FreeAddr(t)} // a dead one, which nginx must pass over
	for _, p := range c.processes("gateway") {
		gateways = append(gateways, p.Addr)
	}
	relay := startNginx(t, c, gateways...)

	var device map[string]any
	must(0, json.Unmarshal(must(os.ReadFile(c.Device)), &device))
	device["relays"] = []string{relay}
	dir := t.TempDir()
	config, file := filepath.Join(dir, "device.json"), filepath.Join(dir, "question")
	must(0, os.WriteFile(config, must(json.Marshal(device)), 0o600))
	for _, size := range []int{0, 1000, 32 << 20} {
		question := make([]byte, size)
		rand.Read(question)
		must(0, os.WriteFile(file, question, 0o600))
		out, err := exec.Command(binary(t), "ask", "--config", config, "--state", filepath.Join(dir, "state"), "--raw", "--file", file).CombinedOutput()
		if err != nil || strings.TrimSpace(string(out)) != builtinAnswer(question) {
			t.Errorf("%d bytes: %v\n%s", size, err, out)
		}
	}
	testOutsider(t, relay)
}

// nginxBefore starts nginx as the relay of a mock gateway. It lists that twice, since nginx never bars an only server.
func nginxBefore(t *testing.T, serve http.HandlerFunc) (relay string, client *http.Client) {
	c, gateway := runningCluster(t), httptest.NewUnstartedServer(serve)
	pair := filepath.Join(c.machineDir("gateway"), "tls.pem")
	gateway.TLS = &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(pair, pair))}, ClientAuth: tls.RequireAnyClientCert}
	gateway.StartTLS()
	t.Cleanup(gateway.Close)
	return startNginx(t, c, gateway.Listener.Addr().String(), gateway.Listener.Addr().String()), c.httpClient(t)
}

func TestKnownIssueNginxShowsAGatewayThePhonesTreeSize(t *testing.T) {
	relay, client := nginxBefore(t, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.URL.RawQuery) })
	resp := must(client.Get(relay + "/v1/view?size=4711&root=1"))
	defer resp.Body.Close()
	if seen := string(must(io.ReadAll(resp.Body))); !strings.Contains(seen, "4711") {
		t.Fatalf("the gateway saw %q: make this an ordinary test", seen)
	}
	t.Skip("expected to fail: nginx holds no hashes, and must ask for the proof from that size")
}

func TestNginxPassesOnNothingOfThePhone(t *testing.T) {
	release := make(chan struct{})
	relay, client := nginxBefore(t, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		r.Header.Del("Content-Length")
		fmt.Fprintln(w, r.Host, r.URL, slices.Sorted(maps.Keys(r.Header)), r.Header.Get("Content-Type"))
		if r.Method == http.MethodPost {
			w.(http.Flusher).Flush()
			<-release // so that the test hangs if nginx holds chunks back
		}
	})
	defer close(release)

	for _, call := range []struct{ method, target, mediaType, want string }{
		{http.MethodPost, exchange.OHTTPPath + "?user=ada", ohttp.Chunked.RequestType(), "/v1/ohttp [Content-Type] message/ohttp-chunked-req"},
		{http.MethodPost, exchange.OHTTPPath, "message/ohttp-req; user=ada", "/v1/ohttp [] "},
		{http.MethodGet, "/v1/view?user=ada&size=7&root=1", "", "/v1/view?size=7&root=1 [] "},
		{http.MethodGet, "/log/checkpoint?user=ada", "", "/log/checkpoint [] "},
	} {
		r := must(http.NewRequest(call.method, relay+call.target, strings.NewReader("sealed")))
		for _, name := range []string{"Cookie", "User-Agent", "Authorization", "X-Forwarded-For", "Forwarded", "Accept-Language", "X-Device"} {
			r.Header.Set(name, "ada")
		}
		r.Header.Set("Content-Type", call.mediaType)
		resp := must(client.Do(r))
		want := "gateway.invalid " + call.want + "\n"
		got := make([]byte, len(want))
		if io.ReadFull(resp.Body, got); string(got) != want {
			t.Errorf("%s: the gateway saw %q, want %q", call.target, got, want)
		}
		resp.Body.Close()
	}
}

func TestNginxUsesItsGatewaysAsSoonAsTheyAreBack(t *testing.T) {
	var back atomic.Bool
	relay, client := nginxBefore(t, func(http.ResponseWriter, *http.Request) {
		if !back.Load() {
			panic(http.ErrAbortHandler)
		}
	})
	for _, want := range []int{http.StatusBadGateway, http.StatusBadGateway, http.StatusBadGateway, http.StatusOK} {
		back.Store(want == http.StatusOK)
		resp := must(client.Post(relay+exchange.OHTTPPath, "message/ohttp-req", strings.NewReader("a resume")))
		if resp.Body.Close(); resp.StatusCode != want {
			t.Errorf("got %s, want %d", resp.Status, want)
		}
	}
}
