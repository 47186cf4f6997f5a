package draw

import (
	"crypto/sha256"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// This file says which pieces of a turn are marked, and which are looked up when the turn comes back as history.
// Apps edit their history: they add notes to the newest question only, leave photos out, keep one field
// of an answer or put a disclaimer around it.

// AnswerBytes is how much of an answer's text End needs.
const AnswerBytes = 64 << 10

const (
	// maxLetters bounds how much of an answer its marks cover.
	maxLetters = 1024
	// maxEarlier bounds the earlier turns that are looked up: the chat's first, and its last ones.
	maxEarlier = 32
	// An answer is known alone by its first loneLetters letters, if it has leastLoneLetters.
	leastLoneLetters, loneLetters = 40, 256
	// leastTelling is the length in bytes from which a user's message is unlikely to be in two chats.
	leastTelling = 24
	// maxPiece is the length in bytes of the longest stretch of a message that is taken for the user's own words.
	maxPiece = 4 << 10
)

// An app may have kept less of an answer than reached it, so an answer is also marked by its openings
// of these lengths in letters. Whatever the app kept then has an opening that was marked.
var openings = [...]int{0, 8, 64}

// Each kind of hash starts with a byte of its own.
const (
	ofMessage  byte = iota + 1 // a user's whole message, photos included
	ofText                     // its words
	ofPiece                    // some of its words
	ofAnswer                   // an answer alone
	ofSystem                   // the system messages with which a chat opened
	ofPassed                   // a user's message from which its chat has gone on
	ofKept                     // that message with its answer, as the app kept them
	ofPrompted                 // an answer with the system messages that it was given under
	ofName                     // the app's name for a chat
	ofAll                      // all of a request's messages
	ofPool                     // a pool's name
)

func hashOf(kind byte, text string) hash {
	h := sha256.New()
	h.Write([]byte{kind})
	_, _ = io.WriteString(h, text) // A hash never fails.
	return hash(h.Sum(nil))
}

// AnswerDigest is the same for an answer as it came and as an app sends it back whole. It also returns how many letters it covers.
func AnswerDigest(answer string) (_ [sha256.Size]byte, covered int) {
	text := letters(answer, maxLetters)
	return hashOf(ofAnswer, string(text)), len(text)
}

// An earlierTurn holds the hashes to look up for one turn of a request's history.
type earlierTurn struct {
	// whole and opening cover the user's message with all that the app kept of its answer, and with the longest
	// opening of that. open covers it with any answer, for a turn whose end is not on record.
	whole, opening, open hash
	message              hash   // the user's message alone
	words                []hash // the same, as it may have been sent before the app edited it
	answer               hash   // the answer alone, however short
	answers              []hash // the same if it is long, as it may have come before the app added to it
	letters              int    // of the answer, up to its first opening that has any
	telling              bool   // no seat could have prompted the user's message: it is the first, or long
	unprompted           bool
}

func lookUp(turn Turn, user hash, first bool) earlierTurn {
	paired := answerHashes(user, turn.Answer)
	t := earlierTurn{
		whole: paired[len(paired)-1], opening: paired[len(paired)-2], open: openHash(user),
		message: messageHash(user), telling: first || len(turn.User) >= leastTelling,
		unprompted: turn.Unprompted,
		letters:    len(letters(turn.Answer, openings[1])),
	}
	t.answer, _ = loneAnswerHash(turn.Answer)
	// A piece is never compared with a piece, since all of an app's chats may share the lines of its template.
	if text := strings.TrimSpace(turn.Text); text != "" {
		t.words = append(t.words, hashOf(ofText, text))
		if len(text) <= maxPiece {
			t.words = append(t.words, hashOf(ofPiece, text))
		}
		for _, piece := range pieces(text) {
			t.words = append(t.words, hashOf(ofText, piece))
		}
	}
	for _, answer := range undecorated(turn.Answer) {
		if h, long := loneAnswerHash(answer); long && !slices.Contains(t.answers, h) {
			t.answers = append(t.answers, h)
		}
	}
	return t
}

// passedHash and keptHash cover a turn as it came back in the history of the next one.
func (t earlierTurn) passedHash() hash { return hashOf(ofPassed, string(t.message[:])) }
func (t earlierTurn) keptHash() hash   { return hashOf(ofKept, string(t.whole[:])) }

func promptedHash(system, answer hash) hash {
	return hashOf(ofPrompted, string(system[:])+string(answer[:]))
}

func messageHash(user hash) hash { return hashOf(ofMessage, string(user[:])) }

// sentHashes covers a user's message alone: all of it, its words, and the pieces of those that an app may keep.
func sentHashes(text string, user hash) []hash {
	hashes := []hash{messageHash(user)}
	if text = strings.TrimSpace(text); text != "" {
		hashes = append(hashes, hashOf(ofText, text))
	}
	for _, piece := range pieces(text) {
		hashes = append(hashes, hashOf(ofPiece, piece))
	}
	return hashes
}

// label matches the start of a line such as "Question: ..." or "[10:32] ...".
var label = regexp.MustCompile(`^\s*(\[[^]]{0,64}]|[^:]{0,64}:)`)

// maxPieces is the most that pieces returns.
const maxPieces = 10

// pieces returns the stretches of a message that may be the user's own words, if the app has put something
// before or after them: its first and last lines and paragraphs, and what follows a label such as "Question:".
func pieces(text string) []string {
	var found []string
	add := func(piece string) {
		piece = strings.TrimSpace(piece)
		if piece != "" && len(piece) < len(text) && len(piece) <= maxPiece && !slices.Contains(found, piece) {
			found = append(found, piece)
		}
	}
	tail := text[max(0, len(text)-2*maxPiece):] // A search backwards is slow, and what it found before this would be too long.
	for _, gap := range []string{"\n", "\n\n"} {
		first, _, _ := strings.Cut(text, gap)
		last := tail[strings.LastIndex(tail, gap)+1:]
		add(first)
		add(last)
		add(last[len(label.FindString(last)):])
	}
	// A template often ends with a line of its own, such as "Answer:" or a closing tag.
	above := strings.TrimSpace(text[:max(0, strings.LastIndex(text, "\n"))])
	above = above[strings.LastIndex(above, "\n")+1:]
	add(above)
	add(above[len(label.FindString(above)):])
	_, rest, _ := strings.Cut(text, "\n\n")
	add(rest)
	add(tail[strings.LastIndex(tail, ". ")+1:])
	return found
}

// undecorated returns an answer as the app kept it, and without up to two sentences at its start, its end or both.
func undecorated(answer string) []string {
	const ends, most = ".!?:\n。", 2
	isEnd := func(r rune) bool { return strings.ContainsRune(ends, r) }
	answer = answer[:min(len(answer), AnswerBytes)]
	var found []string
	for range most + 1 {
		shorter := answer
		for range most + 1 {
			found = append(found, shorter)
			shorter = shorter[:max(0, strings.LastIndexFunc(strings.TrimRightFunc(shorter, isNoLetter), isEnd))]
		}
		answer = strings.TrimLeftFunc(answer, isNoLetter)
		answer = strings.TrimLeftFunc(answer, func(r rune) bool { return !isEnd(r) })
	}
	return found
}

func loneAnswerHash(answer string) (h hash, long bool) {
	text := letters(answer, loneLetters)
	return hashOf(ofAnswer, string(text)), len(text) >= leastLoneLetters
}

// answerHashes covers a user turn with each opening of its answer, shortest first, and last with all of it.
func answerHashes(user hash, answer string) []hash {
	text := letters(answer, maxLetters)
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

// letters keeps the first of what survives an app's handling of an answer, which may trim it,
// drop its formatting or its reasoning, or cut it inside a character.
func letters(answer string, most int) []rune {
	answer = answer[:min(len(answer), AnswerBytes)]
	if strings.HasPrefix(strings.TrimSpace(answer), "<think>") {
		_, answer, _ = strings.Cut(answer, "</think>")
	}
	var text []rune
	for _, r := range answer {
		if len(text) == most {
			break
		}
		if !isNoLetter(r) {
			text = append(text, r)
		}
	}
	return text
}

func isNoLetter(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
