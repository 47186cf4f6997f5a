package model

import (
	"encoding/json"
	"testing"
)

func TestCheckRequest(t *testing.T) {
	for body, allowed := range map[string]bool{
		``: true,
		`{"messages":[{"content":"see https://a.example"}],"n":1e999}`:          true,
		`{"content":[{"type":"image_url","image_url":{"url":"data:image/x"}}]}`: true,
		`{"properties":{"url":{"type":"string"}},"required":["url","x"]}`:       true,
		`{"content":[{"image_url":{"url":"https://a.example/x.png"}}]}`:         false,
		`{"content":[{"image_url":"file:///weights"}]}`:                         false,
		`{"video_url":{"url":"http://a.example","url":"data:x"}}`:               false,
		`{"a":{},"b":[],"image_url":{"\u0055RL":"http://a.example"}}`:           false,
		`{"image_url":["http://a.example"]}`:                                    false,
		`{"messages":[],"cache_prompt":true}`:                                   false,
		`{"cache_s\u0061lt":"mine"}`:                                            false,
		`{"tools":[{"properties":{"verbose":{}}}]}`:                             true,
		`{"messages":`: false,
	} {
		if err := checkRequest([]byte(body)); (err == nil) != allowed {
			t.Errorf("checkRequest(%s) = %v, want allowed %v", body, err, allowed)
		}
	}
}

func FuzzCheckRequest(f *testing.F) {
	f.Add([]byte(`{"a":[1,{"b":null}],"c":"d"}`))
	f.Fuzz(func(t *testing.T, before []byte) {
		_ = checkRequest(before)
		if body := `{"x":` + string(before) + `,"url":"http://a.example"}`; json.Valid(before) && checkRequest([]byte(body)) == nil {
			t.Fatalf("a remote URL passed in %s", body)
		}
	})
}

func TestNoTwoRequestsShareACache(t *testing.T) {
	salts := map[string]bool{"": true}
	for _, body := range []string{`{"n":1}`, " \n{\t\"n\":1}", `{"n":1}`} {
		got := struct {
			Cache bool   `json:"cache_prompt"`
			Salt  string `json:"cache_salt"`
			N     int
		}{Cache: true}
		if err := json.Unmarshal(uncached([]byte(body)), &got); err != nil || got.Cache || salts[got.Salt] || got.N != 1 {
			t.Errorf("%q became %+v, %v", body, got, err)
		}
		salts[got.Salt] = true
	}
	for _, body := range []string{"", "{ }", "[]"} {
		if got := uncached([]byte(body)); string(got) != body {
			t.Errorf("%q became %q", body, got)
		}
	}
}
