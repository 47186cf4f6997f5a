// Package unpack puts a question together at its node: it reads what a request's fields say of its chat, and opens the parts that came ahead of it.
package unpack

import (
	"encoding/binary"
	"strings"

	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/problem"
)

var errField = problem.New(problem.Malformed, "a blindlot- field of the request is wrong")

// ParseTurn reads a request's fields. It also returns those that are not Blindlot's own, which are for the engine.
func ParseTurn(fields bhttp.Fields) (t envelope.Turn, others bhttp.Fields, _ error) {
	for _, f := range fields {
		name := strings.ToLower(f.Name)
		if !strings.HasPrefix(name, envelope.FieldPrefix) {
			others = append(others, f)
		} else if !setField(&t, name, layout.DecodeField(f.Value)) {
			return envelope.Turn{}, nil, errField
		}
	}
	return t, others, nil
}

// setField reports whether a field is good. One that is not known is, so that the format can grow.
func setField(t *envelope.Turn, name string, value []byte) bool {
	switch {
	case name == envelope.ChatField && len(value) == envelope.SecretSize && t.Chat == envelope.Secret{}:
		t.Chat = envelope.Secret(value)
	case name == envelope.KeepField && len(value) == 4 && t.Keep == 0:
		t.Keep = binary.BigEndian.Uint32(value)
	case name == envelope.HistoryField && len(value) == envelope.SecretSize+1 && t.HistoryParts == 0:
		t.History, t.HistoryParts = envelope.Secret(value), int(value[envelope.SecretSize])
		return 0 < t.HistoryParts && t.HistoryParts <= envelope.MaxHistoryParts
	case name == envelope.PartField && len(value) == envelope.PartKeySize && len(t.Parts) < envelope.MaxHistoryParts:
		t.Parts = append(t.Parts, envelope.ParsePartKey(value))
	case name == envelope.ChatField, name == envelope.KeepField, name == envelope.HistoryField, name == envelope.PartField:
		return false
	}
	return true
}
