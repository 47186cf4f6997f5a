package unpack_test

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
)

var (
	exampleTurn = envelope.Turn{Chat: envelope.Secret{1}, Keep: 2000, History: envelope.Secret{2}, HistoryParts: 1, Parts: []envelope.PartKey{{Key: envelope.Secret{3}, ID: envelope.PartID{4}, At: 5}}}
	// Phones send these, so they never change.
	exampleFields = bhttp.Fields{
		{Name: "blindlot-chat", Value: "AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"},
		{Name: "blindlot-keep", Value: "AAAH0A"},
		{Name: "blindlot-history", Value: "AgAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAB"},
		{Name: "blindlot-part", Value: "AwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAU"},
	}
)

func TestTheFieldsOfATurnKeepTheirBytes(t *testing.T) {
	if got := exampleTurn.AppendFields(nil); !reflect.DeepEqual(got, exampleFields) {
		t.Errorf("the fields are %v", got)
	}
	contentType := bhttp.Field{Name: "content-type", Value: "application/json"}
	turn, others, err := unpack.ParseTurn(append(bhttp.Fields{contentType, {Name: "blindlot-later", Value: "?"}}, exampleFields...))
	if err != nil || !reflect.DeepEqual(turn, exampleTurn) || !reflect.DeepEqual(others, bhttp.Fields{contentType}) {
		t.Errorf("read %v and %v: %v", turn, others, err)
	}
	const value = "AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAJY"
	want := envelope.Kept{Key: envelope.Secret{1}, Life: 10 * time.Minute}
	if kept, ok := layout.ParseKept(bhttp.Fields{{Name: "blindlot-kept", Value: value}}); !ok || kept != want || envelope.FieldOf(want).Value != value {
		t.Errorf("read %v, want %v", kept, want)
	}
}

func TestAFieldThatIsRepeatedOrCutShortIsRefused(t *testing.T) {
	for _, f := range exampleFields {
		for _, fields := range []bhttp.Fields{slices.Repeat(bhttp.Fields{f}, envelope.MaxHistoryParts+1), {{Name: f.Name, Value: f.Value[4:]}}, {{Name: f.Name, Value: f.Value + "="}}} {
			if _, _, err := unpack.ParseTurn(fields); err == nil {
				t.Errorf("%v passed", fields)
			}
		}
	}
}

func TestPartsGoInTheOrderOfTheirPlaces(t *testing.T) {
	part := func(content string, at uint32) unpack.Part {
		key, sealed := envelope.SealHistory([]byte(content))
		return unpack.Part{envelope.PartKey{Key: key, At: at}, [][]byte{sealed}}
	}
	if whole, err := unpack.Insert([]byte("ce"), part("a", 0), part("b", 0), part("d", 1), part("f", 2)); string(whole) != "abcdef" {
		t.Errorf("got %q: %v", whole, err)
	}
	for _, at := range []uint32{0, 3} {
		if whole, err := unpack.Insert([]byte("ce"), part("d", 1), part("x", at)); err == nil {
			t.Errorf("a second part at %d gave %q", at, whole)
		}
	}
}

func FuzzTurn(f *testing.F) {
	for _, field := range exampleFields {
		f.Add(field.Name, field.Value)
	}
	f.Fuzz(func(t *testing.T, name, value string) {
		fields := bhttp.Fields{{Name: name, Value: value}}
		layout.ParseKept(fields)
		turn, _, _ := unpack.ParseTurn(fields)
		if again, _, err := unpack.ParseTurn(turn.AppendFields(nil)); err != nil || !reflect.DeepEqual(again, turn) {
			t.Errorf("%v became %v: %v", turn, again, err)
		}
	})
}

// Whoever seals an envelope chooses its part's place, and anyone can damage a part.
func FuzzInsert(f *testing.F) {
	f.Add([]byte("photo"), []byte("before after"), uint32(7), uint16(0), byte(0))
	f.Add(make([]byte, envelope.ChunkRoom+1), []byte{}, uint32(1), uint16(9), byte(1))
	f.Fuzz(func(t *testing.T, part, content []byte, at uint32, where uint16, flip byte) {
		key, sealed, err := layout.SealPart(part)
		if err != nil || key.ID != sha256.Sum256(sealed) {
			t.Fatal(err)
		}
		cut := int(where) % len(sealed)
		key.At = at
		sealed[cut] ^= flip
		whole, err := unpack.Insert(content, unpack.Part{key, [][]byte{sealed[:cut], sealed[cut:]}})
		sound := flip == 0 && uint64(at) <= uint64(len(content))
		if sound != (err == nil) || (sound && !bytes.Equal(whole, slices.Concat(content[:at], part, content[at:]))) {
			t.Fatalf("got %q, %v", whole, err)
		}
	})
}

func FuzzParsePartHeader(f *testing.F) {
	f.Add(envelope.PartHeader{Seat: 7, ID: envelope.PartID{1}, Size: 1000}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := unpack.ParsePartHeader(data); err == nil && (!bytes.HasPrefix(data, h.Append(nil)) || h.Size > layout.PaddedSize(envelope.MaxPart)) {
			t.Fatalf("parsed as %v", h)
		}
	})
}
