package varint

import "testing"

func FuzzRead(f *testing.F) {
	for _, seed := range []string{"", "\x25", "\x40\x25", "\x7b\xbd", "\x9d\x7f\x3e\x7d", "\xc2\x19\x7c\x5e\xff\x14\xe8\x8c"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		v, size := Read(b)
		var s Scanner
		for i := range b {
			if got, _, done := s.Scan(b[i : i+1]); done != (i+1 == size) || (done && got != v) {
				t.Fatalf("Scan at %d: %d, %v; Read: %d in %d bytes", i, got, done, v, size)
			} else if done {
				break
			}
		}
		if again, n := Read(Append(nil, int(v))); again != v || n != Size(int(v)) || n > max(size, 1) {
			t.Fatalf("%d came back as %d in %d bytes", v, again, n)
		}
	})
}
