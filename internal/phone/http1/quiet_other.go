//go:build !unix

package http1

import "net"

// quiet cannot look at a socket here, so only a request finds out that the server has closed it.
func quiet(net.Conn) bool { return true }
