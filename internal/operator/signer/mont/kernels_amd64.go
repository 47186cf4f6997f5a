//go:build !purego

package mont

// mul is mulPortable.
//
//go:noescape
func mul(m *modulus, z, x, y *number)

// square is mul(m, z, z, z).
//
//go:noescape
func square(m *modulus, z *number)
