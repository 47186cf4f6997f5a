package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"testing"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/chat"
)

func TestANamedAnswerBelongsToItsChatAndItsCaller(t *testing.T) {
	const claims = "Bearer eyJ9.eyJzdWIiOiJhbm4ifQ." // of the subject "ann"
	for name, caller := range map[string]func(id string) sender{
		"chat":             func(id string) sender { return sender{header: http.Header{blindlot.ChatHeader: {id}}} },
		"JWT":              func(id string) sender { return sender{header: http.Header{"Authorization": {claims + id}}} },
		"prompt_cache_key": func(id string) sender { return sender{fields: message{"prompt_cache_key": id}} },
		"cache_salt":       func(id string) sender { return sender{fields: message{"cache_salt": id}} },
	} {
		for path, request := range map[string]message{chat.Path: {"messages": []message{says("user", "q")}}, chat.EmbeddingsPath: {"input": "q"}} {
			t.Run(name+path, func(t *testing.T) {
				simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
					for i, id := range []string{"first", "second", "first"} {
						fields := maps.Clone(request)
						maps.Copy(fields, caller(id).fields)
						body, _ := json.Marshal(fields)
						req, _ := http.NewRequestWithContext(blindlot.WithAnswer(t.Context(), "answer-1"), http.MethodPost, path, bytes.NewReader(body))
						maps.Copy(req.Header, caller(id).header)
						resp, err := p.RoundTrip(req)
						if err != nil {
							t.Fatal(err)
						}
						if _, err := io.ReadAll(resp.Body); errors.Join(err, resp.Body.Close()) != nil || f.Started() != min(i+1, 2) {
							t.Fatalf("after request %d the model has run %d times: %v", i, f.Started(), err)
						}
					}
				})
			})
		}
	}
}

func TestAClosedClientCallsNoServer(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.Close()
		for _, err := range []error{p.Refresh(t.Context()), p.Refill(t.Context())} {
			if paths := p.paths(); !errors.Is(err, blindlot.Canceled) || paths != nil {
				t.Errorf("got %v, after requests for %v", err, paths)
			}
		}
	})
}
