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
// An API key may instead only tell the proxy's users apart, and must then not leave the device. So it counts only if it is for the file's account, or the file has none.
type Account struct {
	// File is the path of device.json.
	File string

	mu                    sync.Mutex
	inFile, given, newest string
}

// jwtShape begins with an opening brace in base64.
var jwtShape = regexp.MustCompile(`^e[w-z][\w-]+\.[\w-]+\.[\w-]+$`)

// offer takes the API key of one of the owner's requests, which need not be a JWT.
func (a *Account) offer(key string) {
	if a == nil || !jwtShape.MatchString(key) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if key == a.given {
		return
	}
	a.readFile() // so that an earlier change to the file does not count as a later one
	sent, filed := claimsOf(key), claimsOf(a.inFile)
	if filed.Subject != nil && (string(sent.Subject) != string(filed.Subject) || sent.Issuer != filed.Issuer) {
		return
	}
	if a.given != "" || !outdated(sent, filed) {
		a.newest = key
	}
	a.given = key
}

// outdated reports whether a key seems no newer than the JWT in the file. Of the first key that it is sent, the proxy cannot know
// when it changed: an SDK may have been sending it since before the proxy was started.
func outdated(sent, filed claims) bool {
	if sent.IssuedAt != 0 && filed.IssuedAt != 0 {
		return sent.IssuedAt <= filed.IssuedAt
	}
	return sent.IssuedAt+sent.Expiry != 0 && filed.IssuedAt+filed.Expiry != 0 && sent.Expiry <= filed.Expiry
}

type claims struct {
	Issuer   string          `json:"iss"`
	Subject  json.RawMessage `json:"sub"` // Some providers write it as a number.
	IssuedAt float64         `json:"iat"`
	Expiry   float64         `json:"exp"`
}

// claimsOf returns what can be read of a JWT. Issuers check its signature.
func claimsOf(jwt string) (c claims) {
	if parts := strings.Split(jwt, "."); len(parts) == 3 {
		payload, _ := base64.RawURLEncoding.DecodeString(parts[1])
		_ = json.Unmarshal(payload, &c)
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
