package outer

// What a relay or issuer that is overloaded tells phones.
const (
	// LoadField is set to LoadHigh on a view from a relay that is turning phones away.
	LoadField = "blindlot-load"
	LoadHigh  = "high"

	// MaxRetryAfter is the longest wait, in seconds, that a server may ask for.
	MaxRetryAfter = 31
	// OverloadAlert, plus the seconds to wait, is the description of the fatal TLS alert that refuses a
	// connection. None from here up is assigned, so any other client sees a handshake that failed.
	OverloadAlert = 224
)
