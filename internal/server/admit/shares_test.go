package admit

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// Many phones share the carrier's address. The host's is its own.
var carrier, host = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

func anyPhone(dice *rand.Rand) netip.Addr {
	n := dice.Uint32()
	return netip.AddrFrom4([4]byte{10, byte(n), byte(n >> 8), byte(n >> 16)})
}

// A fleet's gateways take gatewayCost for each request, and so carry 1,000 a second.
const gatewayCost = time.Millisecond

// A stream is one kind of request. It offers a multiple of what the gateways carry.
type stream struct {
	load float64
	try  func(*rig, *rand.Rand) bool
}

func asking(load float64, p refusal.Priority, source func(*rand.Rand) netip.Addr) stream {
	return stream{load, func(r *rig, dice *rand.Rand) bool {
		_, ok := r.Admit(source(dice), p, false)
		return ok
	}}
}

func only(source netip.Addr) func(*rand.Rand) netip.Addr {
	return func(*rand.Rand) netip.Addr { return source }
}

// compete plays the streams for 30 s, and returns the share of each that passed.
func compete(t *testing.T, streams ...stream) (passed []float64) {
	const gap, length = gatewayCost / 10, 30 * time.Second
	accounts := make([]account, len(streams))
	synctest.Test(t, func(*testing.T) {
		r, dice := newRig(), rand.New(rand.NewPCG(1, 2))
		for at := time.Duration(0); at < length; at += gap {
			if at%gatewayCost == 0 {
				time.Sleep(gatewayCost)
			}
			r.further = max(r.further-gap, 0)
			for i, s := range streams {
				if dice.Float64() < s.load*gap.Seconds()/gatewayCost.Seconds() {
					ok := s.try(r, dice)
					if accounts[i].add(ok); ok {
						r.further += gatewayCost
					}
				}
			}
			if at%Tick == 0 {
				r.step(Reading{})
			}
		}
	})
	for _, a := range accounts {
		passed = append(passed, a.passed/a.offered)
	}
	return passed
}

var claims = []refusal.Priority{refusal.Unstated, refusal.New, refusal.Waiting, refusal.Begun}

func TestNoPriorityWinsAHostMoreThanItsShareOfTheGateways(t *testing.T) {
	for _, c := range []struct{ host, phones float64 }{{1, 0.5}, {5, 0.5}, {2, 0.05}} {
		for _, claim := range claims {
			resumes := c.phones / 10
			got := compete(t, asking(c.host, claim, only(host)), asking(c.phones, refusal.New, anyPhone), asking(resumes, refusal.Begun, anyPhone))
			fair, phones := 1/(c.host+c.phones+resumes), (10*got[1]+got[2])/11
			if got[0] > 1.1*fair || phones < 0.7*fair || got[2] < 0.8 {
				t.Fail()
			}
			t.Logf("%+v, %q: the host, new questions and resumes got %.3f, where %.3f is fair", c, claim, got, fair)
		}
	}
}

func TestNoPriorityWinsAHostMoreThanItsShareOfTheHandshakes(t *testing.T) {
	const phones, hostLoad = 0.5, 2
	goodput := map[refusal.Priority]float64{}
	for _, claim := range claims {
		synctest.Test(t, func(*testing.T) {
			fates := play(usual, stage{load: phones, length: 12 * time.Second, hostLoad: hostLoad, claim: claim})
			goodput[claim] = count(fates, 7*time.Second, 17*time.Second).goodput
		})
	}
	for _, got := range goodput {
		if got < phones/(phones+hostLoad) {
			t.Fail()
		}
	}
	t.Logf("phones' goodput, by the host's claim: %v", goodput)
}

func TestPhonesThatShareAnAddressKeepTheirPriorities(t *testing.T) {
	resumed := func(share float64) float64 {
		source := func(dice *rand.Rand) netip.Addr {
			if own := anyPhone(dice); dice.Float64() >= share {
				return own
			}
			return carrier
		}
		return compete(t, asking(3, refusal.New, source), asking(0.5, refusal.Begun, source))[1]
	}
	apart := resumed(0)
	for _, share := range []float64{0.1, 0.5, 0.999, 1} {
		if got := resumed(share); got < max(apart-0.001, 0.95) {
			t.Errorf("with %v of the phones at one address, %.4f of the resumes pass, and otherwise %.4f", share, got, apart)
		}
	}
}

func TestAHostThatStopsHasItsPrioritiesBack(t *testing.T) {
	r := newRig()
	dice := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		r.shares.note(host, refusal.Begun, true)
		r.shares.note(anyPhone(dice), refusal.New, false)
	}
	if got := r.shares.grant(host, refusal.Begun); got != refusal.New {
		t.Fatalf("ahead of all others, it gets %q", got)
	}
	r.run(15*time.Second, 0, 0)
	if got := r.shares.grant(host, refusal.Begun); got != refusal.Begun {
		t.Errorf("15 s later, it gets %q", got)
	}
}

// bundles are requests that ask for no view.
func bundles(load float64, source func(*rand.Rand) netip.Addr) stream {
	return stream{load, func(r *rig, dice *rand.Rand) bool {
		_, ok := r.Step(source(dice))
		return ok && r.Continue()
	}}
}

func anyOf(hosts int) func(*rand.Rand) netip.Addr {
	return func(dice *rand.Rand) netip.Addr {
		n := dice.IntN(hosts)
		return netip.AddrFrom4([4]byte{198, 18, byte(n >> 8), byte(n)})
	}
}

func TestNoHostKeepsNewQuestionsOut(t *testing.T) {
	for _, load := range []float64{1, 10} {
		for _, hosts := range []int{1, 8} {
			floods := map[string]stream{"no view": bundles(load, anyOf(hosts))}
			for _, claim := range claims {
				floods[claim.String()] = asking(load, claim, anyOf(hosts))
			}
			for name, flood := range floods {
				got := compete(t, flood, asking(0.15, refusal.New, anyPhone), bundles(0.15, anyPhone))
				if got[1] < 2.0/3 || got[2] < 0.85 {
					t.Fail()
				}
				t.Logf("%d hosts offer %v times the capacity as %q: they, new questions and their steps got %.3f", hosts, load, name, got)
			}
		}
	}
}

func TestAHostThatAsksForNoViewLeavesNewQuestionsTheirShare(t *testing.T) {
	if got := compete(t, bundles(1, only(host)), asking(0.5, refusal.New, anyPhone)); got[1] < 2.0/3 {
		t.Errorf("%.2f of the new questions got in", got[1])
	}
}

// Each address asks no more than a busy phone, so nothing tells it from one.
func TestKnownIssueHundredsOfAddressesKeepNewQuestionsOut(t *testing.T) {
	got := compete(t, bundles(1, anyOf(1000)), asking(0.5, refusal.New, anyPhone))
	known.Issue(t, got[1] < 0.25, "%.2f of the new questions got in", got[1])
}

// Refusing so many takes all of the relays' CPU.
func TestKnownIssueOneHostsHellosUseUpARelay(t *testing.T) {
	var during census
	synctest.Test(t, func(*testing.T) {
		fates := play(usual, stage{load: 0.5, length: 4 * time.Second, hostLoad: 60, claim: refusal.New})
		during = count(fates, 7*time.Second, 9*time.Second)
	})
	known.Issue(t, during.goodput < 0.25, "phones offered 0.5 of the capacity, and got %.2f", during.goodput)
}

func TestPhonesBehindOneAddressAllResumeInADeepOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dice := newRig(), rand.New(rand.NewPCG(1, 2))
		for at := range 200 {
			time.Sleep(Tick)
			for range 25 {
				r.Admit(anyPhone(dice), refusal.New, false)
			}
			for n := 0; at >= 190 && n < 50; n++ {
				if _, ok := r.Step(carrier); !ok {
					t.Fatalf("resume %d was refused", 50*(at-190)+n)
				}
			}
			r.run(Tick, 2*longestTurn, 0)
		}
		if _, _, ok := r.Handshake(carrier, refusal.Begun, 0); !ok || !r.fresh.limiting {
			t.Errorf("after them, a resume's hello: admitted %v, rationing %v", ok, r.fresh.limiting)
		}
	})
}
