package ifma

// The shape of Lanes.
const (
	LaneCount = len(vector{})
	LaneLimbs = 14
	LimbBits  = limbBits
)

type vector = [8]uint64

// Lanes is eight numbers of 728 bits side by side: element i holds limb i of each.
type Lanes = [LaneLimbs]vector

// MulLanes sets z to a number below 2m that is x·y/R mod m, if x·y is below m·R. R is 2^728,
// and k0 is -1/m modulo 2^52.
func MulLanes(z, x, y, m *Lanes, k0 uint64) { lanesMul(z, x, y, m, k0) }

// SquareLanes is MulLanes(z, z, z, m, k0).
func SquareLanes(z, m *Lanes, k0 uint64, scratch *[2 * LaneLimbs]vector) {
	lanesSquare(z, m, k0, scratch)
}

// SelectLanes sets z to table[index], and reads every entry.
func SelectLanes(z *Lanes, table *[16]Lanes, index uint64) { lanesSelect(z, table, index) }
