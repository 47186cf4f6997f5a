package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// maxName bounds a heartbeat's zone and each seat's address, which every gateway fetches. It has room for any host name and port.
const maxName = 300

var errLongName = fmt.Errorf("a heartbeat's zone, addresses and states have at most %d bytes", maxName)

// UnmarshalJSON refuses a heartbeat by which one platform could swell the directory or the leader's memory.
func (h *Heartbeat) UnmarshalJSON(data []byte) error {
	type plain Heartbeat
	bounded := struct {
		*plain
		Seats *seatList `json:"seats"`
	}{(*plain)(h), (*seatList)(&h.Seats)}
	if err := json.Unmarshal(data, &bounded); err != nil {
		return err
	}
	if len(h.Zone) > maxName {
		return errLongName
	}
	return nil
}

// A seatList is decoded one seat at a time, since three bytes of JSON can stand for a whole SeatHealth.
type seatList []SeatHealth

func (l *seatList) UnmarshalJSON(data []byte) error {
	d, named := json.NewDecoder(bytes.NewReader(data)), map[attest.Seat]bool{}
	if start, err := d.Token(); err != nil || start != json.Delim('[') {
		return errors.New("a heartbeat's seats are a list")
	}
	for *l = nil; d.More(); {
		var h SeatHealth
		switch err := d.Decode(&h); {
		case err != nil:
			return err
		case h.Seat >= manifest.MaxSeats || named[h.Seat]:
			return fmt.Errorf("a heartbeat names seat %d twice, or no fleet has that seat", h.Seat)
		case max(len(h.Addr), len(h.Standby)) > maxName:
			return errLongName
		}
		named[h.Seat], h.Cause, h.FetchError = true, clip(h.Cause), clip(h.FetchError)
		*l = append(*l, h)
	}
	return nil
}

// clip makes a copy, so that the rest of a long text is not kept in memory.
func clip(text string) string { return strings.Clone(text[:min(len(text), MaxCause)]) }
