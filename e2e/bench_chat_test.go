package e2e

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/chat"
)

var (
	llamaThreads = flag.Int("llama-threads", 4, "the threads of each llama.cpp in BenchmarkLongChats")
	llamaWeights = flag.String("llama-model", "", "the absolute path of another model for BenchmarkLongChats")
	llamaArgs    = flag.String("llama-args", "", "more arguments for both servers in BenchmarkLongChats")
	answerTokens = flag.Int("answer-tokens", 8, "the length of each answer in BenchmarkLongChats")
)

// BenchmarkLongChats plays ten chats of 20 turns on the trained model, each with its own system prompt of 2,000 tokens, over a link of 60 ms.
// Each turn goes both through "blindlot proxy" and straight to another llama.cpp, which has the same slots and threads, and its own caches on.
// The node has four slots, and its server one more, as in the manual. Two or all ten chats are open, and one or four of those ask at once. Run it with -benchtime 1x -timeout 0.
func BenchmarkLongChats(b *testing.B) {
	for _, c := range []struct{ open, atOnce int }{{2, 1}, {10, 1}, {10, 4}} {
		b.Run(fmt.Sprintf("open=%d,at-once=%d", c.open, c.atOnce), func(b *testing.B) {
			sides := startBothSides(b)
			for b.Loop() {
				var played [2][10][]streamedTurn
				for first := 0; first < 10; first += c.open {
					playChats(b, sides, first, c.open, c.atOnce, &played)
				}
				reportChats(b, "proxy", played[0])
				reportChats(b, "direct", played[1])
			}
		})
	}
}

// startBothSides returns the base URLs of the proxy and of the direct server.
func startBothSides(b *testing.B) [2]string {
	weights, args := *llamaWeights, fmt.Sprint("--parallel 5 --ctx-size 25600 --threads ", *llamaThreads, " ", *llamaArgs)
	if weights == "" {
		weights = trainedModel(b)
	}
	model := llamaModel(b, weights, args)
	addr := mtlstest.FreeAddr(b)
	direct := exec.Command(model.Server.Path, append(strings.Fields(args+" --host "+strings.Replace(addr, ":", " --port ", 1)), "--model", weights)...)
	// The confined server has a session of its own, and Linux shares busy cores among sessions first.
	direct.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	spawn(b, direct, filepath.Join(b.TempDir(), "llama.txt"))
	f := prepareFleet(b, 1)
	f.start("--node-config", writeTemp(b, must(json.Marshal(map[string]any{"slots": 4, "model": model}))))
	eventually(b, func() error {
		resp, err := http.Get("http://" + addr + "/health")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		return unless(resp.StatusCode == http.StatusOK, "llama.cpp says %s", resp.Status)
	})
	var relays []string
	for _, relay := range f.root().Relays {
		far := must(url.Parse(relay))
		far.Host = delayed(b, far.Host)
		relays = append(relays, far.String())
	}
	return [2]string{startProxy(b, f.phone().with(map[string]any{"relays": relays}).config), "http://" + delayed(b, addr) + "/v1"}
}

// playChats plays some chats a turn at a time. The sides alternate in going first, and each goes on from its own answers.
// One side has a turn of every chat before the other begins, so that what it does after an answer delays its own next turn, and not the other side's.
func playChats(b *testing.B, sides [2]string, first, count, atOnce int, played *[2][10][]streamedTurn) {
	random := rand.New(rand.NewPCG(uint64(first), 1))
	// llama.cpp hangs up after each answer. The link delays no handshake, so a new connection costs what a kept one would.
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	chats := make([][2]conversation, count)
	for i := range chats {
		system := fmt.Sprintf("%d is this patient's number. You are their health assistant, and this is their diary.", first+i) + diary(random, 65)
		for side, base := range sides {
			chats[i][side] = conversation{client: client, base: base, maxTokens: *answerTokens}
			chats[i][side].add(chat.System, system)
		}
	}
	for turn := range 20 {
		var questions []string
		for range chats {
			questions = append(questions, "Here is some more."+diary(random, 2)+" What should I do next? Explain in detail.")
		}
		for order := range sides {
			side := (order + turn) % 2
			for from := 0; from < count; from += atOnce {
				var asking sync.WaitGroup
				for i := from; i < min(from+atOnce, count); i++ {
					asking.Go(func() {
						got := chats[i][side].ask(b, questions[i])
						played[side][first+i] = append(played[side][first+i], got)
						if testing.Verbose() { // so that a run which is cut short still tells something
							b.Logf("side %d chat %d turn %d: %d ms, %d tokens read", side, first+i, turn+1, got.firstToken.Milliseconds(), got.read)
						}
					})
				}
				if asking.Wait(); b.Failed() {
					b.FailNow()
				}
			}
		}
	}
}

// diary returns some entries, of about 30 tokens each.
func diary(random *rand.Rand, entries int) string {
	symptoms := strings.Fields("cough headache rash fever cramp sneeze chill")
	var text strings.Builder
	for range entries {
		fmt.Fprintf(&text, " On day %d I had a %s, a pulse of %d and %d hours of sleep, and walked %d steps.",
			10+random.IntN(90), symptoms[random.IntN(len(symptoms))], 55+random.IntN(40), 4+random.IntN(6), 100+random.IntN(900))
	}
	return text.String()
}

func reportChats(b *testing.B, side string, chats [10][]streamedTurn) {
	for _, turn := range []int{1, 2, 10, 20} {
		var waits []time.Duration
		for _, turns := range chats {
			waits = append(waits, turns[turn-1].firstToken.Round(time.Millisecond))
		}
		slices.Sort(waits)
		b.ReportMetric((waits[4]+waits[5]).Seconds()*500, fmt.Sprintf("%s-turn%d-ms", side, turn))
		b.Logf("%s, turn %d, %d tokens: %v", side, turn, chats[0][turn-1].read+chats[0][turn-1].reused, waits)
	}
	read := 0
	for _, turn := range slices.Concat(chats[:]...) {
		read += turn.read
	}
	b.ReportMetric(float64(read)/10, side+"-tokens-read")
}

// delayed returns an address that passes TCP and UDP on to target, 30 ms late each way. It has no loss, and no limit on its rate.
func delayed(t testing.TB, target string) string {
	addr := mtlstest.FreeAddr(t)
	streams, packets := must(net.Listen("tcp", addr)), must(net.ListenPacket("udp", addr)).(*net.UDPConn)
	t.Cleanup(func() {
		streams.Close()
		packets.Close()
	})
	go func() {
		for near, err := streams.Accept(); err == nil; near, err = streams.Accept() {
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go passLate(near.Read, far.Write, far.Close)
			go passLate(far.Read, near.Write, near.Close)
		}
	}()
	go func() {
		senders, buffer := map[netip.AddrPort]net.Conn{}, make([]byte, 64<<10)
		for n, from, err := packets.ReadFromUDPAddrPort(buffer); err == nil; n, from, err = packets.ReadFromUDPAddrPort(buffer) {
			if senders[from] == nil {
				in, near := net.Pipe()
				far := must(net.Dial("udp", target))
				senders[from] = in
				go passLate(near.Read, far.Write, far.Close)
				go passLate(far.Read, func(p []byte) (int, error) { return packets.WriteToUDPAddrPort(p, from) }, func() error { return nil })
			}
			senders[from].Write(buffer[:n])
		}
		for _, in := range senders {
			in.Close()
		}
	}()
	return addr
}

// passLate writes each piece that it reads 30 ms later, and then calls end.
func passLate(read, write func([]byte) (int, error), end func() error) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 4096)
	defer close(pieces)
	go func() {
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			write(p.data)
		}
		end()
	}()
	buffer := make([]byte, 64<<10)
	for n, err := read(buffer); err == nil; n, err = read(buffer) {
		pieces <- piece{bytes.Clone(buffer[:n]), time.Now().Add(30 * time.Millisecond)}
	}
}
