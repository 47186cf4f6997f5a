package draw

import (
	"cmp"
	"slices"
	"time"
)

// chatOf returns the chat that a question's earlier turns resemble most, and of equals the one that opened last.
// Chats often open alike, and each must keep its own seat. Servers have no say in that order.
func (s *State) chatOf(c Content) *Tie {
	if len(c.earlier) == 0 {
		return nil
	}
	var (
		best   *Tie
		most   likeness
		goneOn []*Tie // from the request's very answer
	)
	h, sender := s.history(c), s.sender(c)
	for i := range s.Ties {
		tie := &s.Ties[i]
		if tie.Pool != c.pool || !tie.Sender.mayBe(sender) {
			continue
		}
		like, continues := h.compare(tie, s.Clock)
		if continues && (best == nil || cmp.Or(like.compare(most), cmp.Compare(tie.ID, best.ID)) > 0) {
			best, most = tie, like
		}
		if slices.Contains(tie.Marks, h.kept) {
			goneOn = append(goneOn, tie)
		}
	}
	// A second turn that is edited or regenerated passes over the older chats that were given other answers, as it did at first.
	// If several chats have gone on from its answer, the app may have written that, and a seat could attract chats by giving it.
	if len(goneOn) == 1 && most.turns == 1 && most.whole+most.guesses == 0 && !slices.Contains(h.answers, best.Answer) && goneOn[0].ID > best.ID {
		if like, continues := h.compare(goneOn[0], s.Clock); continues && like.whole > 0 && like.system >= most.system {
			return goneOn[0]
		}
	}
	return best
}

// A clue is how well a tie knows one turn of a request's history.
type clue uint8

const (
	noClue   clue = iota
	byWords       // the user's message, or the answer, without the other
	byStart       // the user's message with an opening of its answer
	byOpen        // the user's message, in a turn whose answer is not on record
	byAnswer      // the user's message with its whole answer
)

// A history holds the marks of a request's earlier turns.
type history struct {
	turns []earlierTurn
	clues map[Mark][]turnClue
	// newest is the last turn, and message the mark of its user's message. answers are those of the last answer alone.
	newest  int
	message Mark
	answers []Mark
	// passed and kept are the marks that a chat has if it has gone on from that turn, and with that very answer.
	passed, kept Mark
	system       Mark
}

type turnClue struct {
	turn int
	clue clue
}

func (s *State) history(c Content) history {
	h := history{turns: c.earlier, clues: map[Mark][]turnClue{}, newest: c.newest()}
	marker := s.marker()
	for i, turn := range c.earlier {
		add := func(clue clue, hashes ...hash) {
			for _, hash := range hashes {
				mark := marker.mark(hash)
				h.clues[mark] = append(h.clues[mark], turnClue{i, clue})
			}
		}
		add(byAnswer, turn.whole)
		add(byOpen, turn.open)
		add(byStart, turn.opening)
		add(byWords, turn.message)
		add(byWords, turn.words...)
	}
	h.message = marker.mark(c.earlier[h.newest].message)
	h.passed = marker.mark(c.earlier[h.newest].passedHash())
	h.kept = marker.mark(c.earlier[h.newest].keptHash())
	h.system = marker.mark(c.system)
	h.answers = s.answerMarks(c)
	return h
}

// maxGreetings bounds one sender's part of State.Greetings, and MaxChats the whole.
const maxGreetings = 16

// greeting returns the mark of an answer as a sender's greeting. Its first half is the sender's, so that no other can test a guess at it.
func (m Mark) greeting(sender Mark) Mark {
	copy(m[:len(m)/2], sender[:])
	return m
}

// noteGreeting remembers what the assistant says before any user in a new chat. No node has lately said that,
// so it is the app's own, and a seat that gave it as an answer must not attract the chats that open with it.
func (s *State) noteGreeting(c Content) {
	if len(c.earlier) == 0 || !c.earlier[0].unprompted {
		return
	}
	sender := s.sender(c)
	greeting := s.mark(c.earlier[0].answer).greeting(sender)
	own := slices.DeleteFunc(slices.Clone(s.Greetings), func(m Mark) bool { return m == greeting || m != m.greeting(sender) })
	oldest := own[:max(0, len(own)+1-maxGreetings)]
	s.Greetings = append(slices.DeleteFunc(s.Greetings, func(m Mark) bool { return m == greeting || slices.Contains(oldest, m) }), greeting)
	s.Greetings = s.Greetings[max(0, len(s.Greetings)-MaxChats):]
}

// A likeness says how much a request resembles a chat. Each field counts only among chats that are equal in those before it.
type likeness struct {
	turns int // of the request's that the chat knows
	// waiting is 1 if the chat's last turn is the request's newest earlier one. A chat that has gone on from there
	// comes second, however exact it is: a seat chooses its answers, and could give the one that other chats will hold.
	waiting int
	whole   int // turns that it knows with their whole answers
	// system is 1 if the chat opened with the request's system messages. That counts for less than a whole answer,
	// since an app may write the time there, and for more than an answer's start, which a seat can guess.
	system    int
	exactness int // the sum of their clues, in which an open turn counts as one with the very answer
	guesses   int // open turns, of which fewer is better
}

func (a likeness) compare(b likeness) int {
	return cmp.Or(a.turns-b.turns, a.waiting-b.waiting, a.whole-b.whole, a.system-b.system, a.exactness-b.exactness, b.guesses-a.guesses)
}

// compare returns how much a request resembles a chat, and whether that is enough for it to continue the chat.
//
// A seat chooses its answers, can prompt short replies such as "yes", and can keep its chat from going idle by failing it.
// None of that may attract a thread that is not its own. So unless the chat is in use and knows a message
// with its answer, it must know the request's newest earlier turn, and something that no seat could have prompted.
func (h *history) compare(tie *Tie, clock time.Time) (like likeness, continues bool) {
	var clues [maxEarlier + 2]clue
	for _, mark := range tie.Marks {
		for _, found := range h.clues[mark] {
			clues[found.turn] = max(clues[found.turn], found.clue)
		}
	}
	var paired, telling bool
	owed := len(tie.Questions) > 0 && slices.Contains(h.answers, tie.Asked)
	answered := len(tie.Marks) > 0 && (owed || slices.Contains(h.answers, tie.Answer))
	if answered {
		clues[h.newest] = max(clues[h.newest], byWords)
		telling = true
	}
	for i, clue := range clues[:len(h.turns)] {
		if clue == noClue {
			continue
		}
		letters := h.turns[i].letters
		paired = paired || clue == byAnswer && letters > 0 || clue == byStart && letters == openings[1]
		telling = telling || h.turns[i].telling
		like.turns++
		like.exactness += int(min(clue, byOpen))
		switch clue {
		case byOpen:
			like.guesses++
		case byAnswer:
			like.whole++
		}
	}
	if like.turns == 0 {
		return like, false
	}
	if tie.Last == h.message {
		like.waiting = 1
	}
	if slices.Contains(tie.Marks, h.system) {
		like.system = 1
	}
	if like.turns == 1 && like.waiting == 0 && !answered && h.isStranger(tie, clues[h.newest], clock) {
		return like, false
	}
	return like, paired && !tie.idle(clock) || clues[h.newest] != noClue && (paired || telling)
}

// isStranger reports whether a request that shares only an opening with a chat is another thread's: the chat has gone on
// from there, and with another answer in its history or long ago. One whose second turn has had no answer gets
// the benefit of the doubt, or failing that turn could win the servers a draw. See mayBeStranger.
func (h *history) isStranger(tie *Tie, opening clue, clock time.Time) bool {
	contradicts := opening == byWords && !slices.Contains(tie.Marks, h.kept)
	return slices.Contains(tie.Marks, h.passed) && tie.second() == nil && (contradicts || tie.idle(clock))
}

// continuedBy reports whether a question is a later turn of a tie's chat.
func (s *State) continuedBy(tie *Tie, c Content) bool {
	if len(c.earlier) == 0 {
		return false
	}
	h := s.history(c)
	_, continues := h.compare(tie, s.Clock)
	return continues
}
