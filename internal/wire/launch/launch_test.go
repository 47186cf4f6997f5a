package launch

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

// Whatever a node writes, the platform sends it only its boot message and one reply for each quote.
func FuzzGuest(f *testing.F) {
	f.Add(`{"health": {"ready": true, "open": 1}}` + "\n" + `{"quote": {"id": 1, "key": "AAAA"}}` + "\n")
	f.Add(`{"quote": {}, "boot": {"seat": 9}, "poll": true}`)
	f.Fuzz(func(t *testing.T, written string) {
		var sent bytes.Buffer
		guest, err := Start(strings.NewReader(written), &sent, Boot{Seat: 3})
		if err != nil {
			t.Fatal(err)
		}
		quotes := 0
		err = guest.Serve(func(key []byte) ([]byte, error) {
			if quotes++; len(key) == 0 {
				return nil, errors.New("no key")
			}
			return []byte("bundle"), nil
		}, func(Health) {})
		if err == nil {
			t.Error("the end of a node's output is no error")
		}
		node := newConn(&sent, nil)
		if m, err := node.receive(); err != nil || m.Boot.Seat != 3 {
			t.Fatalf("the first message is %+v, %v", m, err)
		}
		for m, err := node.receive(); err == nil; m, err = node.receive() {
			if quotes--; m.Quoted == nil || (m.Quoted.Error == "") == (m.Quoted.Bundle == nil) {
				t.Errorf("the node was sent %+v", m)
			}
		}
		if quotes != 0 {
			t.Errorf("%d quotes got no reply", quotes)
		}
	})
}
