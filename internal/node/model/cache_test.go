package model

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A saltedServer caches as the source of vLLM 0.36 does: whole blocks of a prompt under its salt, and each photo under its "uuid", or else its content.
type saltedServer struct {
	block                   int
	ignoresSalt, hidesReuse bool
	prompts                 map[string][]string
	photos                  []string
	last                    string // the newest request
	read                    int
}

func (v *saltedServer) connect(t *testing.T, cache launch.Cache) (*Engine, error) {
	s, config := newStandIn(t), vLLMWith(t, oddTokenizer)
	s.owner, s.answer, v.prompts = "vllm", v.serve, map[string][]string{}
	s.sick.Store(true)
	config.Args[slices.Index(config.Args, "--no-enable-prefix-caching")], config.Cache = "--enable-prompt-tokens-details", cache
	return connect(t.Context(), config, 0, s.dial)
}

func (v *saltedServer) serve(w http.ResponseWriter, r *http.Request, body string) {
	if servesPrompts(w, r.URL.Path, body, repeating(eachOnce)) {
		return
	}
	if r.URL.Path != chat.Path {
		io.WriteString(w, `{}`)
		return
	}
	v.last = body
	var request struct {
		Messages []struct{ Content json.RawMessage }
		Salt     string `json:"cache_salt"`
	}
	json.Unmarshal([]byte(body), &request)
	if request.Salt == "" || len(request.Salt) > 128 || strings.ContainsAny(request.Salt, "@/\\\x00") {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if v.ignoresSalt {
		request.Salt = ""
	}
	prompt, reused := "", 0
	for _, m := range request.Messages {
		prompt += string(m.Content)
		var parts []struct {
			Image struct{ URL string } `json:"image_url"`
			UUID  string
		}
		json.Unmarshal(m.Content, &parts)
		for _, part := range parts {
			if part.Image.URL != "" {
				v.photos = append(v.photos, cmp.Or(part.UUID, part.Image.URL))
			}
		}
	}
	for _, earlier := range v.prompts[request.Salt] {
		if !v.hidesReuse {
			reused = max(reused, commonPrefix(earlier, prompt)/v.block*v.block)
		}
	}
	v.prompts[request.Salt] = append(v.prompts[request.Salt], prompt)
	v.read += len(prompt) - reused
	io.WriteString(w, counted(len(prompt), reused))
}

func TestVLLMSharesNothingBetweenChatsWithTheSameWords(t *testing.T) {
	for _, cache := range []launch.Cache{{}, {Off: true}} {
		for _, block := range []int{16, 528} {
			synctest.Test(t, func(t *testing.T) {
				e, err := (&saltedServer{block: block}).connect(t, cache)
				if err != nil {
					t.Fatal(err)
				}
				for _, number := range []int{1, 2, 0, 0} {
					first, second := mustTurn(t, e, number, record("rash")), mustTurn(t, e, number, record("rash"), "a", "q")
					want := 600 / block * block
					if number == 0 || cache.Off {
						want = 0
					}
					if first.reused != 0 || second.reused != want {
						t.Errorf("with %+v and blocks of %d, chat %d got %+v and %+v", cache, block, number, first, second)
					}
				}
			})
		}
	}
}

func TestVLLMReadsOnlyWhatIsNewOfALongChat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &saltedServer{block: 16}
		e, err := v.connect(t, launch.Cache{})
		if err != nil {
			t.Fatal(err)
		}
		mustTurn(t, e, 1, slices.Repeat([]string{"rash"}, 39)...)
		v.read = 0
		if mustTurn(t, e, 1, slices.Repeat([]string{"rash"}, 41)...); v.read > 2*v.block {
			t.Errorf("a turn of 12 tokens made the server read %d", v.read)
		}
	})
}

func TestVLLMKnowsAPhotoAgainOnlyInItsOwnChat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &saltedServer{block: 16}
		e, err := v.connect(t, launch.Cache{})
		if err != nil {
			t.Fatal(err)
		}
		v.photos = nil
		ask := func(number int, photo string) {
			r, _ := ChatOf([]byte(photo))
			body := strings.Replace(string(r.Encode()), `"type":"image_url"`, `"type":"image_url","uuid":"the phone's own"`, 1)
			if err := e.Answer(t.Context(), &node.Question{Method: "POST", Path: chat.Path, Body: []byte(body), Chat: secretOf(number)}, new(recorded)); err != nil {
				t.Fatal(err)
			}
		}
		for _, number := range []int{1, 1, 2, 0, 0} {
			ask(number, aPhoto())
		}
		ask(1, string(testPhoto().URL.Data))
		if v.photos[0] != v.photos[1] || len(slices.Compact(slices.Sorted(slices.Values(v.photos)))) != 5 {
			t.Errorf("the photos were named %.20q", v.photos)
		}
	})
}

func TestANodeDoesNotStartOnAVLLMThatMayIgnoreSalts(t *testing.T) {
	// These blocks are longer than the test question.
	for v, want := range map[*saltedServer]error{{block: 528, ignoresSalt: true}: errCached, {block: 528, hidesReuse: true}: errUnproven} {
		synctest.Test(t, func(t *testing.T) {
			if _, err := v.connect(t, launch.Cache{}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}
