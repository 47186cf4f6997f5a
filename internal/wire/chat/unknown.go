package chat

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// dropped fields name a user or a request, ask the server to keep something, only make it faster, or are hints that no model server reads.
var dropped = strings.Fields(`user metadata safety_identifier prompt_cache_key prompt_cache_retention prompt_cache_options
	store service_tier request_id cache_salt prediction modalities verbosity`)

// unmet holds why no node can do what some fields of OpenAI's API ask for.
var unmet = map[string]string{
	"audio":              "a node answers only in text",
	"moderation":         "no node runs a moderation model",
	"web_search_options": "a search would leak the question",
	"conversation":       "no node keeps a conversation: send its earlier items",
	"prompt":             "no node keeps a prompt: send its text",
}

// RefuseUnknown judges the top-level fields that a request's type has no place for.
// Leaving one out in silence might change the answer, so it fails unless each is null or known to be safe to drop.
func RefuseUnknown(fields jsontext.Value, alsoSafe ...string) error {
	if len(fields) == 0 {
		return nil
	}
	in := jsontext.NewDecoder(bytes.NewBuffer(fields), lenient)
	if _, err := in.ReadToken(); err != nil {
		return err
	}
	for in.PeekKind() == '"' {
		token, _ := in.ReadToken() // an error stays for the next read
		name := token.String()
		value, err := in.ReadValue()
		switch {
		case err != nil:
			return err
		case value.Kind() == 'n', slices.Contains(alsoSafe, name):
		case name == "prompt_cache_options" && asksForNoAnswer(value):
			return errors.New(`"prompt_cache_options" with "prewarm" is not supported, since a node answers every request`)
		case unmet[name] != "":
			return fmt.Errorf("the field %q is not supported, since %s", name, unmet[name])
		case !slices.Contains(dropped, name):
			return fmt.Errorf("the field %.64q is not supported, since it might identify the user", name)
		}
	}
	return nil
}

func asksForNoAnswer(cacheOptions jsontext.Value) bool {
	var options struct {
		Prewarm bool `json:"prewarm"`
	}
	return json.Unmarshal(cacheOptions, &options, lenient) == nil && options.Prewarm
}
