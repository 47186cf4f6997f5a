package capacity

import (
	"testing"
	"time"
)

func run(t *testing.T, f Fleet, rate float64) Outcome {
	t.Helper()
	f.Batch, f.Devices, f.Seed = 8192, 50, 1
	o, err := f.Run(rate)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%.1f%% use, a p99 of %v, %.2f%% moves, and %.2f%% and %.2f%% lost", 100*o.Use(), o.Waits.At(0.99), 100*o.Moves, 100*o.LostNew, 100*o.LostLater)
	return o
}

var threeSeats = Fleet{Seats: 3, GPUsEach: 8, Chunk: 1536, Warm: 10 * time.Minute, End: 20 * time.Minute}

func TestSoundSeatsFillTheirGPUsWithinTheWaits(t *testing.T) {
	t.Parallel()
	if o := run(t, threeSeats, 2.2); o.Use() < 0.8 || o.Waits.At(0.99) > 250*time.Millisecond {
		t.Error("they miss 80% at 250 ms")
	}
	if o := run(t, threeSeats, 2.65); o.Use() < 0.95 || o.Waits.At(0.99) > time.Second || o.LongWaits.At(1) > 5*time.Second {
		t.Error("they miss 95% at 1 s, or a long prompt starves")
	}
}

func TestInOverloadOpenChatsGoOnAndNoDeviceOverspends(t *testing.T) {
	t.Parallel()
	o := run(t, threeSeats, 3.3)
	// One turn in five is a new chat, which earns a 32nd of a move. The devices have spent what they began with.
	if o.LostLater > 0 || o.LostNew == 0 || o.Waits.At(0.5) > 250*time.Millisecond || o.Moves == 0 || o.Moves > 0.01 {
		t.Error("open chats suffer, or moves are free")
	}
}

func TestThePlannerRestsASlowSeat(t *testing.T) {
	t.Parallel()
	if o := run(t, Fleet{Seats: 50, GPUsEach: 1, Slow: 1, Chunk: 1536, End: 2 * time.Minute}, 2.2); o.Resting != 1 {
		t.Errorf("%d seats rest", o.Resting)
	}
}
