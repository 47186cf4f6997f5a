package world

import (
	"testing"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

// Main is the TestMain of each package whose tests put a World on a simulated clock. See simhost.Main.
func Main(m *testing.M) { simhost.Main(m) }
