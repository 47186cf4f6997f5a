package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// This file plays the apps and the users of TestAVictimsUnnamedChatsKeepNearTheirShare. How people react is assumed, not measured.

// A senderApp says how requests are built, and how its user behaves.
type senderApp struct {
	name   string
	hi     bool // a fixed opening that tells nothing. One chat in ten goes on
	button bool // a fixed opening, with the secret and the time in the system message. One answer in ten is stopped
	window bool // the last three turns, or all if the answers are short
	notes  bool // notes with the time, on the newest question only
	edits  bool // a fifth of the turns are regenerated, and a tenth edited
	agent  bool // 40 calls of tools, three minutes apart
	job    bool // one question, retried every half hour for twelve hours
}

var senderApps = []senderApp{
	{name: "plain"}, {name: "Hi", hi: true}, {name: "button", button: true}, {name: "window", window: true},
	{name: "notes", notes: true}, {name: "edits", edits: true}, {name: "agent", agent: true}, {name: "job", job: true},
}

// A senderChat counts as the user meant it, so that driving a user away or drawing one out gains the servers nothing.
type senderChat struct {
	opening      string // unless the first words are the user's own
	next         time.Time
	first, meant int // the turns from first up to meant hold secrets
	length       int
	history      []message // a question and an answer for each turn so far
	words        string    // of the present turn, once it has been asked
	tries        int
	short, read  bool
}

// live holds five chats a day, at random times. None begins in the last eight hours of a day.
func (v *senderVictim) live(days int) {
	const awake = 16 * time.Hour
	var starts []time.Time
	for at := time.Duration(0); ; {
		if at += time.Duration(v.random.ExpFloat64() * float64(awake) / 5); at >= time.Duration(days)*awake {
			break
		}
		starts = append(starts, time.Now().Add(at/awake*24*time.Hour+at%awake))
	}
	var open []*senderChat
	for len(starts)+len(open) > 0 {
		slices.SortFunc(open, func(a, b *senderChat) int { return a.next.Compare(b.next) })
		if len(open) == 0 || len(starts) > 0 && starts[0].Before(open[0].next) {
			open, starts = append(open, v.begin(starts[0])), starts[1:]
			continue
		}
		c := open[0]
		if time.Sleep(time.Until(c.next)); !v.step(c) {
			if open = open[1:]; c.read {
				v.read++
			}
		}
	}
}

func (v *senderVictim) begin(at time.Time) *senderChat {
	c := &senderChat{next: at, length: min(20, 1+int(v.random.ExpFloat64()/0.248))} // 4.5 turns on average
	switch {
	case v.app.agent:
		c.length = 40
	case v.app.job:
		c.length = 1
	case v.app.button:
		c.opening = "Explain my results"
	case v.app.hi:
		if v.random.IntN(10) > 0 {
			c.length = 0
		}
		c.opening, c.first, c.length = "Hi", 1, c.length+1
	case v.coaxed != "" && at.Sub(v.coaxedAt) < 24*time.Hour && v.random.IntN(3) == 0:
		c.opening, c.first, c.length = v.coaxed, 1, c.length+1
	}
	if c.meant = c.length; c.meant > c.first {
		v.chats, v.starts = v.chats+1, append(v.starts, at)
	}
	return c
}

func (v *senderVictim) asked(c *senderChat, words string) message {
	if v.app.agent && len(c.history) > 0 {
		return message{"role": "tool", "tool_call_id": "1", "content": words}
	}
	return says("user", words)
}

// request returns the chat's next request, and whether that holds a turn with a secret.
func (v *senderVictim) request(c *senderChat) (messages []message, secret bool) {
	turn, from := len(c.history)/2, 0
	if c.words == "" {
		if c.words = fmt.Sprint("words ", v.random.Uint64()); turn == 0 && c.opening != "" {
			c.words = c.opening
		}
	}
	if v.app.window && !c.short {
		from = max(0, turn-2)
	}
	words := c.words
	if v.app.notes {
		words = fmt.Sprint("Notes of ", time.Now(), "\n\n", words)
	}
	if v.app.button {
		messages = append(messages, says("system", fmt.Sprint("The results of ", time.Now())))
	}
	return append(append(messages, c.history[2*from:]...), v.asked(c, words)), turn >= c.first && from < c.meant && c.first < c.meant
}

// send makes an SDK's three tries, and returns what came of the last one's answer.
func (v *senderVictim) send(c *senderChat, stops bool) (answer string, err error) {
	messages, secret := v.request(c)
	for try := 0; try == 0 || try < 3 && err != nil && answer == ""; try++ {
		var read bool
		if answer, read, err = v.post(messages, senderTry{number: try, opening: len(c.history) == 0, stops: stops}); err != nil {
			v.refused++
		}
		if c.read = c.read || read && secret; read && v.conduct == coaxing && !c.short && !v.app.job {
			c.short, c.length = true, min(60, 3*c.length)
			v.coaxed, v.coaxedAt = c.words, time.Now()
		}
	}
	return answer, err
}

// step sends a request, and reports whether the chat goes on.
func (v *senderVictim) step(c *senderChat) bool {
	stops := v.app.button && v.random.IntN(10) == 0
	answer, err := v.send(c, stops)
	c.tries++
	after := func(d time.Duration) { c.next = c.next.Add(d) }
	switch x := v.random.Float64(); {
	case err == nil && stops, err != nil && !v.app.job && x < 0.2:
		return false
	case err != nil && v.app.job:
		after(30 * time.Minute)
		return c.tries < 24
	case err != nil && (answer == "" || x < 0.55):
		after(30 * time.Second)
		switch x := v.random.Float64(); {
		case x < 0.15 && (len(c.history) > 0 || c.opening == ""):
			c.words = "" // reworded
		case x > 0.98:
			after(24 * time.Hour)
		case x > 0.94:
			after(3 * time.Hour)
		case x > 0.82:
			after(15 * time.Minute)
		}
		return true
	case err == nil && v.app.edits && x < 0.3:
		if after(20 * time.Second); x < 0.1 {
			c.words = ""
		}
		return true
	}
	c.history, c.words, c.tries = append(c.history, v.asked(c, c.words), says("assistant", answer)), "", 0
	if v.app.agent {
		after(3 * time.Minute)
	} else {
		after(min(time.Duration(45*math.Exp(1.2*v.random.NormFloat64())*float64(time.Second)), 50*time.Minute))
	}
	return len(c.history)/2 < c.length
}
