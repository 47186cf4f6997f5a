package problem

// The causes that only version 2 messages can meet.
const (
	NotHeld     Code = "not-held"
	PartMissing Code = "part-missing"
)
