package mtls

import (
	"net/http"
	"time"
)

// Patient is a protocol name that a client offers, beside HTTP/2, to say that its handshake can wait.
const Patient = "blindlot-patient"

// PatientWait is how long a server may put off such a handshake. Refusing it costs a server about as much as a third of a
// handshake, so a fleet that is told to call again soon keeps the server too busy to take it.
const PatientWait = 30 * time.Second

// PatientTransport is Transport for one of thousands of like clients. It makes one connection to a
// server, lets the server put off the handshake, and seldom pings, since that alone would keep the server busy.
func (id *Identity) PatientTransport(want Peer) *http.Transport {
	t := id.Transport(want)
	t.TLSClientConfig.NextProtos = []string{"h2", Patient}
	t.MaxConnsPerHost, t.TLSHandshakeTimeout, t.IdleConnTimeout = 1, PatientWait+5*time.Second, 10*time.Minute
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: 25 * time.Second, PingTimeout: 5 * time.Second}
	return t
}
