package model

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// playSeat simulates one seat under the blind draw, and returns the share of turns that wait over 250 ms for a slot, and that change server.
// Answers take 4 s on average, and four turns in five are later ones. Reading a moved turn's history stops its new server for 240 ms.
func playSeat(b *balancer, load float64) (late, moved float64) {
	const turns, answer, reading = 100_000, 4.0, 0.24
	random, spread := rand.New(rand.NewPCG(1, 2)), math.Sqrt(math.Log(1.49))
	ends := make([][]float64, len(b.open)) // of each server's turns, in order
	var chats [2000]struct {
		salt   salt
		server int
	}
	now := 0.0
	for range turns {
		now += random.ExpFloat64() * answer / load / float64(b.slots*len(ends))
		for i := range ends {
			for ; len(ends[i]) > 0 && ends[i][0] <= now; ends[i] = ends[i][1:] {
				b.leave(i)
			}
		}
		chat := &chats[random.IntN(len(chats))]
		isNew := !chat.salt.isChat() || random.IntN(5) == 0
		if isNew {
			binary.BigEndian.PutUint64(chat.salt[:], random.Uint64())
		}
		i := b.enter(chat.salt, func(int) bool { return true })
		start := now
		if ahead := len(ends[i]) - b.slots; ahead >= 0 {
			start = ends[i][ahead]
		}
		if start-now > 0.25 {
			late++
		}
		ends[i] = append(ends[i], start+answer*math.Exp(spread*random.NormFloat64()-spread*spread/2))
		slices.Sort(ends[i])
		if !isNew && i != chat.server {
			moved++
			for j := range ends[i] {
				ends[i][j] += reading
			}
		}
		chat.server = i
	}
	return late / turns, moved / turns
}

// BenchmarkSeatUse finds the highest load at which 99% of turns get a slot within 250 ms, for each size of seat and each rule for moving a chat.
func BenchmarkSeatUse(b *testing.B) {
	for _, size := range [][2]int{{1, 8}, {1, 22}, {1, 64}, {1, 176}, {8, 8}, {8, 22}, {8, 64}} {
		servers, slots := size[0], size[1]
		rules := map[string]int{"chosen": newBalancer(servers, servers*slots).queue}
		if servers > 1 {
			rules["never"], rules["always"], rules["when-full"], rules["behind-a-queue"] = math.MaxInt32, -slots, 0, slots/8
		}
		for _, rule := range slices.Sorted(maps.Keys(rules)) {
			b.Run(fmt.Sprintf("%dx%d/%s", servers, slots, rule), func(b *testing.B) {
				for b.Loop() {
					low, high, moves := 0.1, 1.0, 0.0
					for range 8 {
						balancer := newBalancer(servers, servers*slots)
						balancer.queue = rules[rule]
						if late, moved := playSeat(balancer, (low+high)/2); late <= 0.01 {
							low, moves = (low+high)/2, moved
						} else {
							high = (low + high) / 2
						}
					}
					b.ReportMetric(100*low, "%use")
					b.ReportMetric(100*moves, "%moved")
				}
			})
		}
	}
}

func TestAFloodOfChatsPutsOutOnlyTheOldestHomes(t *testing.T) {
	b := newBalancer(2, 32)
	turn := func(chat uint64, usable func(int) bool) int {
		var owner salt
		binary.BigEndian.PutUint64(owner[:], chat)
		server := b.enter(owner, usable)
		b.leave(server)
		return server
	}
	second, either := func(server int) bool { return server == 1 }, func(int) bool { return true }
	const flood = 3 * maxHomes
	for chat := range uint64(flood) {
		turn(1+chat, second)
	}
	if recent, oldest := turn(flood-maxHomes+2, either), turn(1, either); recent != 1 || oldest != 0 || len(b.homes)+len(b.formerHomes) > 2*maxHomes {
		t.Errorf("a recent chat went to server %d and the oldest to %d, with %d known", recent, oldest, len(b.homes)+len(b.formerHomes))
	}
}
