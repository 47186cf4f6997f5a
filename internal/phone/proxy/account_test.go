package proxy

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"
)

func TestAProxyThatHasJustStartedUsesTheLaterJWT(t *testing.T) {
	jwt := func(claims string) string {
		return "eyJa." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".c"
	}
	for _, c := range []struct{ older, newer string }{
		{jwt(`{"iat":1,"exp":9}`), jwt(`{"iat":2,"exp":3}`)},
		{jwt(`{"exp":3}`), jwt(`{"exp":9}`)},
	} {
		for inFile, key := range map[string]string{c.older: c.newer, c.newer: c.older} {
			a := &Account{File: filepath.Join(t.TempDir(), "device.json")}
			os.WriteFile(a.File, []byte(`{"account_token":"`+inFile+`"}`), 0o600)
			for range 2 {
				a.offer(key)
				if got, _ := a.Token(t.Context()); got != c.newer {
					t.Errorf("with %s in the file and %s as the key, it uses the older", inFile, key)
				}
			}
		}
	}
}
