package front

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/relay/quic"
)

// A failure is why a handshake did not end well. The list is closed, so nothing that a client sends reaches a metric.
type failure int

const (
	clientLeft failure = iota
	timedOut
	certificateRefused
	proxyProtocol
	notTLS
	incompatible
	failureKinds
)

var failureNames = [failureKinds]string{"client_left", "timeout", "certificate_refused", "proxy_protocol", "not_tls", "incompatible"}

// failures counts the failed handshakes of one transport.
type failures [failureKinds]atomic.Int64

var failuresMetric = prometheus.NewDesc("blindlot_relay_handshake_failures_total",
	"Handshakes with phones that failed, by the reason.", []string{"transport", "reason"}, nil)

func (f *failures) collect(transport string, metrics chan<- prometheus.Metric) {
	for kind, name := range failureNames {
		metrics <- prometheus.MustNewConstMetric(failuresMetric, prometheus.CounterValue, float64(f[kind].Load()), transport, name)
	}
}

// certificateAlerts are those of RFC 8446 by which a client refuses a certificate.
var certificateAlerts = []tls.AlertError{42, 43, 44, 45, 46, 48}

// proxyHeaders are the first five bytes of the two versions of HAProxy's PROXY protocol.
var proxyHeaders = []string{"PROXY", "\r\n\r\n\x00"}

// notTLSAlert is a fatal unexpected_message, for a connection that does not begin with TLS. crypto/tls sends none,
// and a phone would take a bare reset for overload.
var notTLSAlert = []byte{21, 3, 3, 0, 2, 2, 10}

func tcpFailure(err error) failure {
	record, isRecord := errors.AsType[tls.RecordHeaderError](err)
	op, isOp := errors.AsType[*net.OpError](err)
	_, isErrno := errors.AsType[syscall.Errno](err)
	switch {
	case isRecord && slices.Contains(proxyHeaders, string(record.RecordHeader[:])):
		return proxyProtocol
	case isRecord:
		return notTLS
	// crypto/tls does not export the type of an alert that it has received, but gives it the words of an AlertError.
	case isOp && slices.ContainsFunc(certificateAlerts, func(a tls.AlertError) bool { return a.Error() == op.Err.Error() }):
		return certificateRefused
	case errors.Is(err, os.ErrDeadlineExceeded):
		return timedOut
	case isErrno, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return clientLeft
	default:
		return incompatible
	}
}

func quicFailure(closed *quic.CloseError) failure {
	const alertCodes = 0x100 // RFC 9001 adds this to an alert
	switch byPeer := closed.Cause == quic.ClosedByPeer; {
	case byPeer && closed.Code&^0xff == alertCodes && slices.Contains(certificateAlerts, tls.AlertError(closed.Code)):
		return certificateRefused
	case closed.Cause == quic.HandshakeTimeout, closed.Cause == quic.IdleTimeout, closed.Cause == quic.PeerSilent:
		return timedOut
	case closed.Cause == quic.HandshakeFailed, closed.Cause == quic.ProtocolError, byPeer && closed.Code >= alertCodes:
		return incompatible
	default:
		return clientLeft
	}
}
