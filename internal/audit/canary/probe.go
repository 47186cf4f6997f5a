package canary

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/wire/chat"
)

// A Probe is one kind of question that the canary asks.
type Probe struct {
	// Name labels its metrics.
	Name string
	// Ask puts mark into the question. One that repeated a failed question would go to the same seat.
	Ask func(ctx context.Context, client *blindlot.Client, mark string) error
}

// Text is a short question in plain text.
var Text = Probe{"text", func(ctx context.Context, client *blindlot.Client, mark string) error {
	_, err := client.Ask(ctx, []byte("Reply with one word. "+mark))
	return err
}}

type object = map[string]json.RawMessage

// Chat returns the probe that sends a request for a chat completion, as an app would.
func Chat(name string, request []byte) (Probe, error) {
	request, err := config.Text(request)
	if err != nil {
		return Probe{}, err
	}
	if _, err := chat.Parse(request); err != nil {
		return Probe{}, err
	}
	var fields object
	var messages []object
	if err := errors.Join(json.Unmarshal(request, &fields), json.Unmarshal(fields["messages"], &messages)); err != nil {
		return Probe{}, err
	}
	// The mark goes into the chat's opening, so that no two requests are alike.
	first := slices.IndexFunc(messages, func(m object) bool { return string(m["role"]) == `"user"` })
	if first < 0 {
		return Probe{}, errors.New("the request has no message of a user")
	}
	return Probe{name, func(ctx context.Context, client *blindlot.Client, mark string) error {
		marked := slices.Clone(messages)
		marked[first] = with(messages[first], "content", withMark(messages[first]["content"], mark))
		return post(ctx, client, encode(with(fields, "messages", marked)))
	}}, nil
}

// withMark adds text to a message's content, which is a string or a list of parts.
func withMark(content json.RawMessage, mark string) any {
	var text string
	if json.Unmarshal(content, &text) == nil {
		return text + "\n" + mark
	}
	var parts []any
	_ = json.Unmarshal(content, &parts) // chat.Parse allows nothing else
	return append(parts, map[string]string{"type": "text", "text": mark})
}

func with(o object, key string, value any) object {
	o = maps.Clone(o)
	o[key] = encode(value)
	return o
}

func encode(value any) []byte {
	data, _ := json.Marshal(value) // it was decoded from JSON
	return data
}

func post(ctx context.Context, client *blindlot.Client, body []byte) error {
	ctx = blindlot.WithChat(ctx, rand.Text()) // Without names, a day's probes would all go to one seat.
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://blindlot.invalid/v1/chat/completions", bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := client.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		return &blindlot.Error{Code: blindlot.Rejected, Err: fmt.Errorf("status %d: %.300s", resp.StatusCode, answer)}
	}
	return err
}
