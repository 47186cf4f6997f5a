package proxy

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"larchmere.example/blindlot/internal/base/durable"
)

// KeyFile is the name of the proxy's key in the device's folder.
const KeyFile = "proxy.key"

// LoadKey returns the key that is kept in a device's folder, and makes one if there is none.
func LoadKey(stateDir string) (string, error) {
	path := filepath.Join(stateDir, KeyFile)
	data, err := os.ReadFile(path)
	if key := strings.TrimSpace(string(data)); key != "" || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key := "blindlot-" + rand.Text()
	return key, durable.WriteFile(path, []byte(key+"\n"), 0o600)
}

// apiKey returns what an SDK sends as its API key.
func apiKey(r *http.Request) string {
	scheme, key, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(key)
}

// overUnixSocket reports whether r came through a socket file, which only its owner can open.
func overUnixSocket(r *http.Request) bool {
	_, ok := r.Context().Value(http.LocalAddrContextKey).(*net.UnixAddr)
	return ok
}

// fromOwner reports whether the device's owner sent r. Anyone else who could ask questions could use up
// the prepared draws that a gateway dislikes, and so steer the owner's next question to a seat of its choice.
func (p *proxy) fromOwner(r *http.Request) bool {
	if overUnixSocket(r) || p.Key != "" && subtle.ConstantTimeCompare([]byte(apiKey(r)), []byte(p.Key)) == 1 {
		return true
	}
	local, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	remote, err := netip.ParseAddrPort(r.RemoteAddr)
	if !ok || err != nil {
		return false
	}
	user, ok := userOf(remote, local.AddrPort())
	return ok && user == os.Geteuid()
}
