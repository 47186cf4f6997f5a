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
		s.release(busy.Handle())
		s.release(idle.Handle())
		for range 50 {
			time.Sleep(20 * time.Second)
			if key, kept := s.keep(make([]byte, 100_000)); kept {
				s.release(key.Handle())
			} else {
				t.Fatal("no idle history made room")
			}
			if s.use(busy.Handle()) == nil || s.used > s.limit {
				t.Fatalf("a chat in use was put out, or %d bytes are held", s.used)
			}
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

func TestNoUserPushesOutAnothersHistory(t *testing.T) {
	for _, size := range []int{100_000, 5 << 20} {
		synctest.Test(t, func(t *testing.T) {
			s := newHistories(must(ParseConfig([]byte(`{"history_mib": 16}`))))
			running, _ := s.keep(make([]byte, 1000))
			time.Sleep(time.Hour)
			recent, _ := s.keep(make([]byte, 1000))
			s.release(recent.Handle())
			time.Sleep(historyPromise - time.Second)
			for range 2 * s.limit / size {
				if key, kept := s.keep(make([]byte, size)); kept {
					s.release(key.Handle())
				}
			}
			if s.use(running.Handle()) == nil || s.use(recent.Handle()) == nil || s.used > s.limit {
				t.Errorf("histories of %d bytes put out another's, or took %d bytes", size, s.used)
			}
			if _, kept := s.keep(make([]byte, largeHistory/2)); kept != (size > largeHistory) {
				t.Errorf("beside histories of %d bytes, a new one was kept: %v", size, kept)
			}
			time.Sleep(historyPromise)
			if _, kept := s.keep(make([]byte, size)); !kept || s.use(running.Handle()) == nil {
				t.Errorf("histories of %d bytes did not give way once they had been idle", size)
			}
		})
	}
}
