package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

// One sender's unnamed chats take five turns each, in a random order. A turn hits the cache if it has the secret of its chat's last.
func TestLaterTurnsOfOneSendersChatsHitTheCache(t *testing.T) {
	for _, tc := range []struct {
		open        int
		alike, long bool    // all open with "Hi"; answers have over 200 letters
		edited      float64 // the share of turns that the user then replaces
		least       float64
	}{
		{open: 1, least: 1}, {open: 1, alike: true, least: 1}, {open: 1, long: true, edited: 0.2, least: 0.8},
		{open: 30, long: true, least: 1}, {open: 30, alike: true, long: true, least: 1}, {open: 30, least: 1}, {open: 200, long: true, least: 1},
		{open: 600, long: true, least: 0.5}, // which is more than a caller keeps
	} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				type ongoing struct {
					history []message
					secret  [32]byte
				}
				var answer string
				f.Engine = func(_ context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
					return reply(q, write, answer)
				}
				in, random := watchEngine(f), rand.New(rand.NewPCG(1, 2))
				chats, hits, later := make([]ongoing, tc.open), 0.0, 0.0
				for n := range max(300, 4*tc.open) {
					c, words := &chats[random.IntN(tc.open)], fmt.Sprint("question ", n)
					if len(c.history) == 0 && tc.alike {
						words = "Hi"
					}
					if answer = fmt.Sprint("answer ", n); tc.long {
						answer += strings.Repeat(" and so on", 40)
					}
					asked := append(c.history, says("user", words))
					body, _ := json.Marshal(message{"messages": asked})
					p.fillWallet()
					if err := p.postChat("", body); err != nil {
						t.Fatal(err)
					}
					p.settle()
					secret := in.take()[0].Chat
					if len(c.history) > 0 {
						if later++; secret == c.secret {
							hits++
						}
					}
					if c.secret = secret; random.Float64() >= tc.edited {
						c.history = append(asked, says("assistant", answer))
					}
					if len(c.history) == 10 {
						*c = ongoing{}
					}
				}
				if t.Logf("%.1f%% of %v later turns hit", 100*hits/later, later); hits/later < tc.least {
					t.Errorf("want %v", tc.least)
				}
			})
		})
	}
}
