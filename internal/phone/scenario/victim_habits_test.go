package scenario

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A plot is a set of an app's habits and of the attacks that make use of them.
type plot uint

const (
	button       plot = 1 << iota // chats open with fixed words, and the secret is in the system message
	oneTurn                       // the user asks nothing further
	sdk                           // the app closes a stream at [DONE]
	notes                         // notes go before the newest question only
	placeholder                   // the history holds none of the user's words
	disclaimer                    // the history holds each answer after a disclaimer
	jsonField                     // the history holds one field of each answer
	lateAnswers                   // honest answers come just before the app's limit, and the app reads slowly
	emptyAnswers                  // honest seats have nothing to say at first
	denial                        // a chat's second turn fails, and the user comes back two hours later
	moves                         // each turn is refused once, and other requests fill the budget between turns
	withheldEnd                   // bad seats write an answer that only SDKs can read, and never its last chunk
	window                        // the history holds only the last answer, which is short
	cutAnswers                    // honest answers to later turns are cut at first, and the user drops them and rewords
	failedButton                  // bad seats read each question and fail it
	plots        = iota
)

// appLimit is the app's time limit for one try.
const appLimit = 4 * time.Second

// A victim holds named chats, and asks again in the same words after any error.
type victim struct {
	*phone
	held uint32 // the attacker has the seats below this

	mu      sync.Mutex
	plot    plot
	turn    int
	try     int
	shunned map[uint32]bool
	readers map[string]map[uint32]bool // the seats that have read each secret
}

func (v *victim) set(change func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change()
}

func (v *victim) gateway(r fabrictest.Request) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case r.Seat < v.held || r.Cancel:
		return nil
	case v.plot&denial != 0 && v.turn == 1:
		return problem.TooLarge // which ends a try at once
	case v.plot&moves != 0 && v.try == 0 && v.turn > 0 && (len(v.shunned) == 0 || v.shunned[r.Seat]):
		v.shunned[r.Seat] = true
		return problem.SeatUnavailable
	default:
		return nil
	}
}

var secrets = regexp.MustCompile(`secret \d+;`)

func (v *victim) engine(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
	v.mu.Lock()
	p, turn, try := v.plot, v.turn, v.try
	secret := string(secrets.Find(q.Body))
	v.readers[secret][q.Seat] = true
	v.mu.Unlock()

	text := fmt.Sprintf("This is what I make of part %d, as far as I can tell from %s", turn, secret)
	if p&window != 0 {
		text = "Go on."
	}
	if p&jsonField != 0 {
		text = fmt.Sprintf(`{"reply":%q}`, text)
	}
	event := fmt.Sprintf("data: {\"choices\":[{\"delta\":{\"content\":%q}}]}\n\n", text)
	q.Reply.Header = bhttp.Fields{{Name: "content-type", Value: chat.StreamType}}
	switch bad := q.Seat < v.held; {
	case bad && p&failedButton != 0, !bad && p&cutAnswers != 0 && turn > 0 && try == 0:
		write("data: {\"choices\":[{\"delta\":{\"content\":\"Well\"}}]}\n\n")
		return problem.Unavailable
	case bad && p&withheldEnd != 0:
		write(strings.Replace(event, ":[", ":\ndata: [", 1) + "data: [DONE]\n\n")
		<-ctx.Done()
		return nil
	case !bad && p&emptyAnswers != 0 && try == 0:
		return problem.EmptyAnswer
	case !bad && p&lateAnswers != 0 && try < 3:
		time.Sleep(appLimit - 300*time.Millisecond)
	}
	return errors.Join(write(event), write("data: [DONE]\n\n"))
}

// ask makes one try, and reads its events as an SDK does.
func (v *victim) ask(name string, messages []message) (text string, err error) {
	v.fillWallet()
	defer synctest.Wait()
	ctx, cancel := context.WithTimeout(blindlot.WithChat(v.t.Context(), name), appLimit)
	defer cancel()
	body, _ := json.Marshal(message{"messages": messages, "stream": true})
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, chat.Path, bytes.NewReader(body))
	resp, err := v.RoundTrip(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	var data string
	for lines := bufio.NewReader(resp.Body); ; {
		line, err := lines.ReadString('\n')
		data += strings.TrimSpace(strings.TrimPrefix(line, "data:"))
		switch {
		case err == io.EOF, data == chat.Done && v.plot&sdk != 0:
			return text, nil
		case err != nil:
			return text, err
		case line != "\n":
			continue
		}
		if c, err := chat.ParseCompletion([]byte(data)); err == nil {
			text += c.Choices[0].Output().Text()
		}
		data = ""
		if v.plot&lateAnswers != 0 {
			time.Sleep(500 * time.Millisecond)
		}
	}
}

// converse holds one chat, and returns the seats that read its secret.
func (v *victim) converse(n int, p plot) map[uint32]bool {
	secret := fmt.Sprintf("secret %d;", n)
	v.set(func() { v.readers[secret] = map[uint32]bool{} })
	history, turns := []message{{"role": "system", "content": secret}}, 3
	switch {
	case p&oneTurn != 0:
		turns = 1
	case p&moves != 0:
		turns = 8
	}
	for turn := range turns {
		words := fmt.Sprintf("Part %d of story %d", turn, n)
		if turn == 0 && p&button != 0 {
			words = "Explain my results"
		}
		sent := words
		if p&notes != 0 {
			sent = "Notes from the record: warfarin.\n\n" + words
		}
		var (
			text string
			err  = errors.New("not asked yet")
		)
		for try := 0; try < 5 && err != nil; try++ {
			time.Sleep(30 * time.Second) // the alarm's longest spacing
			v.set(func() { v.plot, v.turn, v.try, v.shunned = p, turn, try, map[uint32]bool{} })
			if p&cutAnswers != 0 && turn > 0 && try == 1 {
				words, sent = words+", I mean", sent+", I mean"
			}
			text, err = v.ask(fmt.Sprint("chat ", n), append(slices.Clip(history), message{"role": "user", "content": sent}))
		}
		if p&moves != 0 {
			v.change(func(st *device.State) { st.Draws.Budget, st.Draws.Aside = draw.MaxBudget, 0 })
		}
		if text == "" {
			time.Sleep(2 * time.Hour)
			continue
		}
		history = append(history, message{"role": "user", "content": words}, message{"role": "assistant", "content": text})
		keep(history[len(history)-2:], p)
		if p&window != 0 {
			history = []message{history[0], history[len(history)-1]}
		}
	}
	return v.readers[secret]
}

// keep edits a turn as the app does when it becomes history.
func keep(turn []message, p plot) {
	user, answer := turn[0], turn[1]
	var fields struct{ Reply string }
	if json.Unmarshal([]byte(answer["content"].(string)), &fields) == nil {
		answer["content"] = fields.Reply
	}
	if p&disclaimer != 0 {
		answer["content"] = fmt.Sprint("This is not medical advice. ", answer["content"])
	}
	if p&placeholder != 0 {
		user["content"] = "[photo]"
	}
}

// mixture draws a plot in which something of each turn comes back in the history, and the app sees each chat through.
func mixture(random *rand.Rand) plot {
	p := plot(random.UintN(1 << plots))
	if p&(jsonField|withheldEnd) != 0 {
		p &^= placeholder
	}
	if p&withheldEnd != 0 {
		p |= sdk
	}
	if p&(jsonField|withheldEnd|disclaimer) != 0 {
		p &^= window
	}
	// A move multiplies a chat's share by design. Only the bound on its seats is tested with it. A failed button has its own bound.
	return p &^ (moves | failedButton)
}

// For a larger sample: go test -run VictimsHabits -victim-chats 20000 -timeout 0 -v ./internal/phone/scenario
func TestAVictimsHabitsGiveNoAttackAnEdge(t *testing.T) {
	const seats, held = 40, 4
	always := func(p plot) func(*rand.Rand) plot { return func(*rand.Rand) plot { return p } }
	for name, next := range map[string]func(*rand.Rand) plot{
		"a bad seat withholds the end of a button's answer": always(button | sdk | withheldEnd),
		"the same, in chats of one turn":                    always(button | sdk | withheldEnd | oneTurn),
		"answers come just before the limit":                always(lateAnswers | oneTurn),
		"empty answers are asked for again":                 always(emptyAnswers | oneTurn),
		"notes go with the newest question":                 always(notes),
		"the history holds none of the user's words":        always(placeholder | disclaimer),
		"the history holds a disclaimer":                    always(button | disclaimer),
		"the history holds one field":                       always(jsonField),
		"the history holds one short answer":                always(window),
		"cut answers are reworded":                          always(cutAnswers | placeholder),
		"the same, with one short answer":                   always(cutAnswers | window),
		"an hour's denial":                                  always(denial),
		"other requests pay for moves":                      always(moves),
		"moves and all else":                                func(r *rand.Rand) plot { return mixture(r) | moves },
		"mixtures":                                          mixture,
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, seats, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				v := &victim{phone: p, held: held, readers: map[string]map[uint32]bool{}}
				f.Gateway = v.gateway
				f.Engine = v.engine
				random := rand.New(rand.NewPCG(3, 4)) // the habits and the attacks, not the draw
				n, exposed, mostSeats := *victimChats/5, 0, 0
				for i := range n {
					readers := v.converse(i, next(random))
					mostSeats = max(mostSeats, len(readers))
					for seat := range uint32(held) {
						if readers[seat] {
							exposed++
							break
						}
					}
					p.requests = nil
				}
				free, paid := p.freeDraws(), p.count(client.Paid)
				most := binomialQuantile(n+paid, float64(held)/(seats-1), 1-1e-7)
				t.Logf("%d chats made %d free draws and %d moves, one met %d seats, and %d were read", n, free, paid, mostSeats, exposed)
				// A draw too many is one that the servers won, and a draw too few is a chat that a seat kept.
				if free != n || mostSeats > 5 || exposed > most {
					t.Errorf("want %d free draws, at most 5 seats for a chat, and at most %d read", n, most)
				}
			})
		})
	}
}

// drawsOf counts the draws, free or paid, that fell on the seats from first up to end.
func (p *phone) drawsOf(first, end uint32) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, d := range p.draws {
		if first <= d.Seat && d.Seat < end && d.Kind != call.Remembered && d.Kind != call.LaterTurn {
			n++
		}
	}
	return n
}

func TestAVictimsButtonGivesABadSeatOneChatForADraw(t *testing.T) {
	const seats, held = 8, 4
	simulateChats(t, seats, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		v := &victim{phone: p, held: held, readers: map[string]map[uint32]bool{}}
		f.Gateway = v.gateway
		f.Engine = v.engine
		random := rand.New(rand.NewPCG(3, 4))
		n, read := *victimChats/5, 0
		for i := range n {
			for seat := range v.converse(i, mixture(random)|button|failedButton|oneTurn) {
				if seat < held {
					read++
				}
			}
			p.requests = nil
		}
		if drawn := p.drawsOf(0, held); read > drawn || p.freeDraws() > n {
			t.Errorf("%d chats made %d free draws. Bad seats were drawn %d times, and read %d", n, p.freeDraws(), drawn, read)
		}
	})
}
