package proxy

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"

	"larchmere.example/blindlot/internal/phone/client"
)

// In WebAssembly the proxy listens on nothing. The app that loaded it calls its Handler.

func listenOnFile(context.Context, string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func listenToParent(*os.File) (net.Listener, error) { return nil, errors.ErrUnsupported }

func isReset(error) bool { return false }

func socketError(uintptr) int { return 0 }

func mayBeReadable(uintptr) bool { return true }

// Direct returns the context for one request that the app hands to the Handler itself, which is as private as a socket file.
//
// If the app leaves the response unread, call unread once the Handler has returned, and before serving the app's next request.
// Otherwise a retry would win a new draw. awaitCancel, called after the Handler too, waits for any cancel that the question has left on its way.
func Direct(ctx context.Context) (_ context.Context, unread, awaitCancel func()) {
	c := &caller{last: new(client.Delivery), exchanges: &exchanges{byBody: map[uint64]map[*exchange]bool{}}}
	ctx = context.WithValue(ctx, http.LocalAddrContextKey, new(net.UnixAddr))
	return context.WithValue(ctx, callerKey{}, c), func() { doubt(c.last) }, func() { c.last.Canceling.Wait() }
}
