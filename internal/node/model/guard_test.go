package model

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
)

func TestEmbeddingsRunAloneAndDelayAChatByOnePieceAtMost(t *testing.T) {
	const pieceTime = time.Second
	for seed := range uint64(50) {
		simulate(t, func(t *testing.T, s *standIn) {
			var mu sync.Mutex
			inside, held := 0, uint64(0) // held is the question whose prompt the one slot holds
			use := func(change func()) {
				mu.Lock()
				defer mu.Unlock()
				change()
			}
			s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
				use(func() { held = 0 })
				w.Write([]byte("{}"))
			}
			g, random := &cacheGuard{server: &s.server, serverSlots: 1, turn: make(chan struct{}, 1)}, rand.New(rand.NewPCG(seed, 1))
			var all sync.WaitGroup
			for question := uint64(1); question <= 12; question++ {
				time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				length, isChat := time.Duration(random.IntN(9000))*time.Millisecond, random.IntN(2) == 0
				all.Go(func() {
					if isChat {
						asked := time.Now()
						leave, _ := g.enterChat(t.Context())
						if waited := time.Since(asked); waited > pieceTime {
							t.Errorf("seed %d: a chat waited %v", seed, waited)
						}
						use(func() { inside, held = inside+1, question })
						time.Sleep(length)
						use(func() { inside-- })
						leave()
						return
					}
					for range 3 {
						err := g.alone(t.Context(), question, func(context.Context) error {
							for range 2 {
								use(func() {
									if inside > 0 || held != 0 && held != question {
										t.Errorf("seed %d: question %d met %d chats, and the prompt of %d", seed, question, inside, held)
									}
									held = question
								})
								time.Sleep(pieceTime / 2)
							}
							return nil
						})
						if err != nil {
							t.Errorf("seed %d: %v", seed, err)
						}
					}
				})
			}
			all.Wait()
		})
	}
}

func TestAChatThatIsGivenUpKeepsEmbeddingsOutUntilItHasItsSlot(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		const reading = 5 * time.Second
		began := time.Now()
		s.guard = &cacheGuard{server: &s.server, serverSlots: 1, turn: make(chan struct{}, 1)}
		s.answer = func(w http.ResponseWriter, r *http.Request, _ string) {
			if r.URL.Path != chat.Path {
				w.Write([]byte("{}"))
				return
			}
			time.Sleep(reading)
			send(w, `data: {"prompt_progress":{"total":1}}`+"\n\n")
			<-r.Context().Done()
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		s.Answer(brief, &node.Question{Method: "POST", Path: askPath, Body: []byte("secret")}, new(recorded))
		s.guard.alone(t.Context(), 2, func(context.Context) error { return nil })
		if waited := time.Since(began); waited != reading {
			t.Errorf("embeddings ran after %v, and the chat got its slot after %v", waited, reading)
		}
	})
}

// A chat that waits in the server has had no event yet.
func TestAChatThatIsGivenUpEndsAsSoonAsTheServerLetsItGo(t *testing.T) {
	for _, reading := range []time.Duration{0, 5 * time.Second} {
		simulate(t, func(t *testing.T, s *standIn) {
			const stay = time.Second
			began := time.Now()
			s.guard = &cacheGuard{server: &s.server, serverSlots: 1, turn: make(chan struct{}, 1)}
			s.answer = func(_ http.ResponseWriter, r *http.Request, _ string) {
				time.Sleep(reading)
				<-r.Context().Done()
			}
			brief, cancel := context.WithTimeout(t.Context(), stay)
			defer cancel()
			s.Answer(brief, &node.Question{Method: "POST", Path: askPath, Body: []byte("secret")}, new(recorded))
			if took := time.Since(began); took != max(stay, reading) {
				t.Errorf("the phone left after %v and the server read for %v, but the chat kept its slot for %v", stay, reading, took)
			}
		})
	}
}
