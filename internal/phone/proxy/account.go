package proxy

import (
	"context"
	"encoding/json"
	"os"
	"regexp"
	"sync"

	"larchmere.example/blindlot/internal/base/config"
)

// An Account follows the user's JWT as it is renewed, in device.json or as an SDK's API key. The one that changed last is used.
type Account struct {
	// File is the path of device.json.
	File string

	mu                    sync.Mutex
	inFile, given, newest string
}

var jwtShape = regexp.MustCompile(`^eyJ[\w-]+\.[\w-]+\.[\w-]+$`)

// offer takes the API key of one of the owner's requests, which need not be a JWT.
func (a *Account) offer(key string) {
	if a == nil || !jwtShape.MatchString(key) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if key != a.given {
		a.readFile() // so that an earlier change to the file does not count as a later one
		a.given, a.newest = key, key
	}
}

// Token is the client's Options.AccountToken.
func (a *Account) Token(context.Context) (string, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.readFile()
	return a.newest, nil
}

// readFile keeps what it has if the file is missing or half written, as it may be while it is replaced.
func (a *Account) readFile() {
	var device struct {
		AccountToken string `json:"account_token"`
	}
	data, _ := os.ReadFile(a.File)
	text, _ := config.Text(data)
	if json.Unmarshal(text, &device) == nil && device.AccountToken != "" && device.AccountToken != a.inFile {
		a.inFile, a.newest = device.AccountToken, device.AccountToken
	}
}
