package blindlot

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

// ChatHeader names a request's chat, for [Client.RoundTrip] and the proxy, as [WithChat] does. It is never sent on.
// A name in the request's context outranks it. A request that repeats it with different names is [Rejected].
const ChatHeader = "Blindlot-Chat"

// WithChat returns a context whose questions belong to the chat of that name, such as its ID in the app's database.
// They go to one node whatever their words, until the chat has been idle for an hour or is a day old. A new name is a new chat,
// with a draw of its own. So give each chat a name, and keep it for every turn and retry. An empty name is none.
//
// The name stays on the device, which stores only a keyed digest of it. All of a sender's chat requests that have no name
// go to one node for a day, 16 at a time. With "require_chat_names" in the configuration they are [Rejected] instead.
func WithChat(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, chatKey{}, name)
}

func nameIn(ctx context.Context, key any) string {
	name, _ := ctx.Value(key).(string)
	return name
}

// AnswerHeader names a request's answer as [WithAnswer] does, by the rules of [ChatHeader].
const AnswerHeader = "Blindlot-Answer"

// WithAnswer returns a context whose question's answer outlives the call and the app. The same request under the same name,
// chat name, API key and cache key, from any process with this Storage, reads the same answer from its start, with no token,
// until ten minutes after its end. If the node no longer has it, the question is asked again, so always replace the text that came before.
//
// Nothing stops a named answer, not even Close. The name stays on the device, and a thief of the Storage can read the answer.
func WithAnswer(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, answerKey{}, name)
}

// nameOf returns the name that a request's context gives under a key, or else a header.
func nameOf(req *http.Request, key any, header string) (string, error) {
	name := req.Header.Get(header)
	if slices.ContainsFunc(req.Header.Values(header), func(other string) bool { return other != name }) {
		return "", errors.New("the request has " + header + " headers that differ, and can have one such name only")
	}
	return cmp.Or(nameIn(req.Context(), key), name), nil
}

// callerOf reads the headers in which SDKs send a key or an account.
func callerOf(req *http.Request) (c chat.Caller) {
	for _, name := range []string{"Authorization", "Api-Key", "X-Api-Key", "Openai-Organization", "Openai-Project"} {
		for _, value := range req.Header[name] {
			c.Lasting += fmt.Sprintf("%s %q", name, holderOf(value))
			c.Passing += fmt.Sprintf("%q", value) // Anyone can write a JWT's claims, so the cache goes by all of it.
		}
	}
	return c
}

// holderOf returns what lasts of a key. Of a JWT, which apps renew within a chat, that is its subject, if it has one.
func holderOf(key string) string {
	var claims map[string]jsontext.Value // Some providers write the subject as a number.
	if parts := strings.Split(key, "."); len(parts) == 3 {
		if payload, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(parts[1], "=")); err == nil && chat.Decode(payload, &claims) == nil {
			if sub := string(claims["sub"]); sub != "" && sub != "null" && sub != `""` {
				return sub
			}
		}
	}
	return key
}
