package device

import (
	"reflect"
	"testing"
	"time"
)

func TestVersion1OfTheRefillsRecordStillOpens(t *testing.T) {
	const fields = `{"renewed":"2027-01-07T11:00:00Z","renewed_epoch":3,"failed":true,"brief":true,"batch":9}`
	whole := Refills{Renewed: time.Date(2027, 1, 7, 11, 0, 0, 0, time.UTC), RenewedEpoch: 3, Failed: true, Brief: true, Batch: 9, Restored: true}
	for record, want := range map[string]Refills{"\x01" + fields: whole, "\x02" + fields: {}, "\x01" + fields[:30]: {}, "": {}} {
		s := new(Memory)
		s.Save(refillsRecord, []byte(record))
		if got, err := ReadRefills(t.Context(), s); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %+v, %v", record, got, err)
		}
	}
}

func TestTheRefillsRecordWithQuotasStillOpens(t *testing.T) {
	s := new(Memory)
	s.Save(refillsRecord, []byte("\x01"+`{"quota":{"daily":50,"left":7,"day":20826,"epoch":3,"ended":true,"reserve_refused":true,"ahead":{"4":2}},`+
		`"abroad":{"686f6d6501020304":{"daily":20}}}`))
	first := Quota{Daily: 50, Left: 7, Day: 20826, Epoch: 3, Ended: true, ReserveRefused: true, Ahead: map[uint32]int{4: 2}}
	got, err := ReadRefills(t.Context(), s)
	if err != nil || !reflect.DeepEqual(got.Quota, first) || got.QuotaAt([8]byte{'h', 'o', 'm', 'e', 1, 2, 3, 4}).Daily != 20 {
		t.Errorf("got %+v, %v", got, err)
	}
}
