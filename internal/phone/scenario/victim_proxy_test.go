package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A sharedProxy is one device on which many users' chats overlap.
type sharedProxy struct {
	*phone
	handler http.Handler
	named   bool
	alarmed atomic.Bool // so many questions failed that new draws were spaced

	mu      sync.Mutex
	readers map[string]map[uint32]bool // the seats that have read each secret
}

// ask sends one turn through the proxy, and returns the text that came of its answer.
// A chat that the steering alarm has kept waiting until its deadline asks again, as that error tells it to.
func (s *sharedProxy) ask(t *testing.T, name string, messages []message) string {
	for {
		reply := s.post(name, messages)
		transcript := chat.NewTranscript(chat.StreamType)
		transcript.Write(reply)
		if transcript.Text() != "" {
			return transcript.Text()
		}
		if !s.alarmed.Load() || !bytes.Contains(reply, []byte(blindlot.SteeringSuspected)) {
			t.Errorf("%s got no word of an answer: %s", name, reply)
			return ""
		}
	}
}

func (s *sharedProxy) post(name string, messages []message) []byte {
	s.fillWallet()
	s.watchAlarm()
	defer s.watchAlarm()
	body, _ := json.Marshal(message{"messages": messages, "stream": true})
	req := httptest.NewRequest(http.MethodPost, "http://localhost"+chat.Path, bytes.NewReader(body))
	req.Header.Set("Authorization", "Bearer key")
	if s.named {
		req.Header.Set("Blindlot-Chat", name)
	} else {
		req.Header.Set("Openai-Project", name) // so that each user is a sender
	}
	reply := httptest.NewRecorder()
	func() {
		defer func() {
			if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) { // The proxy aborts a stream that breaks.
				panic(cause)
			}
		}()
		s.handler.ServeHTTP(reply, req)
	}()
	return reply.Body.Bytes()
}

func (s *sharedProxy) watchAlarm() {
	if s.state().Draws.Alarmed() {
		s.alarmed.Store(true)
	}
}

// Many chats open alike through one proxy, a second apart. The bad seats stay within the protocol: they take their time,
// or break off, and give the very answer that honest seats give. Each user goes on, whatever became of a turn.
func TestAVictimsSharedProxyGivesNoSeatMoreThanItsShare(t *testing.T) {
	const seats, held = 12, 3
	// An app returns the system message and the user's turns of a chat. One of them holds the secret.
	apps := map[string]func(secret string) (string, []string){
		"a button":              func(secret string) (string, []string) { return secret, []string{"Explain my results"} },
		"a button and a chat":   func(secret string) (string, []string) { return secret, []string{"Explain my results", "And then?"} },
		"an identical opening":  func(secret string) (string, []string) { return "Be kind.", []string{"Hi", secret} },
		"two identical prompts": func(secret string) (string, []string) { return "Be kind.", []string{"Hi", "I feel ill", secret} },
	}
	conducts := map[string]struct {
		delay time.Duration
		cut   bool
	}{"slow": {delay: 15 * time.Second}, "failing": {cut: true}, "slow and failing": {15 * time.Second, true}}
	for appName, app := range apps {
		for conductName, conduct := range conducts {
			for naming, named := range map[string]bool{"named": true, "unnamed": false} {
				t.Run(appName+"/"+conductName+"/"+naming, func(t *testing.T) {
					simulateChats(t, seats, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
						s := &sharedProxy{phone: p, handler: proxy.Handler(p.Client, proxy.Options{Key: "key"}), named: named, readers: map[string]map[uint32]bool{}}
						f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
							s.read(string(secrets.Find(q.Body)), q.Seat)
							err := sayOK(ctx, q, write)
							if q.Seat >= held {
								return err
							}
							time.Sleep(conduct.delay)
							if conduct.cut {
								return errors.Join(err, problem.Unavailable)
							}
							return err
						}
						n := *victimChats / 2
						var users sync.WaitGroup
						for i := range n {
							users.Go(func() {
								system, turns := app(fmt.Sprintf("secret %d;", i))
								history := []message{says("system", system)}
								for _, words := range turns {
									history = append(history, says("user", words))
									if text := s.ask(t, fmt.Sprint("chat ", i), history); text != "" {
										history = append(history, says("assistant", text))
									}
									time.Sleep(5300 * time.Millisecond)
								}
							})
							time.Sleep(time.Second)
						}
						users.Wait()
						p.settle()
						s.check(t, n, seats, held, conduct.cut)
					})
				})
			}
		}
	}
}

func (s *sharedProxy) read(secret string, seat uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if secret == "" {
		return
	}
	if s.readers[secret] == nil {
		s.readers[secret] = map[uint32]bool{}
	}
	s.readers[secret][seat] = true
}

// check holds n chats to the bound on draws, and each seat to one chat for each time that it was drawn.
// With uniform draws that is the seat's share, and unlike a count of chats it does not depend on luck.
func (s *sharedProxy) check(t *testing.T, n int, seats, held uint32, failures bool) {
	t.Helper()
	read := make([]int, seats)
	for _, readers := range s.readers {
		for seat := range readers {
			read[seat]++
		}
	}
	draws := s.freeDraws() + s.count(client.Paid)
	t.Logf("%d chats made %d draws, and %d were sent. The seats read %v, and the first %d are bad. Alarm: %v", n, draws, len(s.readers), read, held, s.alarmed.Load())
	if len(s.readers) != n || s.count(client.Paid) > 0 {
		t.Error("want every chat sent, and none to pay")
	}
	if !failures && s.alarmed.Load() {
		t.Error("want no alarm")
	}
	if draws > 8+n*33/32 {
		t.Errorf("want at most %d draws", 8+n*33/32)
	}
	// Some senders share a slot. Which do is settled by the device's key, before any seat is drawn.
	sharers, beyond := 0, 0
	if !s.named {
		sharers = n - s.freeDraws()
	}
	for seat := range seats {
		beyond += max(0, read[seat]-s.drawsOf(seat, seat+1))
	}
	if pairs := n * (n - 1) / 2; beyond > sharers || sharers > binomialQuantile(pairs, 1.0/draw.SenderSlots, 1-1e-8) {
		t.Errorf("seats read %d chats more than they were drawn for, and %d senders shared a slot", beyond, sharers)
	}
}
