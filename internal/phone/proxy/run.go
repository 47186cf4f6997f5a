package proxy

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"larchmere.example/blindlot"
)

// Usage shows the flags of a Command.
const Usage = "--config device.json --state DIR --listen ADDR"

// A Command is the proxy as a program: "blindlot proxy", or blindlot-proxy, which links no server.
type Command struct{ Config, State, Listen string }

// AddFlags lets fs fill in the command.
func (c *Command) AddFlags(fs *flag.FlagSet) {
	fs.StringVar(&c.Config, "config", "", "the trust root and account, in a JSON `file`")
	fs.StringVar(&c.State, "state", "", "the device's own `folder`, made if missing")
	fs.StringVar(&c.Listen, "listen", "127.0.0.1:8080", "a loopback `address`, where port 0 picks a free one, or unix:PATH for a socket file")
}

// Check reports a mistake in the flags.
func (c *Command) Check() error {
	if err := CheckAddress(c.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if c.Config == "" || c.State == "" {
		return errors.New("--config and --state are required")
	}
	return nil
}

// Run prints a line that starts with "ready", and then serves until ctx ends.
func (c *Command) Run(ctx context.Context) error {
	cfg, err := blindlot.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	storage, err := blindlot.DirStorage(c.State)
	if err != nil {
		return err
	}
	account := &Account{File: c.Config}
	client, err := blindlot.New(cfg, blindlot.Options{Storage: storage, AccountToken: account.Token})
	if err != nil {
		return err
	}
	defer client.Close()
	var key string
	if c.Listen != Parent {
		if key, err = LoadKey(c.State); err != nil {
			return err
		}
	}
	listener, base, err := Listen(ctx, c.Listen)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(make([]byte, Garbage)) // never touched, so never resident
	fmt.Println("ready", base)
	if NeedsKey && key != "" {
		fmt.Fprintln(os.Stderr, "Its API key is in", filepath.Join(c.State, KeyFile))
	}
	return Serve(ctx, listener, fitProcessors(Handler(client, Options{Key: key, Account: account, Notices: os.Stderr})), 10*time.Second)
}
