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

func TestOnlyAKeyForTheDevicesAccountBecomesItsJWT(t *testing.T) {
	jwt := func(claims string) string {
		return base64.RawURLEncoding.EncodeToString([]byte(`{ "typ": "JWT" }`)) + "." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".c"
	}
	own, renewed := jwt(`{"iss":"a","sub":"ann","iat":1}`), jwt(`{"iss":"a","sub":"ann","iat":2}`)
	persons := []string{jwt(`{"iss":"a","sub":"bob","iat":3}`), jwt(`{"iss":"b","sub":"ann","iat":3}`), jwt(`{"iat":3}`)}
	a := &Account{File: filepath.Join(t.TempDir(), "device.json")}
	want := func(jwt string, after ...string) {
		t.Helper()
		for _, key := range after {
			a.offer(key)
		}
		if got, _ := a.Token(t.Context()); got != jwt {
			t.Errorf("it uses the JWT with %+v", claimsOf(got))
		}
	}
	want(persons[0], persons[0])
	os.WriteFile(a.File, []byte(`{"account_token":"`+own+`"}`), 0o600)
	want(own, persons...)
	want(renewed, append([]string{renewed}, persons...)...)
}
