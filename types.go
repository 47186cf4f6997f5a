package blindlot

import (
	"context"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
)

// A Config is the trust root that an app ships, and in development an account token. It never changes,
// so many clients may share one. Its NewTransport method returns an [net/http.Transport] for an app
// that must change how the client dials, and its Development method is true for a fleet that no release build should trust.
type Config = client.Config

// LoadConfig reads a device.json.
func LoadConfig(path string) (*Config, error) { return client.LoadConfig(path) }

// ParseConfig reads the contents of a device.json.
func ParseConfig(data []byte) (*Config, error) { return client.ParseConfig(data) }

// An Answer is a whole, authenticated answer: its Body, and its [Details].
type Answer = client.Answer

// A Stream is an answer as it arrives: an [io.ReadCloser], with the answer's [Details].
//
// Every byte read from it is authentic, but the answer is whole only once Read has returned io.EOF.
// Any other error is an [*Error]. A Stream resumes its answer when a connection, a relay or a gateway is lost,
// and never starts another. Close frees the node at once, and may be called during a Read.
type Stream = client.Stream

// Details say where a question went, and what the client had verified when it sealed it:
// Pool, Seat, LiveSeats, Measurement, Checkpoint, Draws, Attempts, LingerRefused and Receipt.
type Details = client.Details

// A Trace says where one call spent its time until it returned, well or badly: Device, View, Token, Gateway and Model, and its node's Release.
type Trace = call.Trace

// WithTrace returns a context for one question, which fills in t. Read t once the call has returned. Nothing of it is sent.
func WithTrace(ctx context.Context, t *Trace) context.Context {
	return context.WithValue(ctx, client.TraceKey{}, t)
}

// A Checkpoint names one state of the public log, by its Size and Root.
type Checkpoint = client.Checkpoint

// A Receipt shows which software a question was sealed to. Store it as JSON.
// Its Verify method makes, offline, every check that the client made before it sealed.
//
// It holds nothing of the question or the answer, so it is the device's own record of where they went,
// and no proof of that to others.
type Receipt = client.Receipt

// Status is what an app may want to show or log about a device: its Tokens, its account's DailyQuota and
// QuestionsLeft, its Redraws, whether SteeringSuspected, and any Evidence that the log contradicted itself.
type Status = client.Status
