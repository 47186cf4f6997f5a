package question

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// A script tells one question's story. A line that starts with "->" is the action that the Machine must give next,
// and any other is a report or a change of the facts. "-> wait D" also lets that time pass, and "after D" lets some
// pass without asking. The relays are A, B and C, a round trip takes 60 ms, and jitter is always the mean.
func TestScripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("there are no scripts")
	}
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			var w *world
			for i, line := range strings.Split(string(text), "\n") {
				words := strings.Fields(line)
				switch {
				case len(words) == 0 || words[0] == "#":
				case words[0] == "call":
					w = newWorld(words[1:])
				case words[0] == "->":
					if got, want := w.next(), strings.Join(words[1:], " "); got != want {
						t.Fatalf("%s:%d: got %q, want %q", file, i+1, got, want)
					}
				default:
					w.report(words[0], words[1:])
				}
			}
		})
	}
}

// A world is the simplest driver.
type world struct {
	*Machine
	now      time.Time
	facts    Facts
	fetched  time.Time
	cosigned time.Time
	stock    bool
}

// args are the words of a line: flags, and settings of the form name=value.
type args []string

func (a args) has(flag string) bool { return slices.Contains(a, flag) }

func (a args) value(name string) string {
	for _, word := range a {
		if value, ok := strings.CutPrefix(word, name+"="); ok {
			return value
		}
	}
	return "0"
}

func (a args) number(name string) int {
	n, _ := strconv.Atoi(a.value(name))
	return n
}

func (a args) duration(name string) time.Duration {
	d, _ := time.ParseDuration(a.value(name))
	return d
}

func (a args) id() ID {
	n, _ := strconv.Atoi(strings.TrimPrefix(a[0], "#"))
	return ID(n)
}

func newWorld(a args) *world {
	w := &world{now: time.Unix(1e9, 0), facts: Facts{Sources: []string{"A", "B", "C"}, Redraws: 4, Trip: 60 * time.Millisecond}, stock: a.has("stock")}
	call := Call{
		MaxAttempts: a.number("attempts"), Size: a.number("size"), PartSize: a.number("size"), Linger: a.duration("linger"),
		Jitter: func(d time.Duration) time.Duration { return d / 2 },
	}
	if a.has("prepare") {
		call.Goal = Prepare
	}
	if a.has("issue") {
		call.Goal = Issue
	}
	if d := a.duration("deadline"); d > 0 {
		call.Deadline = w.now.Add(d)
	}
	w.Machine = New(call, w.now)
	return w
}

func (w *world) present() Facts {
	f := w.facts
	f.View.Age = w.now.Sub(w.fetched)
	f.View.Cosigned = w.now.Sub(w.cosigned)
	return f
}

var causes = map[string]Cause{
	"final": Final, "outdated": Outdated, "offline": Offline, "path": Path, "overloaded": Overloaded, "untrusted": Untrusted,
	"old-view": OldView, "unguarded": Unguarded, "seat": Seat, "busy": Busy, "stale-key": StaleKey, "token": Token,
	"shard": Shard, "not-held": NotHeld, "part-missing": PartMissing, "engine": Engine,
}

func faultOf(a args) Fault {
	cause, ok := causes[a[0]]
	if !ok {
		panic("no such cause: " + a[0])
	}
	return Fault{
		Cause: cause, Err: errors.New(a[0]), Lasting: cause == Offline || cause == Untrusted || cause == OldView,
		RetryAfter: a.duration("retry-after"), Reset: a.has("reset"), Spent: a.has("spent"), Replaced: a.has("replaced"), ByTCP: a.has("by-tcp"), Bundle: []byte("new"),
		Starting: a.has("starting"), Expired: a.has("expired"),
	}
}

func (w *world) setView(a args) {
	w.facts.View = View{Fresh: !a.has("expired"), Proven: !a.has("unproven"), Doubtful: a.has("doubtful"), Bars: a.has("bars"), Gateway: true}
	w.facts.View.Lags = a.has("lags")
	w.facts.View.Size = uint64(a.number("entries"))
	w.fetched = w.now.Add(-a.duration("age"))
	w.cosigned = w.fetched
}

func (w *world) report(verb string, a args) {
	switch verb {
	case "after":
		d, _ := time.ParseDuration(a[0])
		w.now = w.now.Add(d)
	case "view":
		w.setView(a)
	case "redraws":
		w.facts.Redraws, _ = strconv.Atoi(a[0])
	case "wallet":
		w.facts.EmptyWallet = a.has("empty")
		w.facts.FirstContact = a.has("first-contact")
	case "seated":
		w.facts.View.Bars = false
		s := Seating{Later: a.has("later"), Ahead: a.has("ahead")}
		if a.has("with-bundle") {
			s.Bundle = []byte("kept")
		}
		if size := a.number("history"); size > 0 {
			s.History, s.PartSize = slices.Repeat([]int{size}, max(a.number("parts"), 1)), a.number("new")
			s.Part, s.PartStored = a.has("stored"), a.has("stored")
		}
		w.Seated(s)
	case "history-lost":
		w.Divided(nil, a.number("part"))
	case "stuck":
		w.Stuck(w.now, w.present())
	case "admitted":
		w.Admitted(a.has("new-key"))
	case "token":
		w.GotToken()
	case "sealed":
		w.Sealed()
	case "ready": // stands for the steps from a seat with its bundle to an envelope
		for !w.seat.sealed || !w.seat.admitted {
			w.perform(w.Next(w.now, w.present()))
		}
	default:
		w.reportRequest(verb, a)
	}
}

func (w *world) reportRequest(verb string, a args) {
	switch verb {
	case "dialed":
		w.Dialed(w.now, a.id())
	case "strained":
		w.facts.Strained = true
	case "heard":
		w.Heard(w.now, a.id())
	case "viewed":
		w.setView(a)
		w.Viewed(a.id(), a.has("doubtful"))
	case "bad-view":
		w.BadView(w.now, w.present(), a.id(), faultOf(a[1:]))
	case "replied":
		w.Replied(w.now, a.id(), []byte("bundle"))
	case "chunk":
		w.Chunk(w.now, a.id(), a.has("delivered"))
	case "failed":
		w.Failed(w.now, w.present(), a.id(), faultOf(a[1:]))
	case "running":
		w.Running()
	case "answered":
		w.Answered()
	default:
		panic("no such report: " + verb)
	}
}

// perform answers one of the actions that need no network, with success.
func (w *world) perform(action Action) {
	switch action.(type) {
	case TakeToken:
		w.GotToken()
	case Admit:
		w.Admitted(false)
	case Seal:
		w.Sealed()
	default:
		panic(fmt.Sprintf("%#v is no step toward an envelope", action))
	}
}

func flags(set map[string]bool) (text string) {
	var names []string
	for name, on := range set {
		if on {
			names = append(names, " "+name)
		}
	}
	slices.Sort(names)
	return strings.Join(names, "")
}

func (w *world) route(s Send) string {
	relay := s.Relay
	for _, other := range []string{"A", "B", "C"} {
		if relay == "" && !slices.Contains(s.Avoid, other) {
			relay = other
		}
	}
	if relay == "" {
		relay = s.Avoid[0]
	}
	w.Sent(s.ID, relay, w.stock)
	return relay
}

// next returns the Machine's next action, in a script's words.
func (w *world) next() string {
	switch a := w.Next(w.now, w.present()).(type) {
	case Send:
		need := [...]string{ViewOnly: "view", Bundle: "bundle", Part: "part", Message: "message", Issuer: "issuer", Opinion: "opinion"}[a.Need]
		if a.History > 0 {
			need = fmt.Sprint("history ", a.History)
		}
		return fmt.Sprintf("send #%d %s via %s", a.ID, need, w.route(a)) + flags(map[string]bool{
			"+view": a.WithView && a.Need != ViewOnly, "unproven": a.AcceptUnproven, "guard": a.Guard,
			"bare": a.Bare, "patient": a.Patient, "fresh": a.Fresh, "early": a.Priority == refusal.Early,
		})
	case Wait:
		if a.Until.IsZero() {
			return "wait"
		}
		d := a.Until.Sub(w.now)
		w.now = a.Until
		return "wait " + d.String()
	case Drop:
		return fmt.Sprintf("drop #%d", a.ID)
	case Move:
		return fmt.Sprintf("move keeping %d", a.Reserve)
	case Seal:
		return "seal" + flags(map[string]bool{"without-part": a.WithPart, "without-history": a.WithHistory})
	case Restart:
		return "restart" + flags(map[string]bool{"new-secret": a.NewSecret})
	case Settle:
		return "settle" + flags(map[string]bool{"unconfirmed": a.Unconfirmed})
	case Admit:
		return "admit " + string(a.Bundle)
	case Done:
		return fmt.Sprint("done ", a.Err)
	default:
		return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", a), "question."))
	}
}
