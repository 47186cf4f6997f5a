package blindlot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
)

// ChatHeader names a request's chat, for [Client.RoundTrip] and the proxy, as [WithChat] does. It is never sent on.
// A name in the request's context outranks it. A request that repeats it with different names is [Rejected].
const ChatHeader = "Blindlot-Chat"

type chatKey struct{}

// WithChat returns a context whose questions belong to the chat of that name, such as its ID in the app's database.
// They go to one node whatever their words, until the chat has been idle for an hour or is a day old. A new name is a new chat,
// with a draw of its own. So give each chat a name, and keep it for every turn and retry. An empty name is none.
//
// The name stays on the device, which stores only a keyed digest of it. Without one the client recognises a chat by its
// history, and where it cannot tell a retry from a new chat it pays a redraw, or refuses with [SteeringSuspected].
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

// callerOf returns the headers in which SDKs send a key or an account. A key counts whole, since anyone can write a JWT's claims.
func callerOf(req *http.Request) string {
	h := req.Header
	return fmt.Sprintf("%q", [][]string{h["Authorization"], h["Api-Key"], h["X-Api-Key"], h["Openai-Organization"], h["Openai-Project"]})
}
