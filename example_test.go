package blindlot_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

// startExampleFleet stands in for "blindlot up", with nodes that echo. It returns a device.json and a state folder.
func startExampleFleet() (deviceJSON []byte, stateDir string, stop func()) {
	fleet := fabrictest.New(16)
	server := fleet.Listen()
	stateDir, err := os.MkdirTemp("", "blindlot-example")
	if err != nil {
		log.Fatal(err)
	}
	return fleet.Config(), stateDir, func() { server.Close(); os.RemoveAll(stateDir) }
}

func Example() {
	deviceJSON, stateDir, stop := startExampleFleet()
	defer stop()

	cfg, err := blindlot.ParseConfig(deviceJSON)
	if err != nil {
		log.Fatal(err)
	}
	storage, err := blindlot.DirStorage(stateDir)
	if err != nil {
		log.Fatal(err)
	}
	client, err := blindlot.New(cfg, blindlot.Options{Storage: storage})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	client.Prepare() // while the user types
	answer, err := client.Ask(context.Background(), []byte("Can I take ibuprofen with warfarin?"))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", answer.Body)
	fmt.Println("drawn from", answer.LiveSeats, "seats; receipt holds:", answer.Receipt.Verify(cfg) == nil)
	// Output:
	// Can I take ibuprofen with warfarin?
	// drawn from 16 seats; receipt holds: true
}

func exampleClient() (client *blindlot.Client, stop func()) {
	deviceJSON, _, stopFleet := startExampleFleet()
	cfg, _ := blindlot.ParseConfig(deviceJSON)
	client, _ = blindlot.New(cfg, blindlot.Options{Storage: blindlot.MemoryStorage()})
	return client, func() { client.Close(); stopFleet() }
}

func ExampleClient_Stream() {
	client, stop := exampleClient()
	defer stop()

	stream, err := client.Stream(context.Background(), []byte("What is a normal resting pulse?"))
	if err != nil {
		log.Fatal(err)
	}
	defer stream.Close()
	if _, err := io.Copy(os.Stdout, stream); errors.Is(err, blindlot.Interrupted) {
		fmt.Println("\nThat was only part of the answer.")
	}
	// Output: What is a normal resting pulse?
}

func ExampleClient_RoundTrip() {
	client, stop := exampleClient()
	defer stop()

	// Give this HTTP client to an OpenAI SDK.
	httpClient := &http.Client{Transport: client}
	resp, err := httpClient.Post("https://blindlot.invalid/v1/chat/completions", "application/json",
		strings.NewReader(`{"user": "ann", "messages": [{"role": "user", "content": "Hello"}]}`))
	if err != nil {
		log.Fatal(err)
	}
	defer resp.Body.Close()
	io.Copy(os.Stdout, resp.Body) // the echo shows what the node saw
	// Output: {"messages":[{"content":"Hello","role":"user"}]}
}

func ExampleCodeOf() {
	client, stop := exampleClient()
	defer stop()

	_, err := client.Ask(context.Background(), make([]byte, blindlot.MaxQuestion+1))
	code := blindlot.CodeOf(err)
	fmt.Println(code, code.Refusal(), code.Advice())
	// Output: too-large false Send less: a question may hold 32 MiB.
}
