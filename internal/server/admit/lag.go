package admit

import "time"

const (
	// The mean wait of datagrams for the QUIC loops counts as a load of 1 at fullLag. Where most are being refused anyway,
	// refusing a few more buys the rest a short wait, so it then counts as that at deepLag.
	fullLag, deepLag = 25 * time.Millisecond, 4 * time.Millisecond
	// That may cost all but keptShare of the rate. While the rate is down there, that floor rises by regain in each tick.
	keptShare, regain = 0.7, 0.001
	// At most mostExcuse of a lag is put down to the machine, since phones dial TCP soon after that.
	mostExcuse = 100 * time.Millisecond
	// What the machine explains is averaged over excuseTicks.
	excuseTicks = 10
	// The relay's own fleet may be what keeps its cores busy. So once a backlog has stood for doubtAfter, the whole lag counts,
	// unless trialTicks of that do not cure it.
	doubtAfter, trialTicks = time.Second, 60
)

// A lagJudge tells a queue in front of the loops from a wait that refusing would not cure. On cores that
// others keep busy, or that the host takes away, every datagram waits, however few come.
type lagJudge struct {
	tried   int           // ticks in a row in which counting the whole lag has not cured it
	mean    time.Duration // of the whole lag
	turn    time.Duration // that the process has lately waited for one
	uncured time.Duration // the lag that is left at the floor
	floor   float64       // to which a deep overload may lower the rate for a short wait
}

// load ends a tick, in which the relay admits at that rate, and its backlog has stood for so long.
// deep says that an overload has lasted, and most are refused.
func (j *lagJudge) load(lag, turn, stood time.Duration, rate float64, deep bool) float64 {
	j.turn += (min(turn, mostExcuse) - j.turn) / excuseTicks
	j.mean += (min(lag, mostExcuse) - j.mean) / loadTicks
	load := ratio(lag-min(2*j.turn, mostExcuse), fullLag)
	if j.tried++; stood < doubtAfter || load > 1 || !j.late() {
		j.tried = 0
	}
	if stood >= doubtAfter && j.tried < trialTicks {
		load = ratio(lag, fullLag)
	}
	if !deep {
		j.uncured, j.floor = 0, 0
		return max(load, 0)
	}
	if j.floor = max(j.floor, keptShare*rate, leastRate); rate <= j.floor {
		j.uncured += (lag - j.uncured) / excuseTicks
		j.floor *= 1 + regain
	}
	return max(load, ratio(lag-j.uncured, deepLag), 0)
}

// late reports whether phones hear late, whoever is to blame. Their early copies and second dials would then only add work.
func (j *lagJudge) late() bool { return j.mean > fullLag }
