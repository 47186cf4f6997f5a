// Package mobile is the client in types that gomobile can bind. The Kotlin library in kotlin is built on it,
// and so is the C library in clients/c, which the Swift package calls.
//
// Calls that ask block, so make them off the main thread. Every error's message starts with a stable
// code, which ErrorCode extracts.
//
// Like the root package, it is a thin front on phone/client. It does not import the root package, so that an app
// does not link the HTTP routes of OpenAI's API, which no call here can reach.
package mobile

import (
	"context"
	"strings"

	"larchmere.example/blindlot/internal/base/direct"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/transport"
)

func init() { transport.DefaultDial = direct.Datagrams(transport.DefaultDial) }

// Storage holds the device's state: a few named records of some kilobytes.
// DirStorage suits most apps. Keep the records private and out of backups.
type Storage interface {
	// Lock waits until no other user of this storage, in any process, holds the lock.
	Lock() error
	// Unlock releases the lock. It may be called on another thread than Lock was.
	Unlock() error
	// Load returns a record, or no bytes if there is none.
	Load(name string) ([]byte, error)
	// Save replaces a record atomically and durably. On iOS the bytes are only lent for the call.
	Save(name string, data []byte) error
}

// DirStorage keeps the state in a folder, which an app and its extensions may share.
func DirStorage(dir string) (Storage, error) {
	d, err := device.OpenDir(dir)
	if err != nil {
		return nil, &call.Error{Code: call.StorageFailed, Err: err}
	}
	return d, nil
}

// An Account supplies the user's JWT. Token is called for each batch of tokens, on a background thread.
// It returns an empty token if the user is signed out. An error counts as an outage, and is tried again.
type Account interface {
	Token() (string, error)
}

// A Client asks questions for one device. Any thread may use it.
type Client struct {
	client      *client.Client
	development bool
}

// NewClient returns a client for the contents of a device.json.
// With no account, it uses the account_token there.
func NewClient(config []byte, storage Storage, account Account) (*Client, error) {
	cfg, err := client.ParseConfig(config)
	if err != nil {
		return nil, err
	}
	opts := client.Options{Storage: storage}
	if account != nil {
		opts.AccountToken = func(context.Context) (string, error) { return account.Token() }
	}
	c, err := client.New(cfg, opts)
	if err != nil {
		return nil, err
	}
	return &Client{c, cfg.Development()}, nil
}

// Prepare gets ready for a question. Call it while the user types. It returns at once.
func (c *Client) Prepare() { c.client.PrepareDraft(context.Background(), client.Question{}) }

// PrepareChat is Prepare for the draft of a chat request that holds a photo. It uploads the photo while the user types,
// under a key that stays on the device unless the question is then asked. It returns at once.
func (c *Client) PrepareChat(draft []byte) { c.PrepareNamedChat("", draft) }

// PrepareNamedChat is PrepareChat for a chat whose Call will be given that name.
func (c *Client) PrepareNamedChat(name string, draft []byte) {
	c.client.PrepareDraft(context.Background(), client.Question{Body: draft, Chat: true, ChatName: name})
}

// PrepareAsk is PrepareChat for a large question that Ask or Stream will probably be given.
func (c *Client) PrepareAsk(question []byte) {
	c.client.PrepareDraft(context.Background(), client.Question{Body: question})
}

// Development reports whether the configuration is that of a fleet made for development, where one party holds
// every key. An app's release build should check that it is not.
func (c *Client) Development() bool { return c.development }

// NetworkChanged drops idle connections and transport tickets. Call it when the network changes, and when the app wakes.
func (c *Client) NetworkChanged() { c.client.NetworkChanged() }

// Refill fetches tokens unless the wallet holds a whole batch. Call it from a background job, off peak.
func (c *Client) Refill() error { return c.client.RefillFor(context.Background(), "") }

// Evidence returns proof that the log contradicted itself, if this device has seen any.
func (c *Client) Evidence() ([]byte, error) {
	status, err := c.client.Status()
	return status.Evidence, err
}

// Status is what an app may want to show or log about a device.
type Status struct {
	Tokens            int    // questions that can be asked without reaching an issuer
	DailyQuota        int    // the account's questions for a day, or 0 until an issuer has said
	QuestionsLeft     int    // today, as of this device's last refill, or -1 until an issuer has said
	Redraws           int    // moves to another seat that the budget would pay for
	SteeringSuspected bool   // so many questions failed that new draws are being spaced
	Evidence          []byte // as from the client's Evidence
}

// Status reads the device's state.
func (c *Client) Status() (*Status, error) {
	s, err := c.client.Status()
	if err != nil {
		return nil, err
	}
	return &Status{
		Tokens: s.Tokens, DailyQuota: s.DailyQuota, QuestionsLeft: s.QuestionsLeft,
		Redraws: s.Redraws, SteeringSuspected: s.SteeringSuspected, Evidence: s.Evidence,
	}, nil
}

// Close completes any refill of tokens that is due, and closes idle connections.
func (c *Client) Close() error { return c.client.Close() }

// ErrorCode returns the stable code that an error's message starts with, such as "offline".
func ErrorCode(message string) string {
	code, _, _ := strings.Cut(message, ":")
	return code
}

// IsRefusal reports whether a code is a refusal on grounds of trust.
func IsRefusal(code string) bool { return call.Code(code).Refusal() }

// Advice returns what a patient can do about a code, in English. An app translates it by the code.
func Advice(code string) string { return call.Code(code).Advice() }
