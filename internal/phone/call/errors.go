package call

import (
	"errors"
	"fmt"
	"io"
	"slices"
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
	SameWords         Code = "same-words"
	Interrupted       Code = "interrupted"
	Unauthorized      Code = "unauthorized"
	Barred            Code = "barred"
	QuotaExceeded     Code = "quota-exceeded"
	TooLarge          Code = "too-large"
	Rejected          Code = "rejected"
	UnknownModel      Code = "unknown-model"
	Truncated         Code = "truncated"
	EmptyAnswer       Code = "empty-answer"
	ModelFailed       Code = "model-failed"
	StorageFailed     Code = "storage-failed"
	InvalidConfig     Code = "invalid-config"
	Canceled          Code = "canceled"
)

func (c Code) Error() string { return string(c) }

// Refusal reports whether c is a refusal on grounds of trust.
func (c Code) Refusal() bool {
	return slices.Contains([]Code{UntrustedLog, SplitView, StaleLog, WrongClock, FleetTooSmall, UntrustedNode, UpdateApp}, c)
}

// advice is in words for a patient, who knows nothing of logs or nodes. The Kotlin library's blindlot.xml repeats it, for translators.
var advice = map[Code]string{
	UntrustedLog:      "The app could not confirm that the service is private. Try again later, and tell the app's makers if this lasts.",
	SplitView:         "The service failed a privacy check. Do not use it for now, and tell the app's makers.",
	StaleLog:          "The app could not confirm that the service is up to date. Check this device's date and time, or try again later.",
	WrongClock:        "This device's date or time looks wrong. Correct it, then try again.",
	FleetTooSmall:     "Too little of the service is running to keep your question private. Try again later.",
	UntrustedNode:     "The computer that would answer failed a privacy check. Try again later, and tell the app's makers if this lasts.",
	UpdateApp:         "Update the app to keep asking questions.",
	Offline:           "Check your internet connection, and sign in to the network if it asks.",
	Unavailable:       "The service did not answer. Ask again in a moment, in the same words.",
	Busy:              "The service is busy. Ask again in a moment, in the same words.",
	SteeringSuspected: "Several questions have not got through. Wait a little, then ask again in the same words, which keeps your question most private.",
	SameWords:         "An earlier question in these words was stopped or did not finish. To keep it private, the app must wait before it asks it again.",
	Interrupted:       "The answer broke off, so do not rely on it. Ask again, in the same words.",
	Unauthorized:      "Sign in again.",
	Barred:            "This account is not allowed to ask questions. Contact support if you think that is a mistake.",
	QuotaExceeded:     "You have used today's questions. Try again tomorrow.",
	TooLarge:          "That is too much to send at once. A question and its photos may hold 32 MB.",
	Rejected:          "The service could not read that question. Try other words, or another photo.",
	UnknownModel:      "The app asked for a model that the service does not have. Update it, or tell its makers.",
	Truncated:         "The answer was too long and is not complete, so do not rely on it. Ask for a shorter one.",
	EmptyAnswer:       "The answer was empty. Ask in other words.",
	ModelFailed:       "The model failed while it worked on this question, which may well be sound. Ask again, and in other words if it fails again.",
	StorageFailed:     "The app could not save to this device. Free some space, then try again.",
	InvalidConfig:     "The app is not set up correctly. Update it, or tell its makers.",
}

// Advice returns what a patient can do about c, in English. An app translates it by the code.
func (c Code) Advice() string { return advice[c] }

var errStranded = errors.New("the node of this sender's unnamed chats is out of service or has gone back to an earlier release, and no redraw is left for them. " +
	"They may fail for up to a day, unless it returns. A chat that is named with the header Blindlot-Chat, or WithChat, gets another node")

// An Error is what every failed call returns. Its text holds no part of a question,
// and no words of any server but a node that sealed them.
type Error struct {
	Code Code
	Err  error // the cause
}

func (e *Error) Error() string {
	text := fmt.Sprintf("%s: %v", e.Code, e.Err)
	// The cause of these tells a programmer what to correct, and a patient's advice would only blur that.
	correctable := e.Code == InvalidConfig || e.Code == Rejected || e.Code == UnknownModel || errors.Is(e.Err, errStranded)
	if a := e.Code.Advice(); a != "" && !correctable {
		text += ". " + a
	}
	return text
}

// Unwrap returns the code and the cause. No Error is [io.EOF], which tells a reader that an answer is whole.
func (e *Error) Unwrap() []error {
	if errors.Is(e.Err, io.EOF) {
		return []error{e.Code, unexpectedEOF{e.Err}}
	}
	return []error{e.Code, e.Err}
}

// An unexpectedEOF shows errors.Is and errors.As all of a cause, but with io.ErrUnexpectedEOF in place of io.EOF.
type unexpectedEOF struct{ error }

func (u unexpectedEOF) As(target any) bool { return errors.As(u.error, target) }

func (u unexpectedEOF) Is(target error) bool {
	return target == io.ErrUnexpectedEOF || target != io.EOF && errors.Is(u.error, target)
}

// CodeOf returns the code of an error from this package, or "" for any other.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// Wrap returns the Error with a code and a cause.
func Wrap(code Code, cause error) *Error { return &Error{code, cause} }

// Errorf is Wrap with the cause that fmt.Errorf would make.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Err: fmt.Errorf(format, args...)}
}
