// The generator, which build.sh compiles inside each peer's module with that peer's own client.
// It says that it is ready, waits for a line of input, and asks at the rate in its argument until its input closes.
// For each further line it prints how many questions were answered, and how many failed, since the line before.
package main

import (
	"bufio"
	"bytes"
	crand "crypto/rand"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	rate := must(strconv.ParseFloat(os.Args[1], 64))
	ask := newClient()
	fmt.Println("ready")
	lines := bufio.NewScanner(os.Stdin)
	lines.Scan()
	var answered, failed atomic.Int64
	go func() {
		for due := time.Now(); ; due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second))) {
			time.Sleep(time.Until(due))
			go func() {
				question := make([]byte, 1024)
				crand.Read(question)
				got, err := ask(question)
				switch {
				case err != nil:
					log.Print(err)
					failed.Add(1)
				case !bytes.Equal(got, answer(question)):
					log.Fatalf("wrong answer: %q", got)
				default:
					answered.Add(1)
				}
			}()
		}
	}()
	for lines.Scan() {
		fmt.Println(answered.Swap(0), failed.Swap(0))
	}
}
