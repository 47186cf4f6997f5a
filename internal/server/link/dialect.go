package link

import (
	"crypto/tls"
	"slices"
	"strings"
)

// Dialect begins the ALPN name of a link whose users have a newer form of their own messages.
// Put that name in NextProtos at both ends. With a peer that lacks it, the link speaks Protocol.
const Dialect = Protocol + "+"

// Is reports whether an ALPN name is that of a link.
func Is(name string) bool { return name == Protocol || strings.HasPrefix(name, Dialect) }

func offered(config *tls.Config) []string {
	dialects := slices.DeleteFunc(slices.Clone(config.NextProtos), func(name string) bool { return !strings.HasPrefix(name, Dialect) })
	return append(dialects, Protocol)
}

// Speaks reports whether the two ends agreed on that ALPN name.
func (l *Link) Speaks(name string) bool { return l.conn.ConnectionState().NegotiatedProtocol == name }
