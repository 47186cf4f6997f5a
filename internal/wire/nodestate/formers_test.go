package nodestate

import (
	"bytes"
	"testing"
)

func FuzzParseFormers(f *testing.F) {
	f.Add(Formers{}.Append(nil))
	f.Add(Formers{Own: 40000, HasAddress: true, Ports: make([]Port, MaxFormers+1)}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := ParseFormers(data); err == nil && (len(got.Ports) > MaxFormers || !bytes.Equal(got.Append(nil), data)) {
			t.Errorf("%x gave %+v", data, got)
		}
	})
}
