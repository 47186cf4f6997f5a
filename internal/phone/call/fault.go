package call

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// This file says what each failure means for a question, and what the app is told of it.
//
// Servers have seen the draw and not the question. So nothing that they say may lead the user to change
// the question, which would be a new draw: neither their words, nor a complaint about its size or form.

func fault(cause question.Cause, code Code, err error) question.Fault {
	return question.Fault{Cause: cause, Err: &Error{code, err}, Lasting: code == Offline || code.Refusal()}
}

// Final is a fault that no other try could mend.
func Final(err error) question.Fault { return question.Fault{Cause: question.Final, Err: err} }

// PathFault is a fault for which the call tries another server.
func PathFault(err error) question.Fault { return fault(question.Path, Unavailable, err) }

// A veiled error has only the client's own words. Its cause may quote a server, and is there for errors.Is and errors.As.
type veiled struct {
	words string
	cause error
}

func (v veiled) Error() string { return v.words }
func (v veiled) Unwrap() error { return v.cause }

// linkFault judges a request that got no reply, or whose reply broke off.
func linkFault(err error, unsent bool, now time.Time) question.Fault {
	words := "the connection failed"
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	_, isUnknownName := errors.AsType[*net.DNSError](err)
	errno, isErrno := errors.AsType[syscall.Errno](err)
	wait, isRefused := errors.AsType[refusal.Handshake](err)
	switch outdated := isInvalid && invalid.Reason == x509.Expired; {
	case outdated && now.Before(invalid.Cert.NotBefore):
		return fault(question.Untrusted, WrongClock, veiled{"by this device's clock, the server's certificate is not yet valid", err})
	case outdated:
		return fault(question.Path, Unavailable, veiled{"by this device's clock, the server's certificate has expired: check the date", err})
	case unsent && errors.Is(err, syscall.ECONNRESET):
		// A relay that has no CPU to spare for handshakes resets them.
		f := fault(question.Overloaded, Busy, veiled{"the server refused the connection", err})
		f.RetryAfter = time.Second
		f.Reset = true
		return f
	case isRefused:
		return overloadFault(time.Duration(wait) * time.Second)
	case isUnverified:
		words = "the server's certificate is not trusted: perhaps a captive portal"
	case isUnknownName:
		words = "the server's name could not be looked up"
	case isErrno:
		words += ": " + errno.Error()
	}
	f := fault(question.Offline, Offline, veiled{words, err})
	f.NoRoute = noRoute(err)
	return f
}

// noRoute reports whether the phone's own system says that it cannot reach a server. A refusal or a reset shows that it can.
func noRoute(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	_, isUnknownName := errors.AsType[*net.DNSError](err)
	return isUnknownName || slices.Contains([]syscall.Errno{syscall.ENETUNREACH, syscall.EHOSTUNREACH, syscall.ENETDOWN, syscall.EADDRNOTAVAIL, syscall.EPERM, syscall.EACCES}, errno)
}

// unexplained reports whether a request met only silence, or a connection that broke or was refused. Servers that are
// full or dead do the same, so that does not show the phone to be offline.
func unexplained(err error) bool {
	failure, isNet := errors.AsType[net.Error](err)
	signs := []error{question.ErrNoReply, io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.ECONNREFUSED, syscall.EPIPE}
	return !noRoute(err) && (isNet && failure.Timeout() || slices.ContainsFunc(signs, func(sign error) bool { return errors.Is(err, sign) }))
}

// overloadFault is a server's word that it has no room, and that the device should stay away for so long.
func overloadFault(wait time.Duration) question.Fault {
	f := fault(question.Overloaded, Busy, &problem.Error{Code: problem.Overloaded})
	f.RetryAfter = wait
	return f
}

// relayFault judges a reply from outside the encapsulation, where nobody knows the seat or the token.
func relayFault(resp *http.Response) question.Fault {
	status := resp.StatusCode
	if status < http.StatusBadRequest || status == http.StatusNetworkAuthenticationRequired {
		return fault(question.Offline, Offline, fmt.Errorf("something other than the service answered, with status %d: perhaps a captive portal", status))
	}
	return outerFault(resp, problem.Read(resp).Bare())
}

func outerFault(resp *http.Response, p *problem.Error) question.Fault {
	wait, asked := refusal.Wait(resp)
	switch {
	case asked || p.Code == problem.Overloaded || resp.StatusCode == http.StatusTooManyRequests:
		return overloadFault(wait)
	case p.Code == problem.UnknownGatewayKey:
		return fault(question.OldView, Unavailable, p)
	default:
		f := PathFault(veiled{fmt.Sprintf("a server answered with status %d", resp.StatusCode), p})
		f.Outage, f.Expired = p.Code == problem.Unavailable, p.Code == problem.StaleKey
		return f
	}
}

// issuerFault judges an issuer's refusal. Only its own word for it makes an outage a fault of the account.
func issuerFault(resp *http.Response) question.Fault {
	if resp.StatusCode < http.StatusBadRequest || resp.StatusCode == http.StatusNetworkAuthenticationRequired {
		return relayFault(resp)
	}
	switch p := problem.Read(resp).Bare(); p.Code {
	case problem.Forbidden:
		return fault(question.Final, Barred, veiled{"the issuer gives this account no tokens", p})
	case problem.Unauthorized:
		return fault(question.Final, Unauthorized, veiled{"the issuer refused the account token", p})
	case problem.QuotaExceeded:
		return fault(question.Final, QuotaExceeded, veiled{"the account has used today's tokens", wallet.QuotaError{Err: p, RetryAfter: resp.Header.Get("Retry-After")}})
	default:
		return outerFault(resp, p)
	}
}

// An overloadError carries an issuer's Retry-After through the refiller.
type overloadError struct {
	error
	retryAfter time.Duration
}

func (e overloadError) Unwrap() error { return e.error }

// VisitError returns what the refiller is told of a visit to the issuers that has ended with err.
func (c *Call) VisitError(err error) error {
	if errors.Is(err, Busy) {
		return overloadError{err, c.machine.RetryAfter()}
	}
	return err
}

// TokenFault judges an error of the refiller's.
func TokenFault(err error) question.Fault {
	ofAccountToken := errors.Is(err, wallet.ErrAccountToken)
	_, ofStorage := errors.AsType[*device.StorageError](err)
	overload, overloaded := errors.AsType[overloadError](err)
	public, isPublic := errors.AsType[*Error](err)
	switch {
	case errors.Is(err, wallet.ErrNoAccount), ofAccountToken && errors.Is(err, Unauthorized):
		return fault(question.Final, Unauthorized, err)
	case ofAccountToken:
		// The app's own way to its sign-in service may be down, which says nothing of the account.
		f := PathFault(err)
		f.Lasting = true
		return f
	case errors.Is(err, wallet.ErrUnknownKey):
		return fault(question.Final, UpdateApp, err)
	case ofStorage && !errors.Is(err, context.DeadlineExceeded):
		return Final(StorageError(err))
	case overloaded:
		return question.Fault{Cause: question.Overloaded, Err: public, RetryAfter: overload.retryAfter}
	case isPublic && (public.Code == Unauthorized || public.Code == Barred || public.Code == QuotaExceeded):
		return Final(public)
	case isPublic && public.Code != Offline:
		return question.Fault{Cause: question.Path, Err: public, Lasting: public.Code.Refusal(), Expired: errors.Is(err, problem.StaleKey)}
	default:
		// A relay has answered, so the phone is not known to be offline.
		f := PathFault(veiled{"no issuer gave tokens", causeOf(err)})
		f.Unreached, f.Expired = isPublic, errors.Is(err, problem.StaleKey)
		return f
	}
}

func causeOf(err error) error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Err
	}
	return err
}

var gatewayCauses = map[problem.Code]question.Cause{
	problem.SeatUnavailable:   question.Seat,
	problem.StaleKey:          question.Seat,
	problem.NotFound:          question.Seat,
	problem.Busy:              question.Busy,
	problem.Overloaded:        question.Overloaded,
	problem.TooLarge:          question.Final,
	problem.UnknownGatewayKey: question.OldView,
}

// messageCauses are those that only the refusal of a message can have.
var messageCauses = map[problem.Code]question.Cause{
	problem.TokenSpent:        question.Token,
	problem.TokenInvalid:      question.Token,
	problem.TokenExpired:      question.Token,
	problem.LedgerUnavailable: question.Shard,
	problem.NotHeld:           question.NotHeld,
	problem.PartMissing:       question.PartMissing,
}

// gatewayFault judges a refusal inside Oblivious HTTP. A gateway that lies here can waste a question or the budget,
// as it could by failing outright.
func gatewayFault(need question.Need, head *framed.Response, content []byte) question.Fault {
	if need == question.Message && asks.IsBundle(head) && len(content) > 0 {
		f := fault(question.StaleKey, Unavailable, &problem.Error{Code: problem.StaleKey})
		f.Bundle = content
		return f
	}
	p := problem.Parse(head.Status, content).Bare()
	cause, known := messageCauses[p.Code]
	if !known || need != question.Message {
		cause, known = gatewayCauses[p.Code]
	}
	switch {
	case !known, cause == question.Final && need == question.Part:
		f := PathFault(veiled{"the gateway could not pass the question on", p})
		f.Starting = need == question.Bundle && p.Code == problem.Unavailable
		f.Outage = need == question.Room && p.Code == problem.LedgerUnavailable
		return f
	case cause == question.Final:
		return fault(cause, Unavailable, veiled{"the gateway would not pass the question on", p})
	case p.Code == problem.TokenSpent:
		return fault(cause, Unavailable, veiled{"the token is spent, and the node has no answer for it", p})
	case cause == question.Busy || cause == question.Overloaded:
		return fault(cause, Busy, p)
	default:
		f := fault(cause, Unavailable, p)
		f.Expired, f.Outage = p.Code == problem.TokenExpired, p.Code == problem.LedgerUnavailable
		return f
	}
}

// nodeFault judges a problem that the node sealed, having opened the question.
func nodeFault(p *problem.Error) question.Fault {
	verdict := func(code Code, words string) question.Fault {
		return fault(question.Final, code, veiled{cmp.Or(p.Detail, words), p})
	}
	switch p.Code {
	case problem.Rejected, problem.Malformed, problem.NotFound:
		return verdict(Rejected, "the node could not use the question")
	case problem.TooLarge:
		return verdict(TooLarge, "the question is over the node's limit")
	case problem.Truncated:
		return verdict(Truncated, "the model reached its limit before the answer's end")
	case problem.EmptyAnswer:
		return verdict(EmptyAnswer, "the model finished without a word")
	case problem.ModelFailed:
		return verdict(ModelFailed, "the model failed on the question")
	case problem.Busy, problem.Overloaded:
		return fault(question.Busy, Busy, p)
	default:
		return fault(question.Engine, Unavailable, p)
	}
}

// viewFault judges the refusal of a view, and keeps any evidence.
func (c *Call) viewFault(err error) question.Fault {
	if public, ok := errors.AsType[*Error](err); ok {
		return Final(public)
	}
	if refusal, ok := errors.AsType[*view.Refusal](err); ok && refusal.Conflict != nil {
		c.enqueue(KeepEvidence{refusal.Conflict})
	}
	if errors.Is(err, view.Behind) || errors.Is(err, view.BelowFloor) {
		// A relay that is late will catch up, and a fleet that is restarting will come back.
		f := fault(question.Path, RefusalCode(err), err)
		f.Behind = errors.Is(err, view.Behind)
		return f
	}
	return fault(question.Untrusted, RefusalCode(err), err)
}

// seatFault judges a seat that cannot be sealed to.
func (c *Call) seatFault(err error) question.Fault {
	switch {
	case errors.Is(err, errOvertaken):
		return question.Fault{Cause: question.Outdated}
	case errors.Is(err, view.Behind):
		return fault(question.OldView, StaleLog, err)
	case errors.Is(err, problem.UpdateApp), errors.Is(err, problem.Malformed), errors.Is(err, view.Malformed):
		// Nothing vouches for a bundle that cannot be read, so it is no ground for "update the app".
		return fault(question.Seat, UntrustedNode, errors.New("the seat's bundle cannot be used"))
	case RefusalCode(err) == UntrustedNode:
		return fault(question.Seat, UntrustedNode, err)
	}
	f := c.viewFault(err)
	if f.Cause == question.Untrusted && !errors.Is(err, view.Fork) {
		f.Cause = question.OldView
	}
	return f
}

// RefusalCode returns the code for a refusal of package view's.
func RefusalCode(err error) Code {
	if errors.Is(err, problem.UpdateApp) {
		return UpdateApp
	}
	switch reason, _ := errors.AsType[view.Reason](err); reason {
	case view.Stale, view.Behind:
		return StaleLog
	case view.WrongClock:
		return WrongClock
	case view.Fork:
		return SplitView
	case view.BelowFloor:
		return FleetTooSmall
	case view.Uncertified, view.WrongSeat, view.BadQuote, view.QuoteExpired, view.WrongRelease, view.SeatOut,
		view.NoReport, view.NotGenuine, view.NoChip, view.Debuggable, view.WrongChip, view.UnloggedChip, view.WrongImage, view.OldPatch, view.OldReport:
		return UntrustedNode
	default:
		return UntrustedLog
	}
}

// StorageError is the error for a failed update of the device's state. The change's own error passes through.
func StorageError(err error) error {
	if _, ok := errors.AsType[*Error](err); ok {
		return err
	}
	if errors.Is(err, problem.UpdateApp) {
		return &Error{UpdateApp, err}
	}
	return &Error{StorageFailed, err}
}

// publicError gives the Machine's own reasons their codes.
func publicError(err error) error {
	switch {
	case err == nil || CodeOf(err) != "":
		return err
	case errors.Is(err, question.ErrNoReply):
		return &Error{Offline, err}
	case errors.Is(err, question.ErrUnconfirmed):
		return &Error{StaleLog, err}
	default:
		return &Error{Unavailable, err}
	}
}

// Explain adds the caller's own part to the error of a call. ended is the error of the caller's context, or nil.
func Explain(err, ended error) *Error {
	e, _ := errors.AsType[*Error](publicError(err))
	switch {
	case errors.Is(ended, context.Canceled):
		return &Error{Canceled, ended}
	case ended == nil || errors.Is(e, ended):
		return e
	default:
		return &Error{e.Code, fmt.Errorf("%w (%w)", e.Err, ended)}
	}
}
