package draw

import (
	"crypto/hmac"
	"crypto/sha256"
	"strings"
	"unicode"
)

// AnswerBytes is how much of an answer's text End needs.
const AnswerBytes = 64 << 10

const (
	// maxLetters bounds how much of an answer its marks cover.
	maxLetters = 1024
	// maxEarlier bounds the earlier turns that are looked up: the chat's first, and its last ones.
	maxEarlier = 32
)

// An app may have kept less of an answer than reached it, so an answer is also marked by its openings
// of these lengths in letters. Whatever the app kept then has an opening that was marked.
var openings = [...]int{0, 8, 64}

type hash = [sha256.Size]byte

// A Digest identifies a question's user messages under the device's key.
type Digest [16]byte

// A Mark identifies one user turn together with its answer, or an opening of it, under the device's key.
type Mark [8]byte

// A Turn is one user message of a chat, and what came next.
type Turn struct {
	User []byte // the message's content, in an encoding that is the same in every request
	// Replied reports that an assistant message follows, and Answer is the text of the first that does.
	Replied bool
	Answer  string
}

// Content is what the rules need to know of a question. It is made outside the lock, since a question may be large.
type Content struct {
	users hash // of all user messages
	chat  bool
	last  hash // of the last user message
	// earlier covers each earlier turn with its answer, and with the answer's longest opening. It covers the turn
	// as an open one twice, so that such a match weighs as much as those two.
	earlier []hash
}

// Single describes a question that has no turns, such as Ask's.
func Single(path string, body []byte) Content {
	h := sha256.New()
	h.Write([]byte(path + "\x00"))
	h.Write(body)
	return Content{users: hash(h.Sum(nil))}
}

// Chat describes a chat request by its turns, of which it must have at least one.
// Options and system messages are left out, so that changing them wins no draw.
func Chat(turns []Turn) Content {
	c := Content{chat: true}
	users := sha256.New()
	for i, turn := range turns {
		c.last = sha256.Sum256(turn.User)
		users.Write(c.last[:])
		// The last turn is an earlier one too if the request carries a tool's result for its answer.
		earlier := i < len(turns)-1 || turn.Replied
		if earlier && (i == 0 || i >= len(turns)-maxEarlier) {
			hashes := answerHashes(c.last, turn.Answer)
			open := openHash(c.last)
			c.earlier = append(c.earlier, hashes[len(hashes)-2], hashes[len(hashes)-1], open, open)
		}
	}
	c.users = hash(users.Sum(nil))
	return c
}

// answerHashes covers a user turn with each opening of its answer, shortest first, and last with all of it.
func answerHashes(user hash, answer string) []hash {
	text := letters(answer)
	with := func(part []rune) hash { return sha256.Sum256(append(user[:], string(part)...)) }
	var hashes []hash
	for _, n := range openings {
		if n <= len(text) {
			hashes = append(hashes, with(text[:n]))
		}
	}
	return append(hashes, with(text))
}

// openHash covers a user turn whose end is not on record, and so stands for any answer to it. No text has its last byte.
func openHash(user hash) hash { return sha256.Sum256(append(user[:], 0xff)) }

// letters keeps what survives an app's handling of an answer, which may trim it,
// drop its formatting or its reasoning, or cut it inside a character.
func letters(answer string) []rune {
	answer = answer[:min(len(answer), AnswerBytes)]
	if strings.HasPrefix(strings.TrimSpace(answer), "<think>") {
		_, answer, _ = strings.Cut(answer, "</think>")
	}
	var text []rune
	for _, r := range answer {
		if len(text) == maxLetters {
			break
		}
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			text = append(text, r)
		}
	}
	return text
}

func (s *State) keyed(h hash) []byte {
	mac := hmac.New(sha256.New, s.Key[:])
	mac.Write(h[:])
	return mac.Sum(nil)
}

func (s *State) digest(c Content) Digest { return Digest(s.keyed(c.users)) }

func (s *State) marks(hashes []hash) []Mark {
	marks := make([]Mark, len(hashes))
	for i, h := range hashes {
		marks[i] = Mark(s.keyed(h))
	}
	return marks
}

// answerMarks are those by which later turns will know a question and its answer.
func (s *State) answerMarks(c Content, answer string) []Mark {
	return s.marks(answerHashes(c.last, answer))
}

// openMark stands in for those until the question's end is recorded.
func (s *State) openMark(c Content) Mark { return Mark(s.keyed(openHash(c.last))) }
