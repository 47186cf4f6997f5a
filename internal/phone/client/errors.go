package client

import (
	"errors"
	"fmt"
)

// A Code names why a call failed. Codes never change meaning, so an app may store and translate them.
// Test for one with errors.Is(err, blindlot.Offline).
type Code string

// Refusals: the client could not trust what it was shown, and sealed nothing to it.
const (
	UntrustedLog  Code = "untrusted-log"
	SplitView     Code = "split-view"
	StaleLog      Code = "stale-log"
	WrongClock    Code = "wrong-clock"
	FleetTooSmall Code = "fleet-too-small"
	UntrustedNode Code = "untrusted-node"
	UpdateApp     Code = "update-app"
)

// Other failures. The root package describes each code.
const (
	Offline           Code = "offline"
	Unavailable       Code = "unavailable"
	Busy              Code = "busy"
	SteeringSuspected Code = "steering-suspected"
	Interrupted       Code = "interrupted"
	Unauthorized      Code = "unauthorized"
	QuotaExceeded     Code = "quota-exceeded"
	TooLarge          Code = "too-large"
	Rejected          Code = "rejected"
	Truncated         Code = "truncated"
	EmptyAnswer       Code = "empty-answer"
	StorageFailed     Code = "storage-failed"
	InvalidConfig     Code = "invalid-config"
	Canceled          Code = "canceled"
)

func (c Code) Error() string { return string(c) }

// Refusal reports whether c is a refusal on grounds of trust.
func (c Code) Refusal() bool {
	switch c {
	case UntrustedLog, SplitView, StaleLog, WrongClock, FleetTooSmall, UntrustedNode, UpdateApp:
		return true
	default:
		return false
	}
}

var advice = map[Code]string{
	UntrustedLog:      "Try again later. If this lasts, tell the app's makers.",
	SplitView:         "Do not trust this service for now. Send the evidence that this device kept to the app's makers or to a monitor.",
	StaleLog:          "Check this device's date and time. If they are right, try again later.",
	WrongClock:        "Set this device's date and time, then try again.",
	FleetTooSmall:     "Try again later, when more of the service is running.",
	UntrustedNode:     "Try again later. If this lasts, tell the app's makers.",
	UpdateApp:         "Update the app.",
	Offline:           "Check the connection, and sign in to the network if it asks.",
	Unavailable:       "Ask again in a moment, in the same words.",
	Busy:              "Ask again in a moment, in the same words.",
	SteeringSuspected: "Wait, then ask again in the same words: rewording a blocked question shows it to another node.",
	Interrupted:       "Discard the partial answer and ask again, in the same words.",
	Unauthorized:      "Sign in again.",
	QuotaExceeded:     "Try again tomorrow.",
	TooLarge:          "Send less: a question may hold 32 MiB.",
	Rejected:          "Correct the question.",
	Truncated:         "Discard the partial answer, and ask for a shorter one.",
	EmptyAnswer:       "Ask in other words.",
	StorageFailed:     "Free some storage on this device, and check that the app may write to it.",
	InvalidConfig:     "Correct the configuration.",
}

// Advice returns, in English, what a user can do about c.
func (c Code) Advice() string { return advice[c] }

// An Error is what every failed call returns. Its text holds no part of a question,
// and no words of any server but a node that sealed them.
type Error struct {
	Code Code
	Err  error // the cause
}

func (e *Error) Error() string {
	text := fmt.Sprintf("%s: %v", e.Code, e.Err)
	if a := e.Code.Advice(); a != "" {
		text += ". " + a
	}
	return text
}

// Unwrap returns the code and the cause.
func (e *Error) Unwrap() []error { return []error{e.Code, e.Err} }

// CodeOf returns the code of an error from this package, or "" for any other.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

func errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Err: fmt.Errorf(format, args...)}
}
