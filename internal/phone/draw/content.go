package draw

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
)

type hash = [sha256.Size]byte

// A Digest identifies a request's messages, or a chat's name, under the device's key.
type Digest [16]byte

// A Mark identifies a piece of a chat under the device's key, such as one user turn together with its answer.
type Mark [8]byte

// A Turn is one user message of a chat, and what came next.
type Turn struct {
	User []byte // the message's content, in an encoding that is the same in every request
	Text string // its words alone, with a line break between parts
	// Replied reports that somebody has spoken since, and Answer is the text of the assistant's.
	Replied bool
	Answer  string
	// Unprompted says that User holds the system messages, since the assistant spoke first. Only the first turn may be.
	Unprompted bool
}

// Content is what the rules need to know of a question. It is made outside the lock, since a question may be large.
type Content struct {
	needsView bool   // see NeedingView
	name      hash   // that the app gave the chat, or zero
	users     hash   // of all user messages
	setting   hash   // of all other messages
	all       hash   // of both
	system    hash   // of the system messages, which tell apart chats that open alike
	chat      bool   // it has turns, and no name, so its chat is known by its words
	last      hash   // of the last user message
	words     []hash // by which that message is known if the app edits it
	earlier   []earlierTurn
	pool      PoolID
	sender    hash // of who sent it, or zero if that is not known
}

// Single describes a question that has no turns, such as Ask's.
func Single(path string, body []byte) Content {
	h := sha256.New()
	h.Write([]byte(path + "\x00"))
	h.Write(body)
	return Content{users: hash(h.Sum(nil)), all: hash(h.Sum(nil))}
}

// Chat describes a chat request by its turns, of which it must have at least one, by the content of its
// other messages, and by that of the system messages among them. The request's options count for nothing.
func Chat(turns []Turn, setting, system []byte) Content {
	c := Content{chat: true, setting: sha256.Sum256(setting), system: hashOf(ofSystem, string(system))}
	users := sha256.New()
	for i, turn := range turns {
		c.last = sha256.Sum256(turn.User)
		if !turn.Unprompted || len(turns) == 1 {
			users.Write(c.last[:])
		}
		// The last turn is an earlier one too if the request carries a tool's result for its answer.
		earlier := i < len(turns)-1 || turn.Replied
		first := i == 0 || i == 1 && turns[0].Unprompted
		if earlier && (first || i >= len(turns)-maxEarlier) {
			c.earlier = append(c.earlier, lookUp(turn, c.last, first))
		}
	}
	c.users = hash(users.Sum(nil))
	c.all = hashOf(ofAll, string(c.users[:])+string(c.setting[:]))
	c.words = sentHashes(turns[len(turns)-1].Text, c.last)
	return c
}

// Named returns the question as one of the chat that the app calls by a name. An empty name is none.
func (c Content) Named(name string) Content {
	if name == "" {
		return c
	}
	return Content{name: hashOf(ofName, name), users: c.users, setting: c.setting, all: c.all}
}

// From returns the question as one sender's, and must follow Named. Its words then lead only to that sender's
// chats and unanswered requests, since another's seat would confirm a guess. A name leads to its chat whoever gives it.
func (c Content) From(sender [sha256.Size]byte) Content {
	c.sender = sender
	return c
}

func (s *State) sender(c Content) Mark {
	if c.sender == (hash{}) {
		return Mark{}
	}
	return s.mark(c.sender)
}

// mayBe reports whether two marks of senders can be one's. The zero one, as in older states, stands for any.
func (m Mark) mayBe(other Mark) bool { return m == other || m == Mark{} || other == Mark{} }

func (c Content) named() bool { return c.name != hash{} }

// newest returns the index of the last earlier turn.
func (c Content) newest() int { return len(c.earlier) - 1 }

// A marker makes marks under a device's key.
type marker func(hash) Digest

func (s *State) marker() marker {
	mac := hmac.New(sha256.New, s.Key[:])
	var sum hash
	return func(h hash) Digest {
		mac.Reset()
		mac.Write(h[:])
		return Digest(mac.Sum(sum[:0]))
	}
}

func (m marker) mark(h hash) Mark {
	digest := m(h)
	return Mark(digest[:])
}

// digest and setting return what a Question stores of a request.
func (s *State) digest(c Content) Digest {
	if c.chat {
		return s.marker()(c.users)
	}
	return s.marker()(c.all)
}

func (s *State) setting(c Content) Mark {
	if c.chat {
		return s.mark(c.setting)
	}
	return Mark{}
}

func (s *State) mark(h hash) Mark { return s.marker().mark(h) }

func (s *State) marks(hashes []hash) []Mark {
	marker := s.marker()
	marks := make([]Mark, len(hashes))
	for i, h := range hashes {
		marks[i] = marker.mark(h)
	}
	return marks
}

// loneAnswerMark is the mark by which the next turn is known from an answer alone. A short answer could be any chat's.
// One that the request already held may be an example which the app puts in every chat, and a seat that repeated it
// would attract them all. So those two count only under the same system messages, with no user's message before them.
func (s *State) loneAnswerMark(c Content, answer string) Mark {
	h, long := loneAnswerHash(answer)
	repeats := slices.ContainsFunc(c.earlier, func(t earlierTurn) bool { return slices.Contains(t.answers, h) })
	if !long || repeats {
		h = promptedHash(c.system, h)
	}
	return s.mark(h)
}

// answerMarks returns the marks that a chat would have if it had just given a request's newest earlier answer.
func (s *State) answerMarks(c Content) []Mark {
	turn := c.earlier[c.newest()]
	for _, earlier := range c.earlier {
		if earlier.letters > 0 { // An app may send several messages of the user's for one answer.
			turn = earlier
		}
	}
	marks := s.marks(turn.answers)
	if !turn.unprompted {
		return marks
	}
	isGreeting := func(m Mark) bool { // Those of older states name no sender.
		return slices.Contains(s.Greetings, m.greeting(s.sender(c))) || slices.Contains(s.Greetings, m)
	}
	if isGreeting(s.mark(turn.answer)) || slices.ContainsFunc(marks, isGreeting) {
		return nil
	}
	return append(marks, s.mark(promptedHash(c.system, turn.answer)))
}
