package interop

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

const stockPath = "/tenants/7/relay"

// stockRelay is all that a bought relay does: it takes POSTs at one URL, and passes their bodies and media type to one other.
const stockRelay = `
	location = ` + stockPath + ` {
		limit_except POST { deny all; }
		client_max_body_size 34m;
		proxy_http_version 1.1;
		proxy_request_buffering off;
		proxy_buffering off;
		proxy_pass_request_headers off;
		proxy_set_header Content-Type $content_type;
		proxy_ssl_protocols TLSv1.3;
		proxy_ssl_certificate tls.pem;
		proxy_ssl_certificate_key tls.pem;
		proxy_pass https://%s/v1/ohttp;
	}`

// stockCache keeps whatever its origin says may be kept, as a CDN does.
const stockCache = `
	location / {
		proxy_cache cache;
		proxy_ssl_protocols TLSv1.3;
		proxy_pass %s;
	}`

// A stockServer is an nginx with one location, which logs each request.
type stockServer struct {
	dir, addr string
	cmd       *exec.Cmd
}

func newStockServer(t testing.TB, c *cluster, location string) *stockServer {
	need(t, "nginx")
	s := &stockServer{dir: t.TempDir(), addr: mtlstest.FreeAddr(t)}
	check(t, os.CopyFS(s.dir, os.DirFS(c.machineDir("relay"))))
	conf := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
		http {
			client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
			proxy_cache_path cache keys_zone=cache:1m;
			log_format brief '$request_method $uri $content_type $upstream_cache_status';
			access_log requests brief;
			server { listen %s ssl http2; ssl_protocols TLSv1.3; ssl_certificate public.pem; ssl_certificate_key public.pem; %s }
		}`, s.addr, location)
	check(t, os.WriteFile(filepath.Join(s.dir, "nginx.conf"), []byte(conf), 0o600))
	s.start(t)
	return s
}

func (s *stockServer) start(t testing.TB) {
	s.cmd = exec.Command("nginx", "-p", s.dir, "-e", "stderr", "-c", "nginx.conf")
	startServer(t, s.cmd, s.addr)
}

func (s *stockServer) requests() string {
	return string(must(os.ReadFile(filepath.Join(s.dir, "requests"))))
}

func stockServers(t testing.TB, c *cluster) (relay, cache *stockServer) {
	return newStockServer(t, c, fmt.Sprintf(stockRelay, c.processes("gateway")[0].Addr)), newStockServer(t, c, fmt.Sprintf(stockCache, c.Relays[0]))
}

// stockDevice returns the cluster's device.json, with only those two servers in place of its relays.
func stockDevice(c *cluster, relayAddr, cacheAddr string) (device map[string]any) {
	must(0, json.Unmarshal(must(os.ReadFile(c.Device)), &device))
	device["relays"] = []string{"https://" + relayAddr + stockPath}
	device["extensions"].(map[string]any)["views"] = []string{"https://" + cacheAddr + "/v1/view"}
	return device
}

func stockConfig(c *cluster, relayAddr, cacheAddr string) *blindlot.Config {
	return must(blindlot.ParseConfig(must(json.Marshal(stockDevice(c, relayAddr, cacheAddr)))))
}

func TestAnAnswerStreamsAndResumesThroughARelayThatOnlyForwards(t *testing.T) {
	need(t, "nginx")
	c := echoCluster(t)
	relay, cache := stockServers(t, c)
	cfg := stockConfig(c, relay.addr, cache.addr)
	client := must(blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage()}))
	defer client.Close()

	// The model repeats these words without end, one each 5 ms or slower, so an answer that began again would show.
	words := []string{"Echo:", "endless"}
	for i := range 20_000 {
		words = append(words, fmt.Sprint(i))
	}
	asked := time.Now()
	stream, err := client.Stream(t.Context(), []byte(strings.Join(words[1:], " ")))
	check(t, err)
	defer stream.Close()
	answer, read := bufio.NewReader(stream), 0
	readTo := func(count int) {
		for ; read < count; read++ {
			if word, err := answer.ReadString(' '); word != words[read%len(words)]+" " {
				t.Fatalf("word %d is %q, %v", read, word, err)
			}
		}
	}
	readTo(10)
	check(t, relay.cmd.Process.Kill())
	relay.cmd.Wait()
	writtenAtMost := int(time.Since(asked) / (5 * time.Millisecond))
	relay.start(t)
	readTo(writtenAtMost + 100)
	stream.Close()
	if stream.Attempts != 1 || stream.Draws != 1 {
		t.Errorf("resuming took %d attempts and %d draws", stream.Attempts, stream.Draws)
	}

	photo := "photo " + strings.Repeat("x", 300<<10)
	client.PrepareAsk([]byte(photo))
	if a, err := client.Ask(t.Context(), []byte(photo)); err != nil || string(a.Body) != "Echo: "+photo+" " {
		t.Errorf("a large question: %v", err)
	}
	for request := range strings.Lines(relay.requests()) {
		if !strings.HasPrefix(request, "POST "+stockPath+" message/ohttp-") {
			t.Errorf("the relay was sent %s", request)
		}
	}

	monitorsConfig := filepath.Join(t.TempDir(), "device.json")
	writeJSON(t, monitorsConfig, stockDevice(c, relay.addr, cache.addr))
	check(t, run(".", binary(t), "monitor", "--config", monitorsConfig, "--state", t.TempDir(), "--once"))

	// New phones ask for the same URL, so the cache soon answers one by itself.
	for phones := 0; !strings.Contains(cache.requests(), "GET /v1/view - HIT"); phones++ {
		if phones == 50 {
			t.Fatalf("no view came from the cache:\n%s", cache.requests())
		}
		phone := must(blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage()}))
		check(t, phone.Refresh(t.Context()))
		phone.Close()
	}
}

// slowLink returns the address of a link to addr on which a round trip, and so a TCP handshake, takes the given time.
func slowLink(b *testing.B, addr string, trip time.Duration) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	b.Cleanup(func() { l.Close() })
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far := must(net.Dial("tcp", addr))
			time.AfterFunc(trip, func() { delay(far, near, trip/2) })
			go delay(near, far, trip/2)
		}
	}()
	return l.Addr().String()
}

func delay(to, from net.Conn, by time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	onTheWay := make(chan packet, 1024)
	go func() {
		defer to.Close()
		for p := range onTheWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(onTheWay)
	for {
		buf := make([]byte, 32<<10)
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		onTheWay <- packet{buf[:n], time.Now().Add(by)}
	}
}

// BenchmarkStockRelay counts the round trips to an answer through a relay that only forwards. Run it with -benchtime 1x: it takes two minutes.
func BenchmarkStockRelay(b *testing.B) {
	const trip = 60 * time.Millisecond
	c := runningCluster(b)
	relay, cache := stockServers(b, c)
	cfg, storage := stockConfig(c, slowLink(b, relay.addr, trip), slowLink(b, cache.addr, trip)), blindlot.MemoryStorage()
	var client *blindlot.Client
	restart := func() {
		if client != nil {
			client.Close()
		}
		client = must(blindlot.New(cfg, blindlot.Options{Storage: storage}))
	}
	var turns []map[string]string
	ask := func(name string, newChat bool) {
		if newChat {
			turns = nil
		}
		turns = append(turns, map[string]string{"role": "user", "content": name})
		start := time.Now()
		resp := must((&http.Client{Transport: client}).Post("https://any.invalid/v1/chat/completions", "application/json",
			strings.NewReader(string(must(json.Marshal(map[string]any{"messages": turns}))))))
		b.ReportMetric(float64(time.Since(start))/float64(trip), name)
		io.Copy(io.Discard, resp.Body)
		resp.Body.Close()
		turns = append(turns, map[string]string{"role": "assistant", "content": builtinAnswer([]byte(name))})
	}
	for b.Loop() {
		restart()
		check(b, client.Refill(b.Context()))
		restart()
		ask("trips-just-started", true)
		time.Sleep(2 * time.Second)
		ask("trips-turn-after-2s", false)
		time.Sleep(26 * time.Second)
		ask("trips-turn-after-26s", false)
		time.Sleep(10 * time.Second)
		ask("trips-connected", true)
		time.Sleep(35 * time.Second)
		ask("trips-idle-35s", true)
		client.NetworkChanged()
		client.Prepare()
		time.Sleep(2 * time.Second)
		ask("trips-prepared", true)
	}
	client.Close()
}
