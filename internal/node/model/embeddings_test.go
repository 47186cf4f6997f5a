package model

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// embeds makes the stand-in take a second for each text, and answer with the text's number and 1. It heeds no option.
func (s *standIn) embeds() {
	s.answer = func(w http.ResponseWriter, _ *http.Request, body string) {
		var request struct{ Input []string }
		json.Unmarshal([]byte(body), &request)
		time.Sleep(time.Duration(len(request.Input)) * time.Second)
		var data []string
		for i, text := range slices.Backward(request.Input) {
			data = append(data, fmt.Sprintf(`{"index":%d,"embedding":[%s,1]}`, i, text))
		}
		fmt.Fprintf(w, `{"data":[%s],"usage":{"prompt_tokens":%d}}`, strings.Join(data, ","), len(data))
	}
}

func TestALargeBatchOfEmbeddingsIsNoStall(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.embeds()
		request := chat.Embeddings{}
		for i := range 2048 {
			request.Input = append(request.Input, strconv.Itoa(i))
		}
		a, err := put(t, s.Engine, chat.EmbeddingsPath, string(request.Encode()))
		var answer vectors
		if err != nil || json.Unmarshal(a.Bytes(), &answer) != nil || len(answer.Data) != 2048 || answer.Usage.PromptTokens != 2048 || len(s.died) > 0 {
			t.Fatalf("got %.100s, %v", a, err)
		}
		for i, v := range answer.Data {
			if v.Index != i || string(v.Embedding) != fmt.Sprintf("[%d,1]", i) {
				t.Fatalf("vector %d is number %d, %s", i, v.Index, v.Embedding)
			}
		}
	})
}

func TestVectorsHaveTheSizeAndEncodingThatWereAskedFor(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.embeds()
		if a, err := put(t, s.Engine, chat.EmbeddingsPath, `{"input":"2","dimensions":2,"encoding_format":"base64"}`); err != nil || !strings.Contains(a.String(), `"AAAAQAAAgD8="`) {
			t.Errorf("got %s, %v", a, err)
		}
		for body, want := range map[string]error{`{"input":"2","dimensions":1}`: problem.Rejected, `{"input":"null"}`: problem.ModelFailed} {
			if a, err := put(t, s.Engine, chat.EmbeddingsPath, body); !errors.Is(err, want) {
				t.Errorf("%s gave %s, %v", body, a, err)
			}
		}
	})
}

// Whether two texts meet in the server depends on its timing. They nearly always do if nothing keeps them apart.
func TestLlamaGivesATextOneVectorWhateverIsEmbeddedBesideIt(t *testing.T) {
	model, _ := tinymodel.Write(t)
	const long, short = `"Severe allergy to penicillin. Has a mild cough."`, `"Her knee hurts."`
	for _, pooling := range []string{"mean", "cls"} {
		e := llama(t, "--model", model, "--embeddings", "--pooling", pooling)
		embed := func(texts string) (answer struct {
			Data []struct{ Embedding []float64 }
		}) {
			if a, err := put(t, e, chat.EmbeddingsPath, `{"input":[`+texts+`]}`); err != nil || json.Unmarshal(a.Bytes(), &answer) != nil {
				t.Fatalf("got %.100s, %v", a, err)
			}
			return answer
		}
		alone := embed(long).Data[0].Embedding
		for i, v := range embed(strings.Repeat(long+","+short+",", 15) + long).Data {
			if i%2 == 0 && !slices.EqualFunc(v.Embedding, alone, func(a, b float64) bool { return math.Abs(a-b) < 0.01 }) {
				t.Errorf("with %s pooling, text %d of a batch has another vector than it has alone", pooling, i)
			}
		}
	}
}

const encodersWords = "the current context does not logits computation. skipping"

func TestOnlyAnEncodersOwnWordsSpareItTheGuard(t *testing.T) {
	for words, want := range map[string]error{encodersWords: nil, "Failed to parse input": faultError} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.answer = func(w http.ResponseWriter, r *http.Request, _ string) {
				if r.URL.Path == "/tokenize" {
					w.Write([]byte(`{"tokens":[1,2]}`))
					return
				}
				http.Error(w, words, http.StatusInternalServerError)
			}
			if g, err := guardLlama(t.Context(), &s.server, []string{"--embeddings"}, 4); g != nil || !errors.Is(err, want) {
				t.Errorf("after %q, got the guard %v and %v, want %v", words, g, err, want)
			}
			if rewinds, _ := s.server.rewinds(t.Context()); rewinds != (want == nil) {
				t.Errorf("after %q, the server passes for one that rewinds: %v", words, rewinds)
			}
		})
	}
}

func TestLlamaIsGuardedThoughItsModelWantsToWriteAStrayByte(t *testing.T) {
	s := speakerOf(t, templateWith(jsonCall, ""), nil, "--embeddings", "--pooling", "last")
	ctx := context.WithValue(t.Context(), biasKey{}, map[int]int{3 + 0x80: 100}) // The bytes follow three control tokens.
	if g, err := guardLlama(ctx, &s.server, []string{"--embeddings"}, 1); g == nil || err != nil {
		t.Errorf("got the guard %v and %v", g, err)
	}
}

// The stand-in does as llama.cpp was seen to beside steady chats: it embeds what it has when one of them ends.
func TestKnownIssueTextsThatAreKeptApartEachWaitForAChat(t *testing.T) {
	const chatTime = 10 * time.Second
	var took time.Duration
	simulate(t, func(t *testing.T, s *standIn) {
		s.embeds()
		embed := s.answer
		s.answer = func(w http.ResponseWriter, r *http.Request, body string) {
			time.Sleep(chatTime)
			embed(w, r, body)
		}
		s.server.textTurn = make(chan struct{}, 1)
		began := time.Now()
		if _, err := put(t, s.Engine, chat.EmbeddingsPath, `{"input":["1"`+strings.Repeat(`,"1"`, pieceTexts-1)+`]}`); err != nil {
			t.Fatal(err)
		}
		took = time.Since(began)
	})
	known.Issue(t, took >= pieceTexts*chatTime, "%d texts took %v beside chats of %v", pieceTexts, took, chatTime)
}

func TestADecoderThatMayPoolAWholeTextGetsOneAtATime(t *testing.T) {
	for _, c := range []struct {
		pooling     []string
		slots, most int
		refusal     string // of a completion
	}{
		{pooling: []string{"--pooling", "mean"}, slots: 4, most: 1},
		{slots: 4, most: 1}, // The model's file names the pooling.
		{pooling: []string{"--pooling", "last"}, slots: 4, most: 6},
		{pooling: []string{"--pooling", "mean"}, slots: 1, most: 6},
		{pooling: []string{"--pooling", "mean"}, slots: 4, most: 6, refusal: encodersWords},
		{pooling: []string{"--pooling", "mean"}, slots: 4, most: 1, refusal: "Failed to parse input"},
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.embeds()
			var mu sync.Mutex
			inside, most, embed := 0, 0, s.answer
			count := func(texts int) {
				mu.Lock()
				defer mu.Unlock()
				inside += texts
				most = max(most, inside)
			}
			s.answer = func(w http.ResponseWriter, r *http.Request, body string) {
				var request struct{ Input []string }
				json.Unmarshal([]byte(body), &request)
				if r.URL.Path != chat.EmbeddingsPath && c.refusal != "" {
					http.Error(w, c.refusal, http.StatusInternalServerError)
					return
				}
				count(len(request.Input))
				defer count(-len(request.Input))
				embed(w, r, body) // which goes on after a hang-up, as llama.cpp may
			}
			s.spare.slots = c.slots
			if err := s.keepTextsApart(t.Context(), &launch.Model{Args: append(c.pooling, "--embeddings")}); err != nil {
				t.Fatal(err)
			}
			brief, cancel := context.WithTimeout(t.Context(), time.Second/2)
			defer cancel()
			s.Answer(brief, &node.Question{Method: "POST", Path: chat.EmbeddingsPath, Body: []byte(`{"input":["1","2"]}`)}, new(recorded))
			var all sync.WaitGroup
			for range 2 {
				all.Go(func() {
					a, err := put(t, s.Engine, chat.EmbeddingsPath, `{"input":["3","4"]}`)
					if err != nil || !strings.Contains(a.String(), `"index":1,"embedding":[4,1]`) || !strings.Contains(a.String(), `"prompt_tokens":2`) {
						t.Errorf("%+v: got %s, %v", c, a, err)
					}
				})
			}
			all.Wait()
			if most != c.most || s.tester.server.textTurn != s.server.textTurn {
				t.Errorf("%+v: the server had %d texts at once, or the node's tests do not take turns", c, most)
			}
		})
	}
}

// largestWrite notes the most that an engine has written at once.
type largestWrite struct {
	recorded
	most int
}

func (w *largestWrite) Finish(p []byte) error { _, err := w.Write(p); return err }
func (w *largestWrite) Write(p []byte) (int, error) {
	w.most = max(w.most, len(p))
	return w.recorded.Write(p)
}

func TestVectorsAreReservedAtOnceAndSpelledAsTheyAreSent(t *testing.T) {
	const texts, dimensions = 200, 1024
	var reserved []int
	piece := &vectors{Data: []vector{{Embedding: []byte("[" + strings.Repeat("0.123456,", dimensions-1) + "1]")}}}
	all := &embedded{request: &chat.Embeddings{Input: make(chat.Inputs, texts)}, reserve: func(size int) error {
		if reserved = append(reserved, size); len(reserved) == 1 {
			return problem.Busy
		}
		return nil
	}}
	if err := all.add(piece); !errors.Is(err, problem.Busy) {
		t.Errorf("with no room: %v", err)
	}
	for range texts {
		all.add(piece)
	}
	var out largestWrite
	var got vectors
	if err := errors.Join(all.writeTo(&out), json.Unmarshal(out.Bytes(), &got)); err != nil || len(got.Data) != texts || got.Data[texts-1].Index != texts-1 {
		t.Errorf("got %.100s, %v", out.String(), err)
	}
	if !slices.Equal(reserved[1:], []int{4 * texts * dimensions}) || out.most > out.Len()/4 {
		t.Errorf("it reserved %d, and wrote %d bytes of %d at once", reserved, out.most, out.Len())
	}
}

func TestVLLMsRefusalOfDimensionsNamesThem(t *testing.T) {
	for _, said := range []string{"Model 'a' does not support Matryoshka embeddings", "Model 'a' only supports Matryoshka dimensions [64]"} {
		if err := refusal(http.StatusBadRequest, []byte(said)); !strings.Contains(err.Error(), `"dimensions"`) {
			t.Errorf("%s became %v", said, err)
		}
	}
}
