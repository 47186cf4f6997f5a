package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node/held"
	"larchmere.example/blindlot/internal/wire/launch"
)

// These bounds keep sizes in bytes from overflowing.
const (
	maxSlots = 1 << 24
	maxMiB   = 1 << 20
)

// Config is a node's measured configuration. Every key may be left out.
type Config struct {
	// Slots is how many questions the engine works on at once. The default is 64.
	Slots int `json:"slots,omitempty"`
	// Queue is the most questions that wait for a slot. The default is a quarter
	// of Slots, and at least 16.
	Queue int `json:"queue,omitempty"`
	// Rounds is the length of the built-in engine's hash chain. The default is 10,000.
	Rounds int `json:"rounds,omitempty"`
	// Pace is the time between an answer's chunks. The default is 150 ms.
	Pace config.Duration `json:"pace,omitempty"`
	// KeyRotation is how often the node makes a new key. It opens questions under
	// the previous key too. The default is an hour.
	KeyRotation config.Duration `json:"key_rotation,omitempty"`
	// UploadMiB bounds the memory that questions take. The default is Slots, and at least 256.
	UploadMiB int `json:"upload_mib,omitempty"`
	// AnswerMiB bounds the memory for answers that linger, or are larger than the size that a token is promised.
	// The default is four times Slots, and at least 64. The promised sizes have memory of their own.
	AnswerMiB int `json:"answer_mib,omitempty"`
	// HistoryMiB bounds the memory that chats' sealed histories take. The default is twice Slots, and at least 256. With 0 none is kept.
	HistoryMiB *int `json:"history_mib,omitempty"`
	// HistoryLife is how long the history of an idle chat is kept. The default is ten minutes.
	HistoryLife config.Duration `json:"history_life,omitempty"`
	// Model names a model server for the platform to launch.
	Model *launch.Model `json:"model,omitempty"`
	// Engine is for engines other than the built-in one.
	Engine json.RawMessage `json:"engine,omitempty"`
}

// ParseConfig decodes a measured configuration, which may be empty, and fills in
// the defaults.
func ParseConfig(data []byte) (Config, error) {
	var c Config
	if len(data) > 0 {
		if err := config.Decode("node configuration", data, &c); err != nil {
			return c, err
		}
	}
	or := func(n *int, fallback int) {
		if *n == 0 {
			*n = fallback
		}
	}
	or(&c.Slots, 64)
	or(&c.Queue, max(c.Slots/4, 16))
	or(&c.Rounds, 10_000)
	or(&c.UploadMiB, max(c.Slots, 256))
	or(&c.AnswerMiB, max(4*c.Slots, 64))
	c.HistoryMiB = cmp.Or(c.HistoryMiB, new(min(max(2*c.Slots, 256), maxMiB)))
	c.HistoryLife = config.Duration(c.HistoryLife.Or(10 * time.Minute))
	c.Pace = config.Duration(c.Pace.Or(150 * time.Millisecond))
	c.KeyRotation = config.Duration(c.KeyRotation.Or(time.Hour))
	return c, c.Validate()
}

// answerLimits has room for an answer in each slot, and for more than as many again that have left theirs.
func (c Config) answerLimits() held.Limits {
	return held.Limits{Base: max(2*c.Slots+c.Queue, 64) * held.Promised, Extra: c.AnswerMiB << 20}
}

// Validate checks the keys that are set.
func (c Config) Validate() error {
	switch {
	case c.Slots < 0 || c.Queue < 0 || c.Rounds < 0 || c.AnswerMiB < 0:
		return errors.New(`keys "slots", "queue", "rounds" and "answer_mib" cannot be negative`)
	case max(c.Slots, c.Queue) > maxSlots || max(c.AnswerMiB, c.UploadMiB) > 4*maxSlots:
		return errors.New(`keys "slots" and "queue" must be at most 16777216, and "answer_mib" and "upload_mib" at most four times that`)
	case c.UploadMiB != 0 && c.UploadMiB < 64:
		return errors.New(`key "upload_mib" must be at least 64, to hold the largest question`)
	case c.HistoryMiB != nil && (*c.HistoryMiB < 0 || *c.HistoryMiB > maxMiB):
		return errors.New(`key "history_mib" must lie between 0 and 1048576`)
	case c.HistoryLife != 0 && (time.Duration(c.HistoryLife) < time.Second || time.Duration(c.HistoryLife) > time.Hour):
		return errors.New(`key "history_life" must lie between 1s and 1h, after which an idle chat leaves its seat`)
	case c.Pace != 0 && (time.Duration(c.Pace) < time.Millisecond || time.Duration(c.Pace) > 2*time.Second):
		return errors.New(`key "pace" must lie between 1ms and 2s`)
	case c.KeyRotation != 0 && time.Duration(c.KeyRotation) < 100*time.Millisecond:
		return errors.New(`key "key_rotation" must be at least 100ms`)
	case c.Model != nil:
		return c.Model.Test.Validate()
	}
	return nil
}
