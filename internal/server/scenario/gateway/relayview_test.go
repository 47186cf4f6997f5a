package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/token"
)

// These tests play all of a gateway's relays at once, on one link. They send sealed requests for several seats, note each frame
// that comes back with its time, size and place in the order, and ask whether any of that shows the seat.

const (
	cellSeats = 4
	// crowd is how many requests a test sends together. The limits in expectNoSeatInOrder are over six deviations for it.
	crowd = 400
)

// A cell is a bed with several nodes, each at its own distance from the gateway.
type cell struct {
	*bed
	seen []sighting // under the bed's lock, in the order of the link
}

// simulateCell puts seat i at a distance of i+1 times spacing.
func simulateCell(t *testing.T, spacing time.Duration, story func(*cell)) {
	new(bed).play(t, world.Config{Seats: cellSeats, Node: `{"slots": 1000}`}, func(w *bed) {
		for seat := range attest.Seat(cellSeats) {
			w.setDistance(seat, time.Duration(seat+1)*spacing)
		}
		story(&cell{bed: w})
	})
}

// An asker is a phone that has drawn its seat.
type asker struct {
	*seal.Question
	seat attest.Seat
}

// askers returns a crowd of phones whose questions are sealed.
func (c *cell) askers() []asker { return c.askersWith(world.Mint) }

func (c *cell) askersWith(pay func() token.Token) []asker {
	var all []asker
	draws, now := rand.New(rand.NewPCG(1, 2)), time.Now()
	verified := c.Verified(now)
	for range crowd {
		number := attest.Seat(draws.IntN(cellSeats))
		q := seal.NewQuestion(number)
		request := seal.Request{Head: &bhttp.Request{Method: "POST", Path: "/v1/ask"}, Body: []byte("q")}
		must(q.Seal(must(verified.Admit(number, c.Node(number).Bundle(), now)), pay(), request, now))
		all = append(all, asker{q, number})
	}
	return all
}

// A sighting is one frame, and the seat that the relay must not learn from it.
type sighting struct {
	kind  frameKind
	at    time.Time
	size  int
	index int // among its stream's frames of that kind
	last  bool
	seat  attest.Seat
}

func (s sighting) String() string { return fmt.Sprint(s.size, " bytes at ", s.at.Format("05.0000")) }

// An upload is a sealed request that the relay passes on at its own pace.
type upload struct {
	*rawStream
	rest []byte
}

// open notes each frame that comes back for a request, or for only its first bytes.
func (c *cell) open(number attest.Seat, request []byte, whole bool) *upload {
	var counts [resetFrame + 1]int
	s := c.relay.open(func(f frame) {
		size := len(f.payload)
		if f.kind == creditFrame {
			size = int(binary.BigEndian.Uint32(f.payload))
		}
		c.locked(func() { c.seen = append(c.seen, sighting{f.kind, time.Now(), size, counts[f.kind], f.ends(), number}) })
		counts[f.kind]++
	})
	outer := must(ohttp.NewRequestSealer(c.GatewayKey.Config(), ohttp.Chunked))
	return &upload{s, must(outer.Append([]byte{byte(ohttp.Chunked)}, request, whole))}
}

// pass sends the next n bytes.
func (u *upload) pass(n int) {
	u.send(u.rest[:n], false)
	u.rest = u.rest[n:]
}

// send passes on a request, or only its first bytes.
func (c *cell) send(number attest.Seat, request []byte, whole bool) {
	u := c.open(number, request, whole)
	u.send(u.rest, whole)
}

// watch lets d pass, and returns the frames that were seen since the last call.
func (c *cell) watch(d time.Duration) []sighting {
	time.Sleep(d)
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	seen := c.seen
	c.seen = nil
	return seen
}

// sendAll sends one request of each asker, all at one instant.
func (c *cell) sendAll(askers []asker, request func(asker) []byte) {
	for _, a := range askers {
		c.send(a.seat, request(a), true)
	}
}

func question(a asker) []byte { return a.Ask(false).Bytes() }

func only(seen []sighting, keep func(sighting) bool) []sighting {
	return slices.DeleteFunc(slices.Clone(seen), func(s sighting) bool { return !keep(s) })
}

func firsts(seen []sighting) []sighting {
	return only(seen, func(s sighting) bool { return s.kind == dataFrame && s.index == 0 })
}

// expectNoSeatInOrder fails if neighbouring frames share a seat more often than by chance, or one seat's come early.
func expectNoSeatInOrder(t *testing.T, seen []sighting) {
	t.Helper()
	if len(seen) < crowd {
		t.Fatalf("the relays saw %d such frames, want at least %d", len(seen), crowd)
	}
	var shared float64
	var places, counts [cellSeats]float64
	for i, s := range seen {
		if i > 0 && seen[i-1].seat == s.seat {
			shared++
		}
		places[s.seat] += float64(i) / float64(len(seen))
		counts[s.seat]++
	}
	if share := shared / float64(len(seen)); share > 1.0/cellSeats+0.14 {
		t.Errorf("%.0f%% of neighbouring frames share a seat, where chance is %d%%", 100*share, 100/cellSeats)
	}
	for number := range places {
		if mean := places[number] / counts[number]; math.Abs(mean-0.5) > 0.17 {
			t.Errorf("seat %d's frames come %.0f%% of the way through the order on average", number, 100*mean)
		}
	}
}

// expectAlike fails unless all the frames came at one instant, with one size.
func expectAlike(t *testing.T, seen []sighting) {
	t.Helper()
	for _, s := range seen {
		if first := seen[0]; !s.at.Equal(first.at) || s.size != first.size {
			t.Fatalf("seat %d's frame has %d bytes, and seat %d's has %d and comes %v later", first.seat, first.size, s.seat, s.size, s.at.Sub(first.at))
		}
	}
}

// expectSameForEachSeat fails unless every seat got the same frames at the same times.
func expectSameForEachSeat(t *testing.T, seen []sighting) {
	t.Helper()
	var frames [cellSeats][]sighting
	for _, s := range seen {
		frames[s.seat] = append(frames[s.seat], sighting{kind: s.kind, at: s.at, size: s.size})
	}
	for number, got := range frames {
		if len(got) == 0 || !slices.Equal(got, frames[0]) {
			t.Errorf("seat %d's stream got the frames %v, and seat 0's got %v", number, got, frames[0])
		}
	}
}

// expectEverySeatAtEachInstant fails if the time of a frame rules out a seat.
func expectEverySeatAtEachInstant(t *testing.T, seen []sighting) {
	t.Helper()
	counts := map[time.Duration][cellSeats]int{}
	for _, s := range seen {
		after := s.at.Sub(seen[0].at)
		count := counts[after]
		count[s.seat]++
		counts[after] = count
	}
	for after, count := range counts {
		if slices.Contains(count[:], 0) {
			t.Errorf("%v after the first frame, the seats had %v frames", after, count)
		}
	}
}

// expectOnGrid fails unless all the frames came a multiple of step apart.
func expectOnGrid(t *testing.T, seen []sighting, step time.Duration) {
	t.Helper()
	for _, s := range seen {
		if off := s.at.Sub(seen[0].at) % step; off != 0 {
			t.Fatalf("a frame of seat %d came %v off the grid of %v", s.seat, off, step)
		}
	}
}

func TestTheOrderOfATicksChunksHidesTheirSeats(t *testing.T) {
	simulateCell(t, 700*time.Microsecond, func(c *cell) {
		c.sendAll(c.askers(), question)
		chunks := only(c.watch(time.Second), func(s sighting) bool { return s.index > 0 })
		expectOnGrid(c.t, chunks, 10*time.Millisecond)
		expectNoSeatInOrder(c.t, chunks)
	})
}

// An engine that works in batches gives several first outputs at one instant, and ends several answers at another.
func TestFirstOutputsAndEndsWithinAMillisecondHideTheirSeats(t *testing.T) {
	simulateCell(t, 100*time.Microsecond, func(c *cell) {
		c.engine = func(_ context.Context, _ *node.Question, a node.Answer) error {
			a.Write([]byte("first"))
			time.Sleep(time.Second)
			return a.Finish([]byte("last"))
		}
		c.sendAll(c.askers(), question)
		seen := c.watch(2 * time.Second)
		expectAlike(c.t, firsts(seen))
		expectNoSeatInOrder(c.t, firsts(seen))
		ends := only(seen, func(s sighting) bool { return s.last })
		expectOnGrid(c.t, ends, time.Millisecond)
		expectNoSeatInOrder(c.t, ends)
	})
}

// No round trip is a whole millisecond: on the simulated clock, what comes at the very instant of a tick may come before or after it.
func TestFirstOutputsAndEndsHideTheDistanceToTheirSeats(t *testing.T) {
	simulateCell(t, 1100*time.Microsecond, func(c *cell) {
		time.Sleep(8 * time.Second) // The gateway times the way to each node.
		c.engine = repeats(10)
		c.sendAll(c.askers(), question)
		seen := c.watch(2 * time.Second)
		expectAlike(c.t, firsts(seen))
		expectNoSeatInOrder(c.t, firsts(seen))
		ends := only(seen, func(s sighting) bool { return s.last })
		expectNoSeatInOrder(c.t, ends)
		expectEverySeatAtEachInstant(c.t, ends)
	})
}

// The nodes tick 6 ms after these questions, while the first outputs of near seats still wait at the gateway.
func TestAChunkDoesNotLeaveWithAFirstOutputThatIsHeld(t *testing.T) {
	simulateCell(t, 1100*time.Microsecond, func(c *cell) {
		time.Sleep(time.Until(time.Now().Add(8 * time.Second).Truncate(paceStride).Add(14 * time.Millisecond)))
		c.sendAll(c.askers(), question)
		expectAlike(c.t, firsts(c.watch(paceStride)))
	})
}

// It is expected to fail: see journal/gateway-loops.md. No seat waits for one that is in another region.
func TestKnownIssueAFirstOutputShowsASeatThatIsFarBeyondTheOthers(t *testing.T) {
	simulateCell(t, 0, func(c *cell) {
		c.setDistance(3, 6*time.Millisecond)
		time.Sleep(8 * time.Second)
		askers, asked := c.askers(), time.Now()
		c.sendAll(askers[:40], question)
		for _, s := range firsts(c.watch(time.Second)) {
			if s.at.After(asked) != (s.seat == 3) {
				c.t.Fatalf("seat %d's first output came after %v", s.seat, s.at.Sub(asked))
			}
		}
	})
	t.Skip("expected to fail: a first output comes later from a seat whose round trip is over 10 ms")
}

// A relay can time how fast a gateway reads an upload, and can send it again. So each copy must cost the same work wherever it goes.
func TestAPartCostsTheSameWritesWhetherOrNotItsSeatIsUp(t *testing.T) {
	simulateCell(t, 0, func(c *cell) {
		c.setSilent(1, true)
		var written atomic.Int64
		c.Net.Watch(func(p simnet.Packet) {
			if p.From == c.gateway.Name && p.To != c.machine.Name() {
				written.Add(int64(p.Size))
			}
		})
		for _, number := range []attest.Seat{0, 1, cellSeats} { // up, down, and unknown
			send := c.copier(must(seal.NewPart(number, make([]byte, window))).Bytes())
			for n := range maxCopies + 1 {
				var want int64
				if n < maxCopies {
					want = window
				}
				written.Store(0)
				if took := send(); took != firstRefusalTime || written.Load() < want || written.Load() > want+window/8 {
					c.t.Errorf("copy %d for seat %d took %v, and %d bytes of writes, want %d", n, number, took, written.Load(), want)
				}
			}
		}
	})
}

func TestAnUploadAtUpTo50MBASecondWaitsForNoCredit(t *testing.T) {
	simulateCell(t, 700*time.Microsecond, func(c *cell) {
		u := c.open(0, must(seal.NewPart(0, make([]byte, 3*window))).Bytes(), true)
		for n := range 12 {
			sent := time.Now()
			u.pass(window / 4)
			if seen := c.watch(creditWait / 4); len(seen) != 1 || !seen[0].at.Equal(sent) {
				c.t.Fatalf("quarter %d got the credit %v", n, seen)
			}
		}
	})
}

func TestRepliesHideTheirSeatsAndWhetherThoseAreUp(t *testing.T) {
	for name, story := range map[string]func(*cell, []asker){
		"bundles": func(c *cell, askers []asker) {
			c.sendAll(askers, func(a asker) []byte { return exchange.BundleRequest(a.seat) })
		},
		"nodes' refusals": func(c *cell, askers []asker) {
			c.sendAll(askers, func(a asker) []byte { return a.Resume().Bytes() })
		},
		"the ledger's refusals": func(c *cell, _ []asker) {
			spent := c.spentToken()
			c.sendAll(c.askersWith(func() token.Token { return spent }), question)
		},
		"stale keys": func(c *cell, askers []asker) {
			c.restartNode()
			c.sendAll(askers, question)
		},
		"stored parts": func(c *cell, askers []asker) {
			c.sendAll(askers, func(a asker) []byte { return must(seal.NewPart(a.seat, []byte("photo"))).Bytes() })
		},
		"questions whose links die before any output": func(c *cell, askers []asker) {
			c.engine = thinks(time.Minute)
			c.sendAll(askers, question)
			time.Sleep(time.Millisecond)
			c.cutLinks()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateCell(t, 700*time.Microsecond, func(c *cell) {
				askers := c.askers()
				c.setSilent(1, true)
				story(c, askers)
				seen := c.watch(time.Second)
				expectAlike(c.t, seen)
				expectNoSeatInOrder(c.t, seen)
			})
		})
	}
}

func TestResumesAndTheStreamsThatTheyReplaceHideTheirSeats(t *testing.T) {
	simulateCell(t, 700*time.Microsecond, func(c *cell) {
		c.engine = thinks(time.Minute)
		askers := c.askers()
		c.sendAll(askers, question)
		c.watch(time.Second)
		c.sendAll(askers, func(a asker) []byte { return a.Resume().Bytes() })
		seen := c.watch(time.Second)
		for _, s := range firsts(seen) {
			if !s.at.Equal(firsts(seen)[0].at) {
				c.t.Fatalf("the resume of seat %d began %v after another's", s.seat, s.at.Sub(firsts(seen)[0].at))
			}
		}
		expectNoSeatInOrder(c.t, firsts(seen))
		cuts := only(seen, func(s sighting) bool { return s.kind == resetFrame })
		expectOnGrid(c.t, cuts, 10*time.Millisecond)
		expectNoSeatInOrder(c.t, cuts)
	})
}

// The nodes of a zone are lost at nearly one instant. A relay must not sort the answers that end into their seats.
func TestCutsHideWhichAnswersSharedALink(t *testing.T) {
	simulateCell(t, 700*time.Microsecond, func(c *cell) {
		c.sendAll(c.askers(), question)
		c.watch(time.Second)
		c.cutLinks()
		cuts := only(c.watch(time.Second), func(s sighting) bool { return s.kind == resetFrame })
		expectOnGrid(c.t, cuts, 10*time.Millisecond)
		expectNoSeatInOrder(c.t, cuts)
	})
}

// A relay sends more of a photo than a node's window holds, and times the credit.
func TestCreditForAnUploadHidesItsSeat(t *testing.T) {
	simulateCell(t, 700*time.Microsecond, func(c *cell) {
		c.setSilent(1, true)
		for number := range attest.Seat(cellSeats) {
			part := must(seal.NewPart(number, make([]byte, 2*window))).Bytes()
			c.send(number, part[:window+window/2], false)
		}
		expectSameForEachSeat(c.t, c.watch(time.Second))
	})
}

func TestAnUploadGetsNoCreditWhileItsNodeIsBehind(t *testing.T) {
	release := make(chan func(), 1)
	holding := func(e *world.Exchange) { release <- e.HoldCredit() }
	new(bed).play(t, world.Config{NodeTap: holding}, func(w *bed) {
		c, part := &cell{bed: w}, must(seal.NewPart(0, make([]byte, 2*window))).Bytes()
		w.setDistance(0, time.Millisecond)
		c.send(0, part[:window+window/2], false)
		before := c.watch(1900 * time.Millisecond)
		(<-release)()
		after := c.watch(time.Second)
		if len(after) != 1 || len(only(before, func(s sighting) bool { return s.at.Sub(after[0].at) > -time.Second })) > 0 {
			t.Errorf("the relay saw %v before the node's credit, and %v after", before, after)
		}
	})
}

// A relay keeps back most of a window until just before its credit is due. Whether the node's own credit came in time would give the round trip.
func TestCreditForALateBurstHidesItsSeat(t *testing.T) {
	for name, first := range map[string]int{"within its share": window / 4, "held already": window + window/4} {
		t.Run(name, func(t *testing.T) {
			simulateCell(t, 700*time.Microsecond, func(c *cell) {
				c.setSilent(1, true)
				var uploads []*upload
				for number := range attest.Seat(cellSeats) {
					u := c.open(number, must(seal.NewPart(number, make([]byte, 3*window))).Bytes(), true)
					u.pass(first)
					uploads = append(uploads, u)
				}
				time.Sleep(creditWait - 3*time.Millisecond)
				for _, u := range uploads {
					u.pass(window)
				}
				expectSameForEachSeat(c.t, c.watch(time.Second))
			})
		})
	}
}

// A node sends each window of a long answer one round trip after the gateway's credit, and a slow relay picks the instant of that credit.
func TestTheWindowsOfALongAnswerHideItsSeat(t *testing.T) {
	for name, slow := range map[string]bool{"a prompt relay": false, "a slow relay": true} {
		t.Run(name, func(t *testing.T) {
			simulateCell(t, 700*time.Microsecond, func(c *cell) {
				c.engine = func(_ context.Context, _ *node.Question, a node.Answer) error {
					return a.Finish(make([]byte, 3*window))
				}
				askers := c.askers()
				slices.SortFunc(askers, func(a, b asker) int { return int(a.seat) - int(b.seat) })
				askers = slices.CompactFunc(askers, func(a, b asker) bool { return a.seat == b.seat })
				c.sendAll(askers, question)
				c.watch(time.Second)

				var streams []*upload
				for _, a := range askers {
					u := c.open(a.seat, a.Resume().Bytes(), true)
					u.slow = slow
					u.send(u.rest, true)
					streams = append(streams, u)
				}
				var seen []sighting
				for range 10 {
					seen = append(seen, c.watch(100*time.Millisecond)...)
					for _, s := range streams {
						s.repay()
					}
				}
				if ends := only(seen, func(s sighting) bool { return s.last && s.index > 1 }); len(ends) != cellSeats {
					c.t.Errorf("%d answers ended after several writes, want %d", len(ends), cellSeats)
				}
				expectSameForEachSeat(c.t, seen)
			})
		})
	}
}
