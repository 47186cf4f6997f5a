package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/testkit/phototest"
	"larchmere.example/blindlot/internal/wire/token"
)

var questionSizes = []struct {
	name  string
	bytes int
}{{"0B", 0}, {"3KB", 3_000}, {"300KB", 300_000}, {"7MB", 7_000_000}, {"32MiB", blindlot.MaxQuestion}}

// startUnmeteredFleet starts a cluster whose one account never runs out of quota.
func startUnmeteredFleet(b *testing.B) *fleet {
	return startFleet(b, 6, func(t *topology.Topology) { t.DailyQuota = 1 << 24 })
}

// forEachSize times a way to ask, with a new question each time, and checks each answer.
// The function that it is given does any preparation, and returns the part to be timed.
func forEachSize(b *testing.B, prepare func(b *testing.B, question []byte) (ask func() string)) {
	for _, size := range questionSizes {
		b.Run(size.name, func(b *testing.B) {
			var w waits
			for b.Loop() {
				question := randomBytes(size.bytes)
				ask := prepare(b, question)
				var answer string
				if w.time(func() { answer = ask() }); answer != digest(question) {
					b.Fatalf("a wrong answer: %q", answer)
				}
			}
			w.report(b, "")
		})
	}
}

// BenchmarkLibrary times Client.Ask on a device that has asked before, with its state on disk.
func BenchmarkLibrary(b *testing.B) {
	f := startUnmeteredFleet(b)
	client := must(blindlot.New(must(blindlot.LoadConfig(f.Device())), blindlot.Options{Storage: must(blindlot.DirStorage(b.TempDir()))}))
	defer client.Close()
	must(client.Ask(b.Context(), nil))
	forEachSize(b, func(b *testing.B, question []byte) func() string {
		return func() string { return string(must(client.Ask(blindlot.WithRawBytes(b.Context()), question)).Body) }
	})
}

// BenchmarkAsk times "blindlot ask" from its start to its exit.
func BenchmarkAsk(b *testing.B) {
	f := startUnmeteredFleet(b)
	file := filepath.Join(b.TempDir(), "question")
	by := func(device func() *phone) func(*testing.B) {
		return func(b *testing.B) {
			forEachSize(b, func(b *testing.B, question []byte) func() string {
				ok(b, os.WriteFile(file, question, 0o600))
				args := device().args("--raw", "--file", file)
				return func() string { return succeed(b, args...) }
			})
		}
	}
	warm := f.phone()
	warm.ask()
	b.Run("cold", by(f.phone))
	b.Run("warm", by(func() *phone { return warm }))
}

// BenchmarkProxy times a chat completion with one image, through "blindlot proxy".
func BenchmarkProxy(b *testing.B) {
	f := startUnmeteredFleet(b)
	base := startProxy(b, f.Device())
	for _, size := range questionSizes {
		b.Run(size.name, func(b *testing.B) {
			var w waits
			for b.Loop() {
				const room = 400 // for the JSON around the image, and its tables
				image := phototest.URL(phototest.JPEG(string(randomBytes(max(0, size.bytes-room) * 3 / 4))))
				body := fmt.Appendf(nil, `{"model":"m","messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"%s"}}]}]}`, image)
				var reply []byte
				w.time(func() {
					reply = post(b, http.DefaultClient, base+"/chat/completions", "application/json", rand.Text(), body)
				})
				if !bytes.Contains(reply, []byte(digest([]byte(image)))) {
					b.Fatalf("a wrong answer: %s", reply)
				}
			}
			w.report(b, "")
		})
	}
}

// BenchmarkIssuance times blinding, a request on a new connection, and verifying the tokens.
func BenchmarkIssuance(b *testing.B) {
	f := startUnmeteredFleet(b)
	key := must(token.ParsePublicKey(f.wire().view.Manifest().Token.Key))
	var device struct {
		JWT string `json:"account_token"`
	}
	ok(b, json.Unmarshal(must(os.ReadFile(f.Device())), &device))
	client, url := f.public(), f.root().Issuers[0]+"/v1/token-request"
	for _, n := range []int{1, 16, 100, token.MaxBatch} {
		b.Run(fmt.Sprint("tokens=", n), func(b *testing.B) {
			var w waits
			for b.Loop() {
				w.time(func() {
					request := must(token.NewRequest(key, n))
					if got := len(must(request.Finalize(post(b, client, url, token.BatchRequestType, device.JWT, request.Body())))); got != n {
						b.Fatalf("%d tokens", got)
					}
				})
			}
			w.report(b, "")
		})
	}
}

func post(b *testing.B, client *http.Client, url, contentType, bearer string, body []byte) []byte {
	req := must(http.NewRequestWithContext(b.Context(), http.MethodPost, url, bytes.NewReader(body)))
	req.Header = http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer " + bearer}}
	resp, err := client.Do(req)
	ok(b, err)
	defer resp.Body.Close()
	reply := must(io.ReadAll(resp.Body))
	if resp.StatusCode != http.StatusOK {
		b.Fatalf("%s: %s", resp.Status, reply)
	}
	return reply
}
