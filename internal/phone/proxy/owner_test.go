package proxy

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// Whoever can prepare and ask can use up each draw that a gateway dislikes, and leave the owner one that it likes.
func TestAnotherLocalUserCannotSteerTheProxy(t *testing.T) {
	c := &canned{err: context.Canceled}
	api := Handler(c, Options{Key: key})
	paths := []string{"/v1/prepare", "/v1/chat/completions", "/v1/responses", "/v1/embeddings", "/v1/receipts/a"}
	for _, path := range paths {
		for _, guess := range []string{"", "Bearer ", "Bearer another-key"} {
			w, req := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "http://127.0.0.1:8080"+path, strings.NewReader("{}"))
			req.Header.Set("Authorization", guess)
			api.ServeHTTP(w, req)
			if w.Code != http.StatusUnauthorized || c.asked > 0 {
				t.Errorf("%s from nobody known, with %q: status %d", path, guess, w.Code)
			}
		}
	}

	curl, err := exec.LookPath("curl")
	if NeedsKey || os.Geteuid() != 0 || err != nil {
		t.Skip("acting as another user needs Linux, root and curl")
	}
	server := httptest.NewServer(api)
	defer server.Close()
	prepareAs := func(user uint32, apiKey string) string {
		cmd := exec.Command(curl, "-s", "--noproxy", "*", "-o", os.DevNull, "-w", "%{http_code}", "-H", "Authorization: Bearer "+apiKey, "-d", "", server.URL+paths[0])
		cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
		status, _ := cmd.Output()
		return string(status)
	}
	const nobody = 65534
	if got := prepareAs(nobody, "unused"); got != "401" {
		t.Errorf("another user got %q", got)
	}
	if owner, guest := prepareAs(0, "unused"), prepareAs(nobody, key); owner != "204" || guest != "204" {
		t.Errorf("the owner got %q, and a user who was given the key %q", owner, guest)
	}
}

func TestOnlyAnOpenConnectionHasAUser(t *testing.T) {
	if NeedsKey {
		t.Skip("only Linux can tell")
	}
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		l, err := net.Listen("tcp", addr)
		if err != nil {
			t.Skip(err)
		}
		defer l.Close()
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		from, to := netip.MustParseAddrPort(conn.LocalAddr().String()), netip.MustParseAddrPort(l.Addr().String())
		if user, ok := userOf(from, to); !ok || user != os.Geteuid() {
			t.Errorf("%s: an open connection is user %d's, %v", addr, user, ok)
		}
		conn.Close()
		_, closed := userOf(from, to)
		_, listener := userOf(to, netip.AddrPortFrom(to.Addr(), 1))
		if closed || listener {
			t.Errorf("%s: a closed connection has a user: %v; one that never was: %v", addr, closed, listener)
		}
	}
}

func TestTheKeyAndTheSocketArePrivate(t *testing.T) {
	dir := t.TempDir()
	first, err := LoadKey(dir)
	if again, _ := LoadKey(dir); err != nil || again != first || len(first) < 26 {
		t.Fatalf("got %q and then %q, %v", first, again, err)
	}
	socket := filepath.Join(dir, "s")
	dead, _, err := Listen(t.Context(), unixPrefix+socket)
	if err != nil {
		t.Fatal(err)
	}
	dead.(callers).Listener.(*net.UnixListener).SetUnlinkOnClose(false)
	dead.Close()
	l, _, err := Listen(t.Context(), unixPrefix+socket)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, file := range []string{socket, filepath.Join(dir, KeyFile)} {
		if info, err := os.Stat(file); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", file, info, err)
		}
	}
	go http.Serve(l, Handler(&canned{}, Options{}))
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }
	client := http.Client{Transport: &http.Transport{DialContext: dial}}
	resp, err := client.Get("http://any/v1/models")
	if err != nil {
		t.Fatal(err)
	}
	if body, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
		t.Errorf("got %s", body)
	}
}

func TestTheNewestAccountTokenIsUsed(t *testing.T) {
	a := &Account{File: filepath.Join(t.TempDir(), "device.json")}
	write := func(text string) func() { return func() { os.WriteFile(a.File, []byte(text), 0o600) } }
	send := func(apiKey string) func() {
		return func() {
			req := httptest.NewRequest(http.MethodGet, "http://localhost/v1/models", nil)
			req = req.WithContext(context.WithValue(req.Context(), http.LocalAddrContextKey, &net.UnixAddr{}))
			req.Header.Set("Authorization", "Bearer "+apiKey)
			Handler(&canned{}, Options{Account: a}).ServeHTTP(httptest.NewRecorder(), req)
		}
	}
	for i, step := range []struct {
		do   func()
		want string
	}{
		{write(`{"account_token":"first"}`), "first"},
		{send("sk-unused"), "first"},
		{send("eyJa.b.c"), "eyJa.b.c"},
		{write(`{"account_to`), "eyJa.b.c"},
		{write(`{"account_token":"second"}`), "second"},
		{send("eyJa.b.c"), "second"},
		{send("eyJa.b.d"), "eyJa.b.d"},
	} {
		step.do()
		if got, err := a.Token(t.Context()); got != step.want || err != nil {
			t.Errorf("step %d: got %q, %v", i, got, err)
		}
	}
}
