package layout

import (
	"encoding/base64"
	"encoding/binary"
	"time"

	"larchmere.example/blindlot/internal/wire/bhttp/framed"
)

// These fields are in the binary HTTP messages inside the envelope, where no gateway sees them.
// Their values are unpadded base64url.
const (
	FieldPrefix  = "blindlot-"
	ChatField    = FieldPrefix + "chat"
	KeepField    = FieldPrefix + "keep"
	HistoryField = FieldPrefix + "history"
	PartField    = FieldPrefix + "part"
	LingerField  = FieldPrefix + "linger" // one byte of seconds
	// KeptField is in a response. envelope.FieldOf writes it, and ParseKept reads it.
	KeptField = FieldPrefix + "kept"
	// KeyField is in a response. It has the ID of the key with which the node opened the envelope.
	KeyField = FieldPrefix + "key"
)

// SecretSize is the size of a Secret.
const SecretSize = len(Secret{})

var fieldEncoding = base64.RawURLEncoding.Strict()

// A Turn is what a request says of the chat that it belongs to. The zero Turn says nothing.
type Turn struct {
	// Chat is the chat's secret for this seat, which alone salts the model's cache.
	Chat Secret
	// Keep asks the node to keep this much of the start of the whole content, which the next turn will repeat.
	Keep uint32
	// History opens the node's own copy of the question's first HistoryParts parts, which together start its content.
	History      Secret
	HistoryParts int
	// Parts follow the one in the Preamble, in the order of their places.
	Parts []PartKey
}

// AppendFields appends the request's fields that say t.
func (t Turn) AppendFields(dst framed.Fields) framed.Fields {
	if t.Chat != (Secret{}) {
		dst = append(dst, EncodeField(ChatField, t.Chat[:]))
	}
	if t.Keep > 0 {
		dst = append(dst, EncodeField(KeepField, binary.BigEndian.AppendUint32(nil, t.Keep)))
	}
	if t.HistoryParts > 0 {
		dst = append(dst, EncodeField(HistoryField, append(t.History[:], byte(t.HistoryParts))))
	}
	for _, part := range t.Parts {
		dst = append(dst, EncodeField(PartField, part.append(nil)))
	}
	return dst
}

// Linger returns the field which asks that the answer go on for so long without a reader.
func Linger(d time.Duration) framed.Field {
	return EncodeField(LingerField, []byte{byte(d / time.Second)})
}

// Named is the field which asks that the answer be kept for timing.NamedLife. The name itself stays on the device.
var Named = framed.Field{Name: FieldPrefix + "named", Value: "AQ"}

// EncodeField returns the field with that name and value.
func EncodeField(name string, value []byte) framed.Field {
	return framed.Field{Name: name, Value: fieldEncoding.EncodeToString(value)}
}

// DecodeField returns nil for a value that is not base64url.
func DecodeField(value string) []byte {
	decoded, err := fieldEncoding.DecodeString(value)
	if err != nil {
		return nil
	}
	return decoded
}

// Kept is a node's word that it has sealed what Turn.Keep asked for, and has forgotten the key.
type Kept struct {
	Key Secret
	// Life is how long the node keeps its copy if it has room. It travels in whole seconds.
	Life time.Duration
}

// ParseKept reads a response's fields, and reports whether the node has kept anything.
func ParseKept(fields framed.Fields) (Kept, bool) {
	value := DecodeField(fields.Get(KeptField))
	if len(value) != SecretSize+4 {
		return Kept{}, false
	}
	return Kept{Secret(value), time.Duration(binary.BigEndian.Uint32(value[SecretSize:])) * time.Second}, true
}
