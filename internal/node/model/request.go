package model

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/wire/problem"
)

// probing fields would let a phone learn what the server has kept of other phones' questions.
var probing = []string{"cache_prompt", "cache_salt", "id_slot", "verbose"}

// checkRequest refuses a request with a probing field.
//
// It also refuses one that names media by any URL but a data URL. The
// model server would fetch it, which shows part of a question to the network and
// lets a phone reach the node's neighbours and files. It reads the document token
// by token, so that a repeated key hides nothing.
func checkRequest(body []byte) error {
	type level struct {
		object, wantKey bool
		key             string
	}
	levels := []level{{}}
	dec := json.NewDecoder(bytes.NewReader(body))
	dec.UseNumber()
	for {
		token, err := dec.Token()
		if errors.Is(err, io.EOF) && len(levels) == 1 {
			return nil
		} else if err != nil || len(levels) > 200 {
			return problem.New(problem.Malformed, "the request is not JSON")
		}
		at := &levels[len(levels)-1]
		text, isText := token.(string)
		switch {
		case token == json.Delim('}') || token == json.Delim(']'):
			levels = levels[:len(levels)-1]
			continue
		case at.wantKey:
			at.key, at.wantKey = strings.ToLower(text), false
			if len(levels) == 2 && slices.Contains(probing, at.key) {
				return problem.New(problem.Malformed, "the field %q is not allowed", at.key)
			}
			continue
		case isText && (at.key == "url" || strings.HasSuffix(at.key, "_url")) && !strings.HasPrefix(text, "data:"):
			return problem.New(problem.Malformed, "media must be inline, as a data: URL")
		}
		at.wantKey = at.object
		if open, ok := token.(json.Delim); ok {
			levels = append(levels, level{object: open == '{', wantKey: open == '{', key: at.key})
		}
	}
}
