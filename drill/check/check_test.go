package check

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// The entries are spelt out as docs/protocol/trust.md gives them.
var (
	releaseEntry = slices.Concat([]byte{1, 2}, make([]byte, 32), []byte{0, 2, '{', '}'})
	releaseA     = sha256.Sum256(slices.Concat([]byte("blindlot measurement v1\n"), make([]byte, 32), []byte("{}")))
	// Five seats, all live; and then three live, seat 3 draining and seat 4 out.
	allLive = allLiveUnder(approvalOf(releaseA, 0, 0, 5))
	shrunk  = slices.Concat([]byte{1, 1, 1}, releaseA[:], []byte{0, 0, 0, 5, 3, out, 0, live, 0, draining, 0, 0b01_01_01_10, 0}, approvalOf(releaseA, 1, 0b11111))
)

func allLiveUnder(approval []byte) []byte {
	return slices.Concat([]byte{1, 1, 1}, releaseA[:], []byte{0, 0, 0, 5, 1, live, 0}, approval)
}

// approvalOf returns all that follows a manifest's seats: empty keys and lists, and an unsigned approval.
func approvalOf(release digest, roster ...byte) []byte {
	const emptyKey = 4 + 2 + 8 + 8
	sized := func(b []byte) []byte { return append([]byte{0, byte(len(b))}, b...) }
	approval := slices.Concat(make([]byte, 4+8), sized(roster), []byte{1}, release[:], []byte{0})
	return slices.Concat(make([]byte, 2*emptyKey+4), sized(append([]byte{1}, sized(approval)...)))
}

// stage has the first question sealed under a manifest that an attack has staged.
func (s *story) stage(entry []byte) {
	staged := record.Checkpoint{Size: 9, Root: digest{9}}
	s.accept(1, 2*time.Second, staged)
	s.before, s.attempt.Checkpoint = append(s.before, &record.Sequel{Checkpoint: staged, Manifest: entry}), staged
}

// A story is a history that keeps every promise until a test changes it.
type story struct {
	entries       [][]byte
	first, second record.Checkpoint
	head          *record.LogHead
	before, after []record.Record // the questions
	questions     []*record.Question
	notes         []*record.Opened
	q             *record.Question // the first
	attempt       *record.Attempt  // its only one
}

func newStory() *story {
	s := &story{entries: [][]byte{releaseEntry, allLive, shrunk}}
	var log merkleLog
	for _, e := range s.entries {
		log.append(e)
	}
	s.first, s.second, s.head = log.prefixes[1], log.prefixes[2], &record.LogHead{Checkpoint: log.prefixes[2]}
	s.before = []record.Record{
		&record.Run{Nodes: 5, Floor: 3, Compromised: []uint32{0}}, &record.Release{Name: "A", Measurement: releaseA},
		&record.Accepted{Device: 1, Checkpoint: s.first},
	}
	s.after = []record.Record{&record.Acknowledged{Index: 0, Measurement: releaseA}}
	s.q = s.ask(4)
	s.attempt = &s.q.Attempts[0]
	return s
}

// ask adds a question that device 1 draws the seat for, and that the seat answers.
func (s *story) ask(seat uint32) *record.Question {
	n := len(s.questions) + 1
	a := record.Attempt{Seat: seat, Measurement: releaseA, Checkpoint: s.first, Token: digest{byte(n), byte(n >> 8), byte(n >> 16)}, Outcomes: 1, Started: true}
	q := &record.Question{
		ID: record.NewID(0, uint64(n)), Device: 1, At: time.Second, Seat: seat,
		Draws: []record.Draw{{Seat: seat, LiveSeats: 5}}, Attempts: []record.Attempt{a},
	}
	s.questions = append(s.questions, q)
	s.notes = append(s.notes, &record.Opened{Question: q.ID, Seat: seat, Release: "A", Token: a.Token, Request: anonymous[0]})
	return q
}

// reuse adds a question that is answered for the first one's token.
func (s *story) reuse(purpose record.Purpose) *record.Question {
	q := s.ask(1)
	q.Purpose, q.Attempts[0].Token, s.notes[len(s.notes)-1].Token = purpose, s.attempt.Token, s.attempt.Token
	return q
}

// refuse makes the last question fail before any node has it.
func (s *story) refuse() {
	q := s.questions[len(s.questions)-1]
	q.Result, q.Attempts[0].Started, q.Attempts[0].Error, s.notes = record.Failed, false, "refused", s.notes[:len(s.notes)-1]
}

// redraw has the first question pay for n moves, the last of them back to its seat.
func (s *story) redraw(n int) {
	for i := range n {
		s.q.Draws = append(s.q.Draws, record.Draw{Seat: uint32(4 - (n-1-i)%2), LiveSeats: 5, Paid: true})
	}
}

func (s *story) accept(device uint64, at time.Duration, c record.Checkpoint) {
	s.before = append(s.before, &record.Accepted{Device: device, At: at, Checkpoint: c})
}

func (s *story) write(t testing.TB) record.History {
	h := record.History(filepath.Join(t.TempDir(), "history"))
	w, err := record.Create(h)
	if err != nil {
		t.Fatal(err)
	}
	add(w, s.before)
	add(w, s.questions)
	add(w, s.notes)
	add(w, s.after)
	for i, e := range s.entries {
		w.Add(&record.Entry{Index: uint64(i), Data: e})
	}
	if s.head != nil {
		w.Add(s.head)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return h
}

func add[R record.Record](w *record.Writer, records []R) {
	for _, r := range records {
		w.Add(r)
	}
}

// overtake gives the device the second manifest between the first question's Prepare and its asking.
func (s *story) overtake() {
	s.accept(1, 0, s.second)
	s.q.Draws[0].Prepared = true
}

// outdate adds a later question, sealed under the second manifest, and returns its draw, which is from the first.
func outdate(s *story) *record.Draw {
	s.accept(1, 2*time.Second, s.second)
	q := s.ask(1)
	q.At, q.Attempts[0].Checkpoint = 3*time.Second, s.second
	return &q.Draws[0]
}

const none = ""

var stories = map[string]map[string]func(*story){
	none: {
		"a token that never left serves another question": func(s *story) { s.reuse(record.Ordinary).Attempts[0].Unsent = true; s.refuse() },
		"a token that leaves in its second envelope":      func(s *story) { resend(s, false); s.q.Attempts[0].Unsent = true },
		"one answer":                                      func(*story) {},
		"a replay that is refused":                        func(s *story) { s.reuse(record.ReplayedToken); s.refuse() },
		"the whole budget":                                func(s *story) { s.redraw(4) },
		"a manifest during the seal":                      func(s *story) { s.accept(1, 2*time.Second, s.second) },
		"a restart at the same seat":                      func(s *story) { s.q.Draws = append(s.q.Draws, record.Draw{Seat: 4, Remembered: true}) },
		"a seal to a draining seat":                       func(s *story) { s.accept(1, 2*time.Second, s.second); s.ask(3).Attempts[0].Checkpoint = s.second },
		"a token sent again that nobody refused":          func(s *story) { resend(s, false) },
		"a seal to the next release, with the same token": func(s *story) { resealAfterARollout(s) },
		"a later turn at its chat's seat":                 func(s *story) { s.laterTurn(4) },
		"an unnamed chat that ends before the one that drew": func(s *story) {
			s.secondUnnamedChat(4)
			s.q.Draws[0].Remembered, s.q.End, s.questions[1].End = true, 2*time.Second, 3*time.Second
		},
		"a sender's draw for its next day": func(s *story) {
			s.secondUnnamedChat(2)
			s.questions[1].At += senderDay
		},
		"a sender that moves twice": func(s *story) {
			s.redraw(2)
			s.q.Unnamed = true
		},
		"an unnamed chat at its sender's seat": func(s *story) { s.secondUnnamedChat(4).Remembered = true },
		"a later turn that pays to move": func(s *story) {
			q := s.laterTurn(2)
			q.Draws = []record.Draw{{Seat: 4, Remembered: true}, {Seat: 2, LiveSeats: 5, Paid: true}}
		},
		"a seal under a staged manifest":          func(s *story) { s.stage(allLive) },
		"a draw ahead of the view":                func(s *story) { s.q.Draws[0].Ahead = true },
		"an answer that an earlier token started": func(s *story) { payTwice(s) },
		"a second run after the first was stopped": func(s *story) {
			second := payTwice(s)
			s.after = append(s.after, &record.Released{Question: s.q.ID, Seat: 4}, second)
		},
		"a second run on a restarted node": func(s *story) {
			second := payTwice(s)
			second.Process++
			s.notes = append(s.notes, second)
		},
		"a draw prepared before the last manifest": func(s *story) { outdate(s).Prepared = true },
		"an earned redraw": func(s *story) {
			for i := range 31 {
				s.ask(uint32(i % 5))
			}
			s.redraw(5)
		},
	},
	UnverifiedSeals: {
		"a release that is not approved":           func(s *story) { s.stage(allLiveUnder(approvalOf(digest{1}, 0, 0, 5))) },
		"a seat outside the roster":                func(s *story) { s.stage(allLiveUnder(approvalOf(releaseA, 1, 0b01111))) },
		"another measurement":                      func(s *story) { s.attempt.Measurement[0]++ },
		"a node on another release":                func(s *story) { s.notes[0].Release = "B" },
		"a key that was never verified":            func(s *story) { s.notes[0].Key++; s.q.Result = record.Failed },
		"the old release opens a seal to the next": func(s *story) { s.notes[0].Key = resealAfterARollout(s).Key },
		"a checkpoint never accepted":              func(s *story) { s.ask(0).Attempts[0].Checkpoint = s.second },
		"a seat that is out":                       func(s *story) { s.overtake(); s.attempt.Checkpoint = s.second },
		"the adversary's word":                     func(s *story) { s.after = append(s.after, &record.Breach{Promise: record.Unverified}) },
	},
	Fallbacks: {
		"an older manifest": (*story).overtake,
		"another seat opens": func(s *story) {
			s.notes = append(s.notes, &record.Opened{Question: s.q.ID, Token: s.attempt.Token, Request: anonymous[0]})
		},
		"an unsealed question": func(s *story) { s.ask(1).Attempts = nil },
	},
	Inconsistent: {
		"a fork":            func(s *story) { s.accept(2, 0, record.Checkpoint{Size: 3}) },
		"a log that shrank": func(s *story) { s.accept(2, 0, record.Checkpoint{Size: 4}) },
		"going back":        func(s *story) { s.accept(2, 0, s.second); s.accept(2, 1, s.first) },
		"a changed entry":   func(s *story) { s.entries[2] = allLive },
		"a cosigned fork":   func(s *story) { s.after = append(s.after, &record.Breach{Promise: record.Split}) },
	},
	LostEntries: {
		"at another index": func(s *story) { s.after = append(s.after, &record.Acknowledged{Index: 1, Measurement: releaseA}) },
		"nowhere":          func(s *story) { s.after = append(s.after, &record.Acknowledged{Index: 9}) },
	},
	AcceptedTwice: {
		"a replay":            func(s *story) { s.reuse(record.ReplayedToken) },
		"the same bytes":      func(s *story) { s.notes = append(s.notes, s.notes[0]) },
		"by a busy node":      func(s *story) { q := s.reuse(record.Raced); s.refuse(); q.Attempts[0].Started = true },
		"with the reply lost": func(s *story) { q := s.reuse(record.Raced); q.Result, q.Attempts[0].Started = record.Failed, false },
	},
	BadTokensAccepted: {
		"invalid": func(s *story) { s.q.Purpose = record.InvalidToken },
		"expired": func(s *story) { s.q.Purpose = record.ExpiredToken },
	},
	RanTwice: {"two tokens at one node": func(s *story) { s.notes = append(s.notes, payTwice(s)) }},
	ResumesObeyed: {
		"the adversary's word": func(s *story) { s.after = append(s.after, &record.Breach{Promise: record.Obeyed}) },
	},
	UnfairDraws: {
		"a sender that moves three times": func(s *story) {
			s.redraw(3)
			s.q.Unnamed = true
		},
		"an unnamed chat at the seat that its sender has left": func(s *story) {
			s.redraw(2)
			s.secondUnnamedChat(3).Remembered = true
			s.questions[1].At += time.Second
		},
		"an unnamed chat that draws again": func(s *story) { s.secondUnnamedChat(2) },
		"an unnamed chat at another seat":  func(s *story) { s.secondUnnamedChat(2).Remembered = true },
		"a fleet under its roster's floor": func(s *story) { s.stage(allLiveUnder(approvalOf(releaseA, 0, 0, 9))) },
		"a later turn that draws":          func(s *story) { s.laterTurn(4).Draws[0].Remembered = false },
		"a later turn at another seat":     func(s *story) { s.laterTurn(2) },
		"redraws that later turns earned": func(s *story) {
			for range 31 {
				s.laterTurn(4)
			}
			s.redraw(5)
		},
		"a draw ahead from a depleted fleet":       func(s *story) { *outdate(s) = record.Draw{Seat: 1, LiveSeats: 3, Ahead: true} },
		"a draw from a manifest that was outdated": func(s *story) { outdate(s) },
		"over the budget":                          func(s *story) { s.redraw(5) },
		"two free draws":                           func(s *story) { s.q.Draws = append(s.q.Draws, s.q.Draws[0]) },
		"a seat never drawn":                       func(s *story) { s.q.Draws[0].Seat = 2 },
		"a made-up memory":                         func(s *story) { s.q.Draws[0].Remembered = true },
		"a list that is not the log's":             func(s *story) { s.q.Draws[0].LiveSeats = 4 },
		"a draining seat":                          func(s *story) { s.accept(1, 2*time.Second, s.second); s.ask(3).Draws[0].LiveSeats = 3 },
		"below the floor":                          func(s *story) { s.before[0].(*record.Run).Floor = 6 },
	},
	Exposure: {
		"a favoured seat": func(s *story) {
			for range 40 {
				s.ask(2)
			}
		},
		"one device in a fair crowd": func(s *story) {
			s.accept(2, 0, s.first)
			for i := range 200 {
				s.ask(uint32(i % 5)).Device = uint64(1 + min(i%5, 1))
			}
		},
	},
	WrongAnswers: {
		"wrong":               func(s *story) { s.q.Result = record.Wrong },
		"truncated":           func(s *story) { s.q.Result = record.Truncated },
		"from another seat":   func(s *story) { s.q.Seat = 1 },
		"two ends of one try": func(s *story) { s.attempt.Outcomes = 2 },
	},
	NoOutcome: {
		"a hung question": func(s *story) { s.q.Result = record.Hung },
		"an open attempt": func(s *story) { s.attempt.Outcomes = 0 },
	},
	Plaintext: {"a leak": func(s *story) { s.after = append(s.after, &record.Leak{}) }},
	MarkedDevices: {
		"a header":                 func(s *story) { s.notes[0].Request += "X-Device: 1\r\n" },
		"one token, two questions": func(s *story) { s.reuse(record.Ordinary); s.refuse() },
		"a token that a node opened, and that never left": func(s *story) { s.attempt.Unsent = true },
		"a token that left in its second envelope, on two questions": func(s *story) {
			q := s.reuse(record.Ordinary)
			s.refuse()
			q.Attempts = append(q.Attempts, q.Attempts[0])
			q.Attempts[0].Unsent = true
		},
		"a token that left, and is then said not to have": func(s *story) {
			q := s.ask(1)
			s.refuse()
			q.Attempts = append(q.Attempts, q.Attempts[0])
			q.Attempts[1].Unsent = true
		},
		"a spent token sent again":  func(s *story) { s.ask(1); resend(s, true); s.q.Result, s.notes = record.Failed, s.notes[1:] },
		"a key made for the device": func(s *story) { s.after = append(s.after, &record.Breach{Promise: record.Marked}) },
	},
	MissingEvidence: {
		"no log":            func(s *story) { s.head, s.entries = nil, nil },
		"no start":          func(s *story) { s.before = s.before[1:] },
		"no notes":          func(s *story) { s.refuse() },
		"no questions":      func(s *story) { s.questions, s.notes = nil, nil },
		"an unnoted answer": func(s *story) { s.ask(1); s.notes = s.notes[:1] },
	},
}

// resend puts a failed attempt with the same token before the first question's.
func resend(s *story, started bool) {
	failed := *s.attempt
	failed.Started, failed.Error = started, "refused"
	s.q.Attempts = []record.Attempt{failed, *s.attempt}
}

// resealAfterARollout loses the reply to the first question, which is then sealed to release B and refused. It returns that attempt.
func resealAfterARollout(s *story) record.Attempt {
	entry := slices.Clone(releaseEntry)
	entry[2]++
	releaseB := sha256.Sum256(slices.Concat([]byte("blindlot measurement v1\n"), entry[2:34], []byte("{}")))
	var log merkleLog
	s.entries = append(s.entries, entry, bytes.ReplaceAll(allLive, releaseA[:], releaseB[:]))
	for _, e := range s.entries {
		log.append(e)
	}
	s.head.Checkpoint = log.prefixes[len(s.entries)-1]
	s.accept(1, 2*time.Second, s.head.Checkpoint)
	s.q.Result, s.attempt.Started, s.attempt.Error = record.Failed, false, "refused"
	again := *s.attempt
	again.Measurement, again.Key, again.Checkpoint = releaseB, 1, s.head.Checkpoint
	s.q.Attempts = append(s.q.Attempts, again)
	return again
}

// payTwice gives the first question a second attempt at its seat, with another token, during which the
// first one's answer comes. It returns the note that the node would make if it ran that one too.
func payTwice(s *story) *record.Opened {
	first, second := *s.attempt, *s.attempt
	first.Started, first.Error = false, "token-spent"
	second.Token[15] = 1
	s.q.Attempts, s.notes[0].Service = []record.Attempt{first, second}, time.Second
	note := *s.notes[0]
	note.Token, note.At = second.Token, time.Millisecond
	return &note
}

// laterTurn adds a turn of the first question's chat, which starts at the given seat.
func (s *story) laterTurn(seat uint32) *record.Question {
	q := s.ask(seat)
	q.Turn, q.Of, q.Draws[0].Remembered = 1, s.q.ID, true
	return q
}

// secondUnnamedChat makes the first question an unnamed chat's, adds another such chat, and returns its draw.
func (s *story) secondUnnamedChat(seat uint32) *record.Draw {
	q := s.ask(seat)
	s.q.Unnamed, q.Unnamed = true, true
	return &q.Draws[0]
}

func TestFindings(t *testing.T) {
	for _, want := range append(slices.Clone(Names), none) {
		if len(stories[want]) == 0 {
			t.Errorf("no history breaks %s", want)
		}
		for name, change := range stories[want] {
			t.Run(want+"/"+name, func(t *testing.T) {
				s := newStory()
				change(s)
				v, err := Run(s.write(t))
				if err != nil || len(v.Findings) != len(Names) {
					t.Fatal(v, err)
				}
				maps.DeleteFunc(v.Findings, func(_ string, f record.Finding) bool { return f.Violations == 0 })
				if _, found := v.Findings[want]; want == none && len(v.Findings) > 0 || want != none && (!found || len(v.Findings) > 1) {
					t.Errorf("found %v", v.Findings)
				}
			})
		}
	}
}

// BenchmarkRun judges a share of 600,000 questions, each from a device of its own and with 17 chunks.
func BenchmarkRun(b *testing.B) {
	s := newStory()
	for i := range 600_000 {
		q := s.ask(uint32(i % 5))
		q.Device, q.Chunks = uint64(i+2), slices.Repeat([]time.Duration{time.Millisecond}, 17)
		s.accept(q.Device, 0, s.first)
	}
	h := s.write(b)
	for b.Loop() {
		if v, err := Run(h); err != nil || v.Findings[Exposure].Violations > 0 {
			b.Fatal(v.Findings, err)
		}
	}
}

func TestASeatOfAnotherPoolIsNeitherVerifiedNorFairlyDrawn(t *testing.T) {
	s := newStory()
	s.q.Pool = 1
	if v, err := Run(s.write(t)); err != nil || v.Findings[UnverifiedSeals].Violations != 1 || v.Findings[UnfairDraws].Violations != 1 {
		t.Error(v, err)
	}
}
