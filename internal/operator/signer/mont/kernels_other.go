//go:build !amd64 || purego

package mont

func mul(m *modulus, z, x, y *number) { mulPortable(m, z, x, y) }

func square(m *modulus, z *number) { mulPortable(m, z, z, z) }
