// Package refusal is the error with which the converter turns a file down. Its words never quote the file, so an app may log them.
package refusal

import "fmt"

// An Error has one of the client's codes, and a message for the app.
type Error struct{ Code, Message string }

func (e *Error) Error() string { return e.Message }

// Rejected is for a file that cannot be passed on faithfully.
func Rejected(format string, args ...any) error {
	return &Error{"rejected", fmt.Sprintf(format, args...)}
}

// TooLarge is for a file that is over a limit.
func TooLarge(format string, args ...any) error {
	return &Error{"too-large", fmt.Sprintf(format, args...)}
}
