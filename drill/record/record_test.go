package record

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

// fill sets every field below v to a value of its own, so that one which a codec forgets shows.
func fill(v reflect.Value, next *int64) {
	*next++
	switch v.Kind() {
	case reflect.Struct:
		if v.Type() == reflect.TypeFor[time.Time]() {
			v.Set(reflect.ValueOf(time.Unix(*next, 0)))
			return
		}
		for _, field := range v.Fields() {
			fill(field, next)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), next)
		}
	case reflect.String:
		v.SetString(time.Duration(*next).String())
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Uint8:
		v.SetUint(uint64(1 + *next%5))
	case reflect.Int, reflect.Int64:
		v.SetInt(-*next)
	default:
		v.SetUint(uint64(*next))
	}
}

func everyRecord() (all []Record) {
	var next int64
	for _, fresh := range types {
		r := fresh()
		fill(reflect.ValueOf(r).Elem(), &next)
		all = append(all, r)
	}
	return all
}

func TestEveryFieldIsKept(t *testing.T) {
	h := History(filepath.Join(t.TempDir(), "history"))
	w, err := Create(h)
	if err != nil {
		t.Fatal(err)
	}
	want := everyRecord()
	for _, r := range want {
		w.Add(r)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	for r, err := range h.Records() {
		if err != nil || !reflect.DeepEqual(r, want[0]) {
			t.Fatalf("got %+v and %v, want %+v", r, err, want[0])
		}
		want = want[1:]
	}
	if len(want) > 0 {
		t.Errorf("%d records were lost", len(want))
	}
}

func TestACutRecordIsAnError(t *testing.T) {
	whole := Append([]byte(Header), &Leak{Where: "somewhere"})
	for n := len(Header) + 1; n < len(whole); n++ {
		var last error
		for _, last = range Read(bytes.NewReader(whole[:n])) {
			continue
		}
		if !errors.Is(last, io.ErrUnexpectedEOF) {
			t.Errorf("cut at %d of %d: %v", n, len(whole), last)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, r := range everyRecord() {
		f.Add(Append(nil, r)[4:])
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if r, err := parse(frame); err == nil {
			if again, err := parse(Append(nil, r)[4:]); err != nil || !reflect.DeepEqual(r, again) {
				t.Errorf("%+v became %+v, %v", r, again, err)
			}
		}
	})
}
