package envelope

import (
	"bytes"
	"testing"
)

func FuzzParseResume(f *testing.F) {
	f.Add(Resume{Kind: KindCancel, Seat: 7, Patient: true, Handle: Handle{1}, Counter: 2, Offset: 3, Nonce: Nonce{4}}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := ParseResume(data); err == nil && !bytes.Equal(data[:ResumeSize], r.Append(nil)) {
			t.Fatalf("parsed as %v", r)
		}
	})
}
