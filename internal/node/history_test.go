package node

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/token"
)

var aChat = envelope.Secret{1}

func TestAHistoryIsKeptOnlyAsFreshCiphertext(t *testing.T) {
	s, words := newHistories(must(ParseConfig(nil))), bytes.Repeat([]byte("my diagnosis "), 100)
	one, _ := s.keep(words, aChat)
	other, _ := s.keep(words, aChat)
	sealed := s.use(historyHandle(one, aChat))
	if bytes.Contains(sealed, words[:13]) || bytes.Contains(s.use(historyHandle(other, aChat)), sealed[100:116]) || bytes.Contains(sealed, one[:]) {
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
		busy, _ := s.keep(make([]byte, 100_000), aChat)
		idle, _ := s.keep(make([]byte, 100_000), aChat)
		s.release(historyHandle(busy, aChat))
		s.release(historyHandle(idle, aChat))
		for range 50 {
			time.Sleep(20 * time.Second)
			if key, kept := s.keep(make([]byte, 100_000), aChat); kept {
				s.release(historyHandle(key, aChat))
			} else {
				t.Fatal("no idle history made room")
			}
			if s.use(historyHandle(busy, aChat)) == nil || s.used > s.limit {
				t.Fatalf("a chat in use was put out, or %d bytes are held", s.used)
			}
		}
		if _, kept := s.keep(make([]byte, s.limit), aChat); kept || s.use(historyHandle(idle, aChat)) != nil {
			t.Error("the idle chat stayed, or one that needs more than all the room did")
		}
		time.Sleep(10*time.Minute - 2*time.Second)
		if s.use(historyHandle(busy, aChat)) == nil {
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
			running, _ := s.keep(make([]byte, 1000), aChat)
			time.Sleep(time.Hour)
			recent, _ := s.keep(make([]byte, 1000), aChat)
			s.release(historyHandle(recent, aChat))
			time.Sleep(historyPromise - time.Second)
			for range 2 * s.limit / size {
				if key, kept := s.keep(make([]byte, size), aChat); kept {
					s.release(historyHandle(key, aChat))
				}
			}
			if s.use(historyHandle(running, aChat)) == nil || s.use(historyHandle(recent, aChat)) == nil || s.used > s.limit {
				t.Errorf("histories of %d bytes put out another's, or took %d bytes", size, s.used)
			}
			if _, kept := s.keep(make([]byte, largeHistory/2), aChat); kept != (size > largeHistory) {
				t.Errorf("beside histories of %d bytes, a new one was kept: %v", size, kept)
			}
			time.Sleep(historyPromise)
			if _, kept := s.keep(make([]byte, size), aChat); !kept || s.use(historyHandle(running, aChat)) == nil {
				t.Errorf("histories of %d bytes did not give way once they had been idle", size)
			}
		})
	}
}

// The key is in an answer's head, and whoever copies a device's storage can read a named answer. The chat's secret is never stored.
func TestAHistorysKeyIsOfNoUseWithoutItsChatsSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked string
		n := newNode("", func(_ context.Context, q *Question, a Answer) error {
			asked = string(q.Body)
			return a.Finish(nil)
		})
		to := viewtest.NewFleet(1, time.Now()).Recipient(0, n.keyring.Load().keys[0].Public(), time.Now())
		send := func(r seal.Request) (reply []byte) {
			var paid token.Token
			q, digest := seal.NewQuestion(0), paid.Digest()
			asked, r.Head = "", &bhttp.Request{Method: "POST", Path: "/v1/ask"}
			must(q.Seal(to, paid, r, time.Now()))
			m := q.Ask(false)
			_, content, _ := bhttp.ParseRequest(m.Bytes())
			g := ask(n, append(digest[:], content...))
			<-g.ended
			chunks, _ := m.Opener().Open(g.got, true)
			for _, c := range chunks {
				reply = append(reply, c.Content...)
			}
			return reply
		}
		head, _, _ := bhttp.ParseResponse(send(seal.Request{Body: []byte("my diagnosis"), Chat: aChat, Keep: 12}))
		kept, _ := layout.ParseKept(head.Header)
		for _, secret := range []envelope.Secret{{}, {2}, aChat} {
			// The parts hold nothing of the history, and are never sent.
			send(seal.Request{Body: []byte("?, again"), Chat: secret, History: seal.NewHistory(0, kept.Key, []byte("?"))})
			if (asked == "my diagnosis, again") != (secret == aChat) {
				t.Errorf("under the secret %d the engine was asked %q", secret[0], asked)
			}
		}
		time.Sleep(time.Hour)
	})
}
