package device

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// answersRecord lists the named answers, as JSON. One that cannot be read lists none, which costs an ordinary retry.
	// Each has a slot, whose own record holds its receipt and no secret.
	answersRecord, slotRecord = "answers", "answer-%03x"
	// A sender may take one of maxAnswers slots while it has fewer than are free, so that none can fill them.
	maxAnswers = 1024
	// counterStep is more messages than one call sends. A counter also takes a step each stepTime, so a restored backup's is not behind.
	counterStep, stepTime = 1 << 16, 100 * time.Millisecond
)

// An Answer is what a later process needs to read a named answer again.
type Answer struct {
	Key     []byte    `json:"key"` // keyed digests of the sender, and then of the sender, the name and the request
	Secret  []byte    `json:"secret"`
	Counter uint32    `json:"counter"` // of the last message that may have been sent
	Sealed  time.Time `json:"sealed"`
	Slot    int       `json:"slot"`
	Receipt []byte    `json:"-"`
}

// AnswerKey returns the Key of an answer, given the digests of its sender and of its name and request.
func (s *State) AnswerKey(sender, asked [sha256.Size]byte) []byte {
	mac := hmac.New(sha256.New, s.Draws.Key[:])
	mac.Write(append([]byte(answersRecord), sender[:]...))
	key := mac.Sum(nil)[:8]
	mac.Write(asked[:])
	return mac.Sum(key)
}

// ChangeAnswers erases the answers that have expired, and lets change alter the rest. The caller holds the lock.
func ChangeAnswers(s Storage, now time.Time, change func([]Answer) ([]Answer, error)) error {
	old, err := s.Load(answersRecord)
	var all []Answer
	if err != nil {
		return err
	} else if json.Unmarshal(old, &all) != nil {
		all = nil
	}
	all, err = change(slices.DeleteFunc(all, func(a Answer) bool { return now.Sub(a.Sealed).Abs() > draw.MaxFlight+timing.NamedLife }))
	if data, _ := json.Marshal(all); err == nil && len(old)+len(all) > 0 && string(data) != string(old) { // These fields always encode.
		return s.Save(answersRecord, data)
	}
	return err
}

func updateAnswers(ctx context.Context, s Storage, now time.Time, change func([]Answer) ([]Answer, error)) error {
	return locked(ctx, s, func() error { return ChangeAnswers(s, now, change) })
}

// KeepAnswer stores an answer in place of any with its Key, unless it has no secret or its sender no room. A crash leaves the old one or the new.
func KeepAnswer(ctx context.Context, s Storage, a Answer) (kept bool, _ error) {
	stored := false
	err := updateAnswers(ctx, s, a.Sealed, func(all []Answer) ([]Answer, error) {
		taken, own := map[int]bool{}, 0
		for _, other := range all {
			if taken[other.Slot] = true; slices.Equal(other.Key[:min(8, len(other.Key))], a.Key[:8]) {
				own++
			}
		}
		for taken[a.Slot] {
			a.Slot++
		}
		all = slices.DeleteFunc(all, func(other Answer) bool { return slices.Equal(other.Key, a.Key) })
		if stored = a.Secret != nil && own < maxAnswers-len(all); !stored {
			return all, nil
		}
		a.Counter += counterStep
		return append(all, a), s.Save(fmt.Sprintf(slotRecord, a.Slot), a.Receipt)
	})
	return err == nil && stored, err
}

// TakeUpAnswer returns the answer with a key, or the zero Answer. Its caller's messages then outrank those of any earlier call.
func TakeUpAnswer(ctx context.Context, s Storage, key []byte, now time.Time) (Answer, error) {
	var found Answer
	if err := updateAnswers(ctx, s, now, func(all []Answer) (_ []Answer, err error) {
		if i := slices.IndexFunc(all, func(a Answer) bool { return slices.Equal(a.Key, key) }); i >= 0 {
			all[i].Counter = max(all[i].Counter, uint32(max(now.Sub(all[i].Sealed), 0)/stepTime)*counterStep)
			found, all[i].Counter = all[i], all[i].Counter+counterStep
			found.Receipt, err = s.Load(fmt.Sprintf(slotRecord, found.Slot))
		}
		return all, err
	}); err != nil {
		return Answer{}, err
	}
	return found, nil
}

// TakenOver reports whether another call has taken up an answer that the caller last gave to KeepAnswer, or had from TakeUpAnswer.
func TakenOver(ctx context.Context, s Storage, own Answer, now time.Time) bool {
	taken := false
	err := updateAnswers(ctx, s, now, func(all []Answer) ([]Answer, error) {
		taken = slices.ContainsFunc(all, func(a Answer) bool { return slices.Equal(a.Secret, own.Secret) && a.Counter > own.Counter+counterStep })
		return all, nil
	})
	return err == nil && taken
}
