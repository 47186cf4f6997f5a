package draw

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// SenderSlots is the number of ties among which a pool's senders are spread. Senders that share a slot share its seat.
const SenderSlots = 4096

type hash = [sha256.Size]byte

// A Digest identifies a request's messages, a chat's name or a sender's slot, under the device's key.
type Digest [16]byte

// A Mark identifies a sender under the device's key. The zero Mark, which older states hold, stands for any sender.
type Mark [8]byte

func (m Mark) mayBe(other Mark) bool { return m == other || m == Mark{} || other == Mark{} }

// Each kind of hash starts with a byte of its own. Stored digests depend on these numbers.
const (
	ofName byte = iota + 9 // the app's name for a chat
	ofAll                  // all of a request's messages
	ofPool                 // a pool's name
	ofSlot                 // the number of a sender's slot
)

func hashOf(kind byte, text string) hash { return sha256.Sum256(append([]byte{kind}, text...)) }

// Content is what the rules need to know of a question. It is made outside the lock, since a question may be large.
type Content struct {
	name      hash // that the app gave the chat, or zero
	all       hash // of all its messages, or of the body of a question that is no chat request
	sender    hash // of who sent it, or zero if that is not known
	chat      bool // it is a chat request
	pool      PoolID
	needsView bool // see NeedingView
	// recalls is the seat that may hold the question's answer, or nil. moves is how often the question paid to get there.
	recalls *Pick
	moves   uint8
}

// Single describes a question that is no chat request, such as Ask's.
func Single(path string, body []byte) Content {
	h := sha256.New()
	h.Write([]byte(path + "\x00"))
	h.Write(body)
	return Content{all: hash(h.Sum(nil))}
}

// Chat describes a chat request by the content of each of its user's messages, and by that of all its other messages.
// The request's options count for nothing. The words serve only to tell whether two named requests are identical.
func Chat(users [][]byte, others []byte) Content {
	h := sha256.New()
	for _, user := range users {
		sum := sha256.Sum256(user)
		h.Write(sum[:])
	}
	sum := sha256.Sum256(others)
	return Content{chat: true, all: hashOf(ofAll, string(h.Sum(nil))+string(sum[:]))}
}

// Named returns the question as one of the chat that the app calls by a name. An empty name is none.
func (c Content) Named(name string) Content {
	if name != "" {
		c.name = hashOf(ofName, name)
	}
	return c
}

// From returns the question as one sender's. Its words then lead only to that sender's unanswered requests,
// since another's seat would confirm a guess. A name leads to its chat whoever gives it.
func (c Content) From(sender [sha256.Size]byte) Content {
	c.sender = sender
	return c
}

// Recalling returns the question as one whose named answer an earlier call has left at a seat.
func (c Content) Recalling(at Pick, moves uint8) Content {
	c.recalls, c.moves = &at, moves
	return c
}

// Sender returns what From was given.
func (c Content) Sender() [sha256.Size]byte { return c.sender }

// Daily reports whether the question is an unnamed chat request, which goes to its sender's seat for the day.
func (c Content) Daily() bool { return c.chat && !c.named() }

func (c Content) named() bool { return c.name != hash{} }

// keys are what a device finds a question's ties by.
type keys struct {
	holder  Digest // the Key of its chat's or its sender's tie, or zero
	request Digest // the Key of its own tie, or zero if it is Daily
	sender  Mark
}

func (s *State) keys(c Content) (k keys) {
	mac := hmac.New(sha256.New, s.Key[:])
	digest := func(h hash) Digest {
		mac.Reset()
		mac.Write(h[:])
		return Digest(mac.Sum(nil))
	}
	if c.sender != (hash{}) {
		sender := digest(c.sender)
		k.sender = Mark(sender[:])
	}
	if c.Daily() {
		slot := binary.BigEndian.Uint16(k.sender[:]) % SenderSlots
		return keys{holder: digest(hashOf(ofSlot, string(binary.BigEndian.AppendUint16(nil, slot))))}
	}
	if k.request = digest(c.all); c.named() {
		k.holder = digest(c.name)
	}
	return k
}
