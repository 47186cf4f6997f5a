package ledger

import "testing"

func TestAReplicaIsProbedOnlyWhileNothingElseShowsItsState(t *testing.T) {
	const ticks = 60
	for _, c := range []struct {
		what   string
		spends int // that are answered in each tick
		voting bool
		want   int
	}{
		{"busy", 3, true, 0},
		{"idle", 0, true, ticks / (idleTicks + 1)},
		{"starting", 0, false, ticks},
	} {
		var w watch
		var now count
		probes := 0
		for range ticks {
			now = count{now.ballots + c.spends, now.votes + c.spends}
			if w.tick(now, 0, c.voting) {
				probes++
				now.ballots++
			}
			if w.late > 0 {
				t.Fatalf("%s: a prompt replica is late", c.what)
			}
		}
		if probes != c.want {
			t.Errorf("%s: %d probes, want %d", c.what, probes, c.want)
		}
	}
}

func TestASilentOrSlowReplicaIsGivenUpInTime(t *testing.T) {
	for _, c := range []struct {
		what            string
		waiting, voting int // spends that wait, and how many of them get a vote in each tick
		want            int
	}{
		{"silent under spends", 100, 0, 1 + patienceTicks},
		{"silent while idle", 0, 0, idleTicks + patienceTicks},
		{"slow", 100, 1, 1 + 2*patienceTicks},
	} {
		var w watch
		var now count
		ticks := 0
		for ; !w.overdue() && ticks < 100; ticks++ {
			w.tick(now, c.waiting, true)
			now = count{now.ballots + c.voting, now.votes + c.voting}
		}
		if ticks != c.want {
			t.Errorf("%s: given up after %d ticks, want %d", c.what, ticks, c.want)
		}
	}
}
