package launch

import "time"

// A Speed is what a node has measured of itself. The controller compares it with other nodes', and rests seats that are slow.
// It holds nothing of any one question, and a node repeats it until something has changed by much.
type Speed struct {
	// Late is how late the node's pacing runs in most seconds, at its worst, apart from the time that the node's own work took.
	// It is zero under servertiming.LeastLate.
	Late time.Duration `json:"late,omitzero"`
	// Untimed says that the node has streamed too little to know that, so a Late of zero is no sign of promptness.
	Untimed bool `json:"untimed,omitzero"`
	// Token is the time between two tokens of the latest test question, or zero if none has been timed.
	Token time.Duration `json:"token,omitzero"`
	// Batch is about how many tokens of users' contexts the model server was working on meanwhile.
	Batch int `json:"batch,omitzero"`
}
