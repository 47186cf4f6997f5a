package quic

import "fmt"

// A Cause is why a connection ended.
type Cause int

// Every connection ends with one of these.
const (
	ClosedHere Cause = iota
	ClosedByPeer
	IdleTimeout
	HandshakeTimeout
	PeerSilent
	HandshakeFailed
	ProtocolError
	OverBudget
	StatelessReset
	NoCommonVersion
	Displaced
)

// String returns a name that suits a metric's label.
func (c Cause) String() string {
	return [...]string{
		"closed_here", "closed_by_peer", "idle_timeout", "handshake_timeout", "peer_silent",
		"handshake_failed", "protocol_error", "over_budget", "stateless_reset", "no_common_version", "displaced",
	}[c]
}

// A CloseError says how a connection ended.
type CloseError struct {
	Cause Cause
	// Code is the application's if Application is set, and otherwise one of RFC 9000, section 20.1.
	Code        uint64
	Application bool
	// Reason may be the peer's text.
	Reason string
}

func (e *CloseError) Error() string {
	return fmt.Sprintf("the QUIC connection ended: %s, code %#x, %q", e.Cause, e.Code, e.Reason)
}

// CodeRefused is CONNECTION_REFUSED.
const CodeRefused = 0x02

// The other transport error codes.
const (
	codeInternal          = 0x01
	codeFlowControl       = 0x03
	codeStreamLimit       = 0x04
	codeStreamState       = 0x05
	codeFinalSize         = 0x06
	codeFrameEncoding     = 0x07
	codeParameter         = 0x08
	codeIDLimit           = 0x09
	codeViolation         = 0x0a
	codeApplication       = 0x0c
	codeCryptoBuffer      = 0x0d
	codeKeyUpdate         = 0x0e
	codeAEADLimit         = 0x0f
	codeNoViablePath      = 0x10
	codeAlert             = 0x100 // plus the TLS alert
	codeUnexpectedMessage = codeAlert + 10
)

// maxReason bounds the reasons that are sent and kept.
const maxReason = 200
