package node

import (
	"fmt"
	"testing"

	"larchmere.example/blindlot/internal/node/held"
)

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(`{"slots": 2, "queue": 3, "pace": "5ms", "key_rotation": "1h", "upload_mib": 64, "model": {"args": ["a"]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := ParseConfig(data); err == nil && (c.Slots < 1 || c.Queue < 1 || c.Pace <= 0 || c.KeyRotation <= 0 || c.UploadMiB < 64) {
			t.Fatalf("%q read as %+v", data, c)
		}
	})
}

func TestDefaultMemoriesGrowWithTheSlots(t *testing.T) {
	for _, slots := range []int{1, 64, 4000} {
		c := must(ParseConfig(fmt.Appendf(nil, `{"slots": %d}`, slots)))
		if limits := c.answerLimits(); min(limits.Base, limits.Extra) < 2*slots*held.Promised || min(c.UploadMiB, *c.HistoryMiB) < slots {
			t.Errorf("%d slots have %+v, %d MiB for uploads and %d for histories", slots, limits, c.UploadMiB, *c.HistoryMiB)
		}
	}
}
