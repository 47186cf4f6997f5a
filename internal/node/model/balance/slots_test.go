package balance

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// playSeat simulates one seat whose servers have few slots, as llama.cpp has, under the blind draw, and returns the share of turns that wait over 250 ms for a slot, and that change server.
// Answers take 4 s on average, and four turns in five are later ones. Reading a moved turn's history stops its new server for 240 ms.
func playSeat(b *Balancer, load float64) (late, moved float64) {
	const turns, answer, reading = 100_000, 4.0, 0.24
	random, spread := rand.New(rand.NewPCG(1, 2)), math.Sqrt(math.Log(1.49))
	ends := make([][]float64, len(b.servers)) // of each server's turns, in order
	open := make([][]*Turn, len(ends))
	var chats [2000]struct {
		name   Chat
		server int
	}
	now := 0.0
	for range turns {
		now += random.ExpFloat64() * answer / load / float64(b.slots*len(ends))
		for i := range ends {
			for ; len(ends[i]) > 0 && ends[i][0] <= now; ends[i] = ends[i][1:] {
				open[i][0].Leave(Usage{})
				open[i] = open[i][1:]
			}
		}
		chat := &chats[random.IntN(len(chats))]
		isNew := chat.name == 0 || random.IntN(5) == 0
		if isNew {
			chat.name = Chat(random.Uint64())
		}
		turn := b.Enter(chat.name, 6000, every)
		turn.Read()
		i := turn.Server()
		open[i] = append(open[i], turn)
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
		rules := map[string]int{"chosen": New(servers, servers*slots).queue}
		if servers > 1 {
			rules["never"], rules["when-full"], rules["behind-a-queue"] = math.MaxInt32, 0, slots/8
		}
		for _, rule := range slices.Sorted(maps.Keys(rules)) {
			b.Run(fmt.Sprintf("%dx%d/%s", servers, slots, rule), func(b *testing.B) {
				for b.Loop() {
					low, high, moves := 0.1, 1.0, 0.0
					for range 8 {
						balancer := New(servers, servers*slots)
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
