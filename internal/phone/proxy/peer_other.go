//go:build !linux

package proxy

import "net/netip"

// NeedsKey says whether the owner's programs must send the key over TCP. Only Linux can tell whose a connection is.
const NeedsKey = true

func userOf(_, _ netip.AddrPort) (user int, ok bool) { return 0, false }
