package fleet_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A tightEngine knows the first chat of its fleet. A story says how short of memory it is.
type tightEngine struct {
	first         atomic.Pointer[[32]byte]
	crowded, full atomic.Bool
}

func (e *tightEngine) Answer(_ context.Context, q *node.Question, a node.Answer) error {
	e.first.CompareAndSwap(nil, new(q.Chat))
	return a.Finish([]byte(`{"choices":[{"message":{"role":"assistant","content":"a"},"finish_reason":"stop"}]}`))
}

func (e *tightEngine) Crowded() bool                { return e.crowded.Load() }
func (e *tightEngine) TurnsAway(chat [32]byte) bool { return e.full.Load() && chat != *e.first.Load() }

func TestSeatsThatAreShortOfMemoryServeOpenChatsFirst(t *testing.T) {
	engine := new(tightEngine)
	fleet.Run(t, fleet.Options{Engine: func(node.Config, launch.Boot) (node.Engine, error) { return engine, nil }}, func(f *fleet.Fleet) {
		phone, histories := f.NewPhone(fleet.PhoneOptions{}), map[string]string{"open": `{"role":"user","content":"q"},{"role":"assistant","content":"a"},`}
		ask := func(chat string) (*client.Answer, error) {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			messages := histories[chat] + `{"role":"user","content":"` + chat + `"}`
			histories[chat] = messages + `,{"role":"assistant","content":"a"},`
			return phone.Ask(ctx, client.Question{Body: []byte(`{"model":"a","messages":[` + messages + `]}`), Chat: true, ChatName: chat})
		}
		opened, err := ask("open")
		f.Must(err)

		engine.crowded.Store(true)
		time.Sleep(2 * time.Second)
		if got, err := ask("moving"); err != nil || got.Draws < 2 || got.Draws > 4 {
			t.Errorf("a new chat on crowded seats must move while it can pay, and then stay: %+v, %v", got, err)
		}

		engine.full.Store(true)
		if got, err := ask("open"); err != nil || got.Seat != opened.Seat || got.Attempts != 1 {
			t.Errorf("an open chat on a full seat got %+v, %v", got, err)
		}
		if _, err := ask("refused"); !errors.Is(err, call.Busy) {
			t.Errorf("a new chat on full seats got %v", err)
		}
		time.AfterFunc(2*time.Second, func() { engine.full.Store(false) })
		if _, err := ask("waiting"); err != nil {
			t.Errorf("a new chat that waited for room got %v", err)
		}
	})
}
