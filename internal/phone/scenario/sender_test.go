package scenario

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/chat"
)

// sharesSeats has one sender stop three requests, and another then send the same under new names. It reports whether each went to the first one's seat.
func sharesSeats(t *testing.T, path string, first, second sender) (shared bool) {
	simulateChats(t, 300, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = fabrictest.AtOnce(func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			return errors.Join(sayOK(ctx, q, write), sleep.For(ctx, 10*time.Second))
		})
		seatOf := func(from sender, text string) uint32 {
			p.fillWallet()
			defer p.settle()
			request := message{"input": text}
			if path == chat.Path {
				request = message{"messages": []message{says("user", text)}}
			}
			if path != chat.EmbeddingsPath {
				request["stream"] = true
			}
			maps.Copy(request, from.fields)
			body, _ := json.Marshal(request)
			req, _ := http.NewRequestWithContext(blindlot.WithChat(t.Context(), rand.Text()), http.MethodPost, path, bytes.NewReader(body))
			maps.Copy(req.Header, from.header)
			resp, err := p.RoundTrip(req)
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			details, _ := blindlot.DetailsOf(resp)
			return details.Seat
		}
		shared = true
		for i := range 3 {
			text := fmt.Sprint("I have measles ", i)
			shared = seatOf(first, text) == seatOf(second, text) && shared
		}
	})
	return shared
}

func TestOnlyItsOwnSendersRetryGoesToAStoppedRequestsSeat(t *testing.T) {
	header := func(name, value string) sender { return sender{header: http.Header{name: {value}}} }
	field := func(name, value string) sender { return sender{fields: message{name: value}} }
	jwt := func(claims string) sender {
		return header("Authorization", "Bearer eyJ9."+base64.RawURLEncoding.EncodeToString([]byte(claims))+"."+rand.Text())
	}
	type pair struct {
		path          string
		first, second sender
		same          bool
	}
	pairs := map[string]pair{
		"a renewed JWT":           {chat.Path, jwt(`{"sub":"ann","exp":1}`), jwt(`{"exp":2,"sub":"ann"}`), true},
		"a numbered user's JWT":   {chat.Path, jwt(`{"sub":7,"exp":1}`), jwt(`{"sub":7,"exp":2}`), true},
		"another number's JWT":    {chat.Path, jwt(`{"sub":7}`), jwt(`{"sub":8}`), false},
		"a renewed, padded JWT":   {chat.Path, header("Authorization", "eyJ9.eyJzdWIiOiJhbm4ifQ==.1"), header("Authorization", "eyJ9.eyJzdWIiOiJhbm4ifQ==.2"), true},
		"a new cache key":         {chat.Path, field("prompt_cache_key", "1"), field("prompt_cache_key", "2"), true},
		"one user's embeddings":   {chat.EmbeddingsPath, field("user", "ann"), field("user", "ann"), true},
		"another's JWT":           {chat.Path, jwt(`{"sub":"ann"}`), jwt(`{"sub":"bob"}`), false},
		"JWTs with no subject":    {chat.Path, jwt(`{"uid":"ann"}`), jwt(`{"uid":"bob"}`), false},
		"JWTs with an empty one":  {chat.Path, jwt(`{"sub":"","uid":"ann"}`), jwt(`{"sub":"","uid":"bob"}`), false},
		"JWTs with a null one":    {chat.Path, jwt(`{"sub":null,"uid":"ann"}`), jwt(`{"sub":null,"uid":"bob"}`), false},
		"no key":                  {chat.Path, header("Authorization", "ann"), sender{}, false},
		"a key, where none was":   {chat.Path, sender{}, header("Authorization", "bob"), false},
		"another user's response": {"/v1/responses", field("safety_identifier", "ann"), field("safety_identifier", "bob"), false},
		"another's embeddings":    {chat.EmbeddingsPath, field("user", "ann"), field("user", "bob"), false},
	}
	for _, name := range []string{"Authorization", "Api-Key", "X-Api-Key", "Openai-Organization", "Openai-Project"} {
		pairs[name] = pair{chat.Path, header(name, "a.n.n"), header(name, "b.n.b"), false}
	}
	for name, c := range pairs {
		t.Run(name, func(t *testing.T) {
			if got := sharesSeats(t, c.path, c.first, c.second); got != c.same {
				t.Errorf("the seats were shared: %v", got)
			}
		})
	}
}
