package platform

import (
	"log/slog"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

func TestAStoppingNodeLastsOnlyWhileItFinishesAnswers(t *testing.T) {
	for finishesFor, want := range map[time.Duration]time.Duration{
		0: stopPatience, 20 * time.Minute: 20*time.Minute + stopPatience, 100 * time.Hour: launch.LongestStop + stopPatience,
	} {
		var stay overstay
		var lasted time.Duration
		for !stay.round(lasted < finishesFor) {
			lasted += heartbeatEvery
		}
		if lasted != want {
			t.Errorf("a node with answers for %v lasted %v, want %v", finishesFor, lasted, want)
		}
	}
}

func TestOnlyASoundReleaseOnARunningPlatformStaysForSleepers(t *testing.T) {
	for _, stops := range []bool{false, true} {
		for _, revoked := range []bool{false, true} {
			least, most := timing.MaxLinger, timing.MaxLinger+servertiming.LateReaderWait
			if stops || revoked {
				least, most = servertiming.LateReaderWait, stopPatience
			}
			if stay := lateStay(stops, revoked); stay <= least || stay > most {
				t.Errorf("stopping: %v, revoked: %v: a vacated node may stay for %v", stops, revoked, stay)
			}
		}
	}
}

func TestASeatThatWaitsForItsPlatformToStopSaysSo(t *testing.T) {
	p := &Platform{releases: newReleases(Config{}, &api.Client{}, slog.New(slog.DiscardHandler), nil, nil)}
	p.seats = []*seat{{Platform: p}, {Platform: p, status: api.SeatHealth{Ready: true}}}
	for _, stopping := range []bool{false, true} {
		p.stopping.Store(stopping)
		if seats := p.heartbeat().Seats; seats[0].Finishing != stopping || seats[1].Finishing {
			t.Errorf("stopping: %v: it reports %+v", stopping, seats)
		}
	}
}
