package call

import (
	"testing"
	"time"
)

func TestAFullTableOfTurnsForgetsTheOldestAndAnyThatIsIdle(t *testing.T) {
	var ts turns
	now := Time{Wall: time.Unix(1_800_000_000, 0)}
	add := func(n int) *turn {
		t := &turn{caller: digest{byte(n), byte(n >> 8), byte(n >> 16)}, at: now.Wall}
		ts.add(now, t, false)
		return t
	}
	first, second := add(0), add(1)
	for n := 2; n <= maxTurns; n++ {
		add(n)
	}
	if first.place != nil || second.place == nil || ts.byAge.Len() != maxTurns || len(ts.byCaller) != maxTurns {
		t.Errorf("it holds %d turns of %d callers", ts.byAge.Len(), len(ts.byCaller))
	}
	now.Wall = now.Wall.Add(2 * time.Hour)
	if add(0); ts.byAge.Len() != 1 || len(ts.byCaller) != 1 {
		t.Errorf("after two hours it holds %d turns", ts.byAge.Len())
	}
}
