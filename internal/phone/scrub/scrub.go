// Package scrub removes from a chat request what would tell a node who is asking.
//
// It keeps only fields that it knows to shape the answer, and writes them in one canonical form,
// so that the order and spacing of the JSON do not give away the SDK that wrote it.
package scrub

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// identifying fields name a user or a request, or ask the server to keep something. They are dropped.
var identifying = strings.Fields(`user metadata safety_identifier prompt_cache_key prompt_cache_retention
	store service_tier request_id cache_salt`)

// shaping fields are those of the OpenAI chat API, and the sampling options of vLLM and llama.cpp.
var shaping = strings.Fields(`messages model stream stream_options audio frequency_penalty function_call functions
	logit_bias logprobs max_completion_tokens max_tokens modalities n parallel_tool_calls prediction presence_penalty
	reasoning_effort response_format seed stop temperature tool_choice tools top_logprobs top_p verbosity
	top_k min_p typical_p repetition_penalty repeat_penalty min_tokens ignore_eos stop_token_ids
	chat_template_kwargs structured_outputs grammar json_schema`)

// Chat returns the scrubbed body of a chat completion request. It may overwrite body, up to its capacity, and return
// a part of it. Its errors name a field, and never quote a value.
func Chat(body []byte) ([]byte, error) { return chat(body, minMedia) }

func chat(body []byte, leastMedia int) ([]byte, error) {
	rest, aside := setAside(body, leastMedia)
	rest, err := canonical(rest)
	if err != nil {
		return nil, err
	}
	return aside.putBack(rest), nil
}

func canonical(body []byte) ([]byte, error) {
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	if !utf8.Valid(body) {
		return nil, errors.New("the request is not UTF-8")
	}
	var request map[string]any
	in := json.NewDecoder(bytes.NewReader(body))
	in.UseNumber()
	if err := in.Decode(&request); err != nil {
		return nil, errors.New("the request is not a JSON object")
	}
	if _, err := in.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("the request has more after its JSON object")
	}
	for _, name := range slices.Sorted(maps.Keys(request)) {
		switch {
		case request[name] == nil || slices.Contains(identifying, name):
			delete(request, name)
		case !slices.Contains(shaping, name):
			return nil, fmt.Errorf("the field %.64q is not supported, since it might identify the user", name)
		}
	}
	if err := checkMessages(request["messages"]); err != nil {
		return nil, err
	}
	out := bytes.NewBuffer(make([]byte, 0, len(body)+1))
	enc := json.NewEncoder(out)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(request); err != nil {
		return nil, err
	}
	return bytes.TrimSuffix(out.Bytes(), []byte("\n")), nil
}

func checkMessages(v any) error {
	messages, _ := v.([]any)
	if len(messages) == 0 {
		return errors.New(`"messages" must be a list of at least one message`)
	}
	for i, m := range messages {
		message, ok := m.(map[string]any)
		if !ok {
			return fmt.Errorf("messages[%d] is not an object", i)
		}
		if remote(message["content"], false) {
			return fmt.Errorf("messages[%d] links to a remote image or file, and fetching it would leak the question: send it as a data: URL", i)
		}
	}
	return nil
}

// remote reports whether content holds a URL for the model server to fetch: image_url, video_url and
// the like, as a string or as an object. A URL in the user's text is only text.
func remote(v any, isURL bool) bool {
	switch v := v.(type) {
	case string:
		return isURL && !strings.HasPrefix(v, "data:")
	case []any:
		return slices.ContainsFunc(v, func(item any) bool { return remote(item, isURL) })
	case map[string]any:
		for name, field := range v {
			if remote(field, strings.HasSuffix(strings.ToLower(name), "url")) {
				return true
			}
		}
	}
	return false
}
