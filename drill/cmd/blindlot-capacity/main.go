// Command blindlot-capacity simulates a fleet's GPUs at some loads, and prints their use and the waits for the first token.
// Package capacity says what it models. One load of the default fleet takes about a minute of one core.
package main

import (
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/drill/capacity"
)

func main() {
	var f capacity.Fleet
	flag.IntVar(&f.Seats, "seats", 50, "the seats of the pool")
	flag.IntVar(&f.GPUsEach, "gpus", 8, "the GPUs of a seat")
	flag.IntVar(&f.Slow, "slow", 1, "the seats that fall to half their speed at the start")
	flag.IntVar(&f.Batch, "batch", 8192, "vLLM's --max-num-batched-tokens")
	flag.IntVar(&f.Chunk, "chunk", 1280, "vLLM's --long-prefill-token-threshold, or 0")
	flag.IntVar(&f.Devices, "devices", 1000, "the devices that ask")
	flag.DurationVar(&f.Warm, "warm", 30*time.Minute, "how long the fleet runs before it is measured")
	flag.DurationVar(&f.End, "end", time.Hour, "how long it runs in all")
	flag.Uint64Var(&f.Seed, "seed", 1, "the seed")
	flag.BoolVar(&f.NoGauge, "no-gauge", false, "give the node no word of the GPUs' memory")
	flag.BoolVar(&f.NoHolding, "no-holding", false, "send each long prompt to its GPU at once")
	flag.BoolVar(&f.NoRefusals, "no-refusals", false, "turn new chats away only when the slots are full")
	flag.BoolVar(&f.NoResting, "no-resting", false, "rest no slow seat")
	rates := flag.String("rates", "2.15,2.6", "the loads, in turns a second for each GPU")
	flag.Parse()
	if min(f.Seats, f.GPUsEach, f.Devices, f.Batch-256) < 1 || f.Chunk < 0 || f.End <= f.Warm {
		log.Fatal("-seats, -gpus and -devices must be positive, -batch over 256, -chunk not negative, and -end after -warm")
	}
	fmt.Println("rate   use  tokens/s  p50 ms  p99 ms  long: p99  longest   hits   moves  unpaid  busy: new   open  resting")
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil || !(rate > 0 && rate <= 100) {
			log.Fatalf("-rates: %q is no number between 0 and 100", text)
		}
		o, err := f.Run(rate)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%4.2f %4.1f%% %9.0f %7d %7d %10d %8d %5.1f%% %6.2f%% %6.2f%% %9.2f%% %5.2f%% %8d\n", rate, 100*o.Use(), o.Speed,
			o.Waits.At(0.5).Milliseconds(), o.Waits.At(0.99).Milliseconds(), o.LongWaits.At(0.99).Milliseconds(), o.LongWaits.At(1).Milliseconds(),
			100*o.Hits, 100*o.Moves, 100*o.Unpaid, 100*o.LostNew, 100*o.LostLater, o.Resting)
	}
}
