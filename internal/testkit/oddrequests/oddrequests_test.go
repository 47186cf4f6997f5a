package oddrequests

import (
	"bytes"
	"testing"

	"larchmere.example/blindlot/internal/node/model/ranges"
	"larchmere.example/blindlot/internal/wire/chat"
)

func TestEachEndIsWithinItsServersRanges(t *testing.T) {
	for _, server := range []ranges.Server{ranges.Llama, ranges.VLLM} {
		for _, body := range (Server{Server: server, Vocabulary: 50_000}).Ends() {
			r, err := chat.Parse(body)
			if err == nil {
				err = server.Fit(r)
			}
			if err != nil {
				t.Errorf("%.200s: %v", body, err)
			}
		}
	}
}

func TestASeedGivesOneRequestWhichAPhoneMostlyTakes(t *testing.T) {
	const count = 100
	s, taken := Server{Server: ranges.VLLM, Vocabulary: 50_000, Photos: true}, 0
	for seed := range uint64(count) {
		body := s.Request(seed)
		if !bytes.Equal(body, s.Request(seed)) {
			t.Fatalf("seed %d gives two requests", seed)
		}
		if _, err := chat.Parse(body); err == nil {
			taken++
		}
	}
	if taken < count*9/10 {
		t.Errorf("a phone takes %d of %d", taken, count)
	}
}
