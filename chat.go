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

type chatKey struct{}

// WithChat returns a context whose questions belong to the chat of that name, such as its ID in the app's database.
// They go to one node whatever their words, until the chat has been idle for an hour or is a day old. A new name is a new chat,
// with a draw of its own. So give each chat a name, and keep it for every turn and retry. An empty name is none.
//
// The name stays on the device, which stores only a keyed digest of it. All of a sender's chat requests that have no name
// go to one node for a day, 16 at a time. With "require_chat_names" in the configuration they are [Rejected] instead.
func WithChat(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, chatKey{}, name)
}

func chatName(ctx context.Context) string {
	name, _ := ctx.Value(chatKey{}).(string)
	return name
}

func chatNameOf(req *http.Request) (string, error) {
	name := req.Header.Get(ChatHeader)
	if slices.ContainsFunc(req.Header.Values(ChatHeader), func(other string) bool { return other != name }) {
		return "", errors.New("the request has " + ChatHeader + " headers that differ, and can belong to one chat only")
	}
	return cmp.Or(chatName(req.Context()), name), nil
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

// holderOf returns what lasts of a key. Of a JWT, which apps renew within a chat, that is its subject.
func holderOf(key string) string {
	var claims map[string]jsontext.Value // Some providers write the subject as a number.
	if parts := strings.Split(key, "."); len(parts) == 3 {
		if payload, err := base64.RawURLEncoding.DecodeString(strings.TrimRight(parts[1], "=")); err == nil && chat.Decode(payload, &claims) == nil {
			return string(claims["sub"])
		}
	}
	return key
}
