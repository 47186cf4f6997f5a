package drill

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"larchmere.example/blindlot/drill/load"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
)

// A Player is a host that plays phones. It gets load in proportion to its Speed.
type Player struct {
	Host  string
	Speed float64
}

// A Split says who plays the phones.
type Split struct {
	// Real lists the hosts of real clients, and Light those of light phones.
	Real, Light []Player
	// Probes is the share of questions that real clients ask, if there are light phones.
	Probes float64
	// Shares is the number of processes that play phones, on all those hosts together.
	// Zero gives as many as the load needs, and at least one a host.
	Shares int
	// Shortcut has light phones pass the relays by.
	Shortcut bool
}

// What one process of the generator is given at most, unless the user says otherwise. A busy process
// takes less CPU for each question, but its collections of garbage must stay short, and its open files few.
const (
	shareRate        = 800
	shareConnections = 6000
	// shareBytes is the bytes of questions a second. Each is made, hashed, sealed three times and sent in small datagrams.
	shareBytes = 16 << 20
	// shareChunks is the chunks of answers a second. Each wakes its phone twice, the second time to acknowledge it.
	shareChunks = 7000
	// A fabric that is short of cores can keep every question open until its deadline.
	// Each then has about five sockets, for its hedges over both transports. This many fit a common limit of 20,000 files.
	shareBacklog = 3000
	// Up to fewShares, each gets only fewConnections. Such a load leaves CPU to spare, and each
	// process then has open files enough for all the questions that gather in a whole outage.
	fewShares, fewConnections = 4, 2000
)

// A process of light phones has one core, and is given work for lightBusy of it. These are the seconds of CPU that it
// takes for a question, a byte of one and a chunk of an answer. journal/cheap-phones.md has the measurements.
const lightBusy, lightQuestion, lightByte, lightChunk = 0.7, 650e-6, 8e-9, 15e-6

// sharesFor is the number of processes that a part of a plan's load needs, if real clients ask it.
func sharesFor(plan *workload.Plan, part float64) int { return processesFor(plan, part, false) }

func processesFor(plan *workload.Plan, part float64, light bool) int {
	rate, held := part*plan.PeakRate(), part*load.Connections(plan)
	bytes, chunks, backlog := 0.0, 0.0, 0.0
	for _, k := range plan.Kinds {
		bytes += rate * k.Share * k.RequestBytes.Mean()
		if k.FlushEveryMs > 0 {
			chunks += rate * k.Share * k.OutputTokens.Mean() * float64(k.MsPerToken/k.FlushEveryMs)
		}
	}
	if plan.Scale.FabricCores > 0 {
		backlog = rate * plan.Clients.DeadlineSlackS.Duration().Seconds()
	}
	work := max(rate/shareRate, bytes/shareBytes, chunks/shareChunks)
	if light {
		work = (rate*lightQuestion + bytes*lightByte + chunks*lightChunk) / lightBusy
	}
	return int(math.Ceil(max(work, held/shareConnections, min(held/fewConnections, fewShares), backlog/shareBacklog, 1)))
}

// split cuts the load into shares, those of real clients first, and gives each to its host.
func (l *Layout) split(plan *workload.Plan, s Split, host func(name string) *Host) error {
	realPart, lightShares := 1.0, 0
	if len(s.Light) > 0 {
		realPart = s.Probes
		lightShares = roundUp(processesFor(plan, 1-realPart, true), len(s.Light))
	}
	realShares := roundUp(sharesFor(plan, realPart), len(s.Real))
	switch {
	case s.Shares == 0:
	case len(s.Light) > 0:
		lightShares = s.Shares - realShares
	default:
		realShares = s.Shares
	}
	switch {
	case !(realPart > 0) || len(s.Light) > 0 && realPart >= 1:
		return errors.New("with light phones, the probes' share must lie above 0 and below 1")
	case s.Shortcut && (len(s.Light) == 0 || plan.Clients.NextTurnShare > 0):
		return errors.New("the shortcut is for light phones, and cannot vouch for a chat's later turns")
	case realShares < len(s.Real) || lightShares < len(s.Light) || realShares+lightShares > record.MaxShares:
		return fmt.Errorf("each host of phones needs a share, and the load can be split into at most %d", record.MaxShares)
	}
	l.Bounds, l.Shortcut = []float64{0}, s.Shortcut
	l.deal(s.Real, realShares, realPart, host)
	if lightShares > 0 {
		l.Probes = realShares
		l.deal(s.Light, lightShares, 1-realPart, host)
	}
	l.Bounds[len(l.Bounds)-1] = 1 // whatever rounding did
	return nil
}

// deal adds shares that go round the players and together carry part of the load.
func (l *Layout) deal(players []Player, shares int, part float64, host func(name string) *Host) {
	speeds := 0.0
	for _, p := range players {
		speeds += p.Speed
	}
	for i := range shares {
		turn := i % len(players)
		own := workload.Share{Index: turn, Count: len(players)}.Of(shares)
		index := len(l.Bounds) - 1
		h := host(players[turn].Host)
		h.Shares = append(h.Shares, index)
		l.Bounds = append(l.Bounds, l.Bounds[index]+part*players[turn].Speed/speeds/float64(own))
	}
}

func roundUp(n, multiple int) int { return (n + multiple - 1) / multiple * multiple }

// plays reports whether a host is among the players.
func plays(players []Player, host string) bool {
	return slices.ContainsFunc(players, func(p Player) bool { return p.Host == host })
}
