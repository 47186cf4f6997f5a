package plan

import (
	"fmt"
	"strings"
	"testing"
)

// A foreseen failure skips the test, and any other fails it.
type foreseen struct {
	*testing.T
	words string
}

func (f foreseen) Fatalf(format string, args ...any) {
	said, _, _ := strings.Cut(fmt.Sprintf(format, args...), "\n")
	if strings.Contains(said, f.words) {
		f.Skip("expected to fail:", said)
	}
	f.Fatal(said)
}

func playToFailure(t *testing.T, seed uint64, words string) {
	t.Helper()
	s := newSim(t, seed)
	s.test = foreseen{t, words}
	s.play()
	t.Fatal("the known issue did not show: add the seed to TestSimulation")
}

func TestKnownIssueASickSeatOnTrialHasTheStateWrittenAtEveryStep(t *testing.T) {
	t.Parallel()
	playToFailure(t, 27013307, "the state changes at every step")
}

func TestKnownIssueASeatLeftBehindStaysThereWhileTheFleetIsFull(t *testing.T) {
	t.Parallel()
	playToFailure(t, 27011343, `stays on "A"`)
}
