package proxy

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"os"
	"regexp"
	"strings"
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
		if a.given != "" || !outdated(key, a.inFile) {
			a.newest = key
		}
		a.given = key
	}
}

// outdated reports whether a key seems no newer than the JWT in the file. Of the first key that it is sent, the proxy cannot know
// when it changed: an SDK may have been sending it since before the proxy was started.
func outdated(key, inFile string) bool {
	sent, filed := claimsOf(key), claimsOf(inFile)
	switch {
	case sent == nil || filed == nil:
		return false
	case sent.IssuedAt != 0 && filed.IssuedAt != 0:
		return sent.IssuedAt <= filed.IssuedAt
	default:
		return sent.Expiry <= filed.Expiry
	}
}

type claims struct {
	IssuedAt float64 `json:"iat"`
	Expiry   float64 `json:"exp"`
}

// claimsOf returns what a JWT says of its times, or nil. Issuers check its signature.
func claimsOf(jwt string) *claims {
	if !jwtShape.MatchString(jwt) {
		return nil
	}
	c := new(claims)
	payload, err := base64.RawURLEncoding.DecodeString(strings.Split(jwt, ".")[1])
	if err != nil || json.Unmarshal(payload, c) != nil || *c == (claims{}) {
		return nil
	}
	return c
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
	text, _ := config.Text(data) // A JWT is ASCII.
	if json.Unmarshal(text, &device) == nil && device.AccountToken != "" && device.AccountToken != a.inFile {
		a.inFile, a.newest = device.AccountToken, device.AccountToken
	}
}
