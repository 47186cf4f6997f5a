package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

type common struct {
	Name string `json:"name"`
}

type sample struct {
	common
	Wait  Duration `json:"wait"`
	Peers []struct {
		Key  Path `json:"key"`
		Port int  `json:"port"`
	} `json:"peers"`
	Pair [2]int          `json:"pair"`
	Keys map[string]Path `json:"keys"`
}

func (s sample) Validate() error {
	if s.Name == "" {
		return errors.New(`key "name" is missing`)
	}
	return nil
}

func TestErrorsNameFileAndKey(t *testing.T) {
	for text, want := range map[string]string{
		`{"nam": "a"}`:                          `unknown key "nam" (known here: keys, name,`,
		`{"Name": "a"}`:                         `unknown key "Name"`,
		`{"name": "a", "name": "b"}`:            `key "name" stands twice`,
		`{"peers": [{}, {"prot": 1}]}`:          `unknown key "peers[1].prot"`,
		`{"peers": [{"port": "80"}]}`:           `key "peers[0].port": found a JSON string, want a number`,
		`{"wait": "10 minutes"}`:                `key "wait": "10 minutes" is not a duration`,
		`{"wait": 10}`:                          `key "wait": found a JSON number, want a string`,
		`{"pair": [1, 2, 3]}`:                   `key "pair": found 3 items, want 2`,
		"{\n  \"name\": \"a\",\n}":              `line 3: not JSON`,
		"{\n\"name\": \"G\xe4ste\"}":            `line 2 is not UTF-8`,
		"\xff\xfe\"\x00\x3d\xd8\"\x00":          `the UTF-16 text holds half a character`,
		`{"name": "a"} {}`:                      `line 1: not JSON`,
		``:                                      `line 1: not JSON`,
		`{}`:                                    `key "name" is missing`,
		`{"name": "a", "keys": {"x": ["no!"]}}`: `key "keys.x"`,
	} {
		err := Decode("f.json", []byte(text), new(sample))
		if err == nil || !strings.HasPrefix(err.Error(), "f.json: "+want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}

func TestLoadTakesWindowsFilesAndResolvesPaths(t *testing.T) {
	const text = "{\r\n\"name\": \"a\", \"wait\": \"2m\", \"peers\": [{\"key\": \"k\"}, {\"key\": \"/k\"}], \"keys\": {\"x\": \"y\"}}\r\n"
	utf16 := []byte{0xff, 0xfe}
	for _, c := range []byte(text) {
		utf16 = append(utf16, c, 0)
	}
	for _, data := range [][]byte{[]byte(text), []byte("\ufeff" + text), utf16} {
		dir := t.TempDir()
		var s sample
		if err := errors.Join(os.WriteFile(filepath.Join(dir, "f"), data, 0o600), Load(filepath.Join(dir, "f"), &s)); err != nil {
			t.Fatal(err)
		}
		if s.Wait.Or(0) != 2*time.Minute || s.Peers[0].Key != Path(dir+"/k") || s.Peers[1].Key != "/k" || s.Keys["x"] != Path(dir+"/y") {
			t.Errorf("got %+v", s)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"name": "a", "wait": "1s", "peers": [{"port": 1}], "pair": [1, 2], "keys": {"a": "b"}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s sample
		if err := Decode("f", data, &s); err == nil && s.Name == "" || err != nil && !strings.HasPrefix(err.Error(), "f: ") {
			t.Fatalf("got %+v, %v", s, err)
		}
	})
}
