package strict

import (
	"strings"
	"testing"
)

func TestDecodeNamesTheKeyThatItRefuses(t *testing.T) {
	for text, want := range map[string]string{
		`{"nam": "a"}`:                `unknown key "nam"`,
		`{"Name": "a"}`:               `unknown key "Name"`,
		`{"name": "a", "name": "b"}`:  `duplicate object member name "name"`,
		`{"peers": [{"port": "80"}]}`: `key "peers.0.port": want the type int`,
		`{"wait": "soon"}`:            `key "wait": "soon" is not a duration`,
		`{"name": "a"} {}`:            `after top-level value`,
	} {
		var file struct {
			Name  string   `json:"name"`
			Wait  Duration `json:"wait"`
			Peers []struct {
				Port int `json:"port"`
			} `json:"peers"`
		}
		if err := Decode("f.json", []byte(text), &file); err == nil || !strings.HasPrefix(err.Error(), "f.json: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}
