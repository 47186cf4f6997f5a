// Package traced writes a call's trace as text, for apps in other languages.
package traced

import (
	"fmt"

	"larchmere.example/blindlot/internal/phone/call"
)

// ServerTiming returns a trace in the form of the header Server-Timing, whose times are milliseconds.
func ServerTiming(t call.Trace) string {
	return fmt.Sprintf("device;dur=%d, view;dur=%d, token;dur=%d, gateway;dur=%d, model;dur=%d, release;desc=%q",
		t.Device.Milliseconds(), t.View.Milliseconds(), t.Token.Milliseconds(), t.Gateway.Milliseconds(), t.Model.Milliseconds(), t.Release)
}
