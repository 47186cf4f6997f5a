package blindlot_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"

	"larchmere.example/blindlot"
)

// These examples need a fleet: run "blindlot up --dir fleet" in the same folder first.
// The tests in interop run them so, from another module.

// openClient returns a client of that fleet, with the device's state in the folder "phone".
func openClient() *blindlot.Client {
	cfg, err := blindlot.LoadConfig("fleet/device.json")
	if err != nil {
		log.Fatal(err)
	}
	storage, err := blindlot.DirStorage("phone")
	if err != nil {
		log.Fatal(err)
	}
	client, err := blindlot.New(cfg, blindlot.Options{Storage: storage})
	if err != nil {
		log.Fatal(err)
	}
	return client
}

func Example() {
	client := openClient()
	defer client.Close()

	client.Prepare() // while the user types
	answer, err := client.Ask(context.Background(), []byte("Can I take ibuprofen with warfarin?"))
	if err != nil {
		fmt.Println(blindlot.CodeOf(err).Advice())
		return
	}
	fmt.Printf("%s\nfrom seat %d of %d\n", answer.Body, answer.Seat, answer.LiveSeats)
}

func ExampleClient_Stream() {
	client := openClient()
	defer client.Close()

	stream, err := client.Stream(context.Background(), []byte("What is a normal resting pulse?"))
	if err != nil {
		fmt.Println(blindlot.CodeOf(err).Advice())
		return
	}
	defer stream.Close()
	if _, err := io.Copy(os.Stdout, stream); err != nil {
		fmt.Println("\nThat was only part of the answer.")
	}
}

func ExampleClient_RoundTrip() {
	client := openClient()
	defer client.Close()

	// Give this HTTP client to an OpenAI SDK. The field "user" never leaves the device.
	httpClient := &http.Client{Transport: client}
	ctx := blindlot.WithChat(context.Background(), rand.Text()) // Keep one name for all of a chat's turns and retries.
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://blindlot.invalid/v1/chat/completions",
		strings.NewReader(`{"user": "ann", "messages": [{"role": "user", "content": "Hello"}]}`))
	resp, err := httpClient.Do(req)
	if err != nil {
		fmt.Println(blindlot.CodeOf(err).Advice())
		return
	}
	defer resp.Body.Close()
	io.Copy(os.Stdout, resp.Body)
}

func ExampleCodeOf() {
	client := openClient()
	defer client.Close()

	_, err := client.Ask(context.Background(), make([]byte, blindlot.MaxQuestion+1))
	fmt.Println(blindlot.CodeOf(err), errors.Is(err, blindlot.TooLarge))
}
