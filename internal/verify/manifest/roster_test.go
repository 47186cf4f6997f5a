package manifest

import (
	"slices"
	"testing"
)

func TestRosters(t *testing.T) {
	for text, size := range map[string]int{"": 1, "0-1999": 4, "0-9,12,99999": 9, "0,2,4,6,8": 3} {
		var r Roster
		if err := r.UnmarshalText([]byte(text)); err != nil || r.String() != text || len(r.Encode()) != size {
			t.Errorf("%q: got %q in %d bytes, %v", text, r, len(r.Encode()), err)
		}
		if back, ok := DecodeRoster(r.Encode()); !ok || back != r || NewRoster(r.Seats()...) != r {
			t.Errorf("%q came back as %q", text, back)
		}
	}
	for _, text := range []string{"a", "3-1", "100000", "1,1", "0-99999,0-99999", "-1", "1-"} {
		if err := new(Roster).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
	if got := FirstSeats(20).Without(NewRoster(0, 16, 17, 18, 19)).With(NewRoster(3)); got.String() != "1-15" || got.Floor() != 9 {
		t.Errorf("got %s, with a floor of %d", got, got.Floor())
	}
}

func FuzzRoster(f *testing.F) {
	f.Add(FirstSeats(2000).Encode())
	f.Add(NewRoster(0, 2, 4, 6).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, ok := DecodeRoster(data); ok && !slices.Equal(NewRoster(r.Seats()...).Encode(), data) {
			t.Fatal("two encodings of one roster")
		}
		var r, back Roster
		if r.UnmarshalText(data) == nil && (back.UnmarshalText([]byte(r.String())) != nil || back != r) {
			t.Fatal("the text form does not come back")
		}
	})
}
