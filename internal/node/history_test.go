package node

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
)

func TestAHistoryIsKeptOnlyAsFreshCiphertext(t *testing.T) {
	s, words := newHistories(must(ParseConfig(nil))), bytes.Repeat([]byte("my diagnosis "), 100)
	one, _ := s.keep(words)
	other, _ := s.keep(words)
	sealed := s.use(one.Handle())
	if bytes.Contains(sealed, words[:13]) || bytes.Contains(s.use(other.Handle()), sealed[100:116]) || bytes.Contains(sealed, one[:]) {
		t.Error("the stored bytes hold the words or the key, or repeat another history's")
	}
	part := unpack.Part{PartKey: envelope.PartKey{Key: one}, Chunks: [][]byte{sealed}}
	if got, err := unpack.Insert(nil, part); !bytes.Equal(got, words) {
		t.Errorf("its key does not open it: %v", err)
	}
	part.Key = other
	if _, err := unpack.Insert(nil, part); err == nil {
		t.Error("another chat's key opens it")
	}
}

func TestHistoriesEndByIdlenessAndStayWithinTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newHistories(must(ParseConfig([]byte(`{"history_mib": 1}`))))
		busy, _ := s.keep(make([]byte, 100_000))
		idle, _ := s.keep(make([]byte, 100_000))
		for range 50 {
			if s.keep(make([]byte, 100_000)); s.use(busy.Handle()) == nil || s.used > s.limit {
				t.Fatalf("a chat in use was put out, or %d bytes are held", s.used)
			}
			time.Sleep(time.Second)
		}
		if _, kept := s.keep(make([]byte, s.limit)); kept || s.use(idle.Handle()) != nil {
			t.Error("the idle chat stayed, or one that needs more than all the room did")
		}
		time.Sleep(10*time.Minute - 2*time.Second)
		if s.use(busy.Handle()) == nil {
			t.Error("a history ended early")
		}
		if s.expire(time.Now().Add(10 * time.Minute)); s.used != 0 || len(s.byHandle) != 0 {
			t.Errorf("%d bytes outlived ten idle minutes", s.used)
		}
	})
}
