package model

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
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
