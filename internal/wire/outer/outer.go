// Package outer names what can be seen of an Oblivious HTTP exchange without a
// key. It is all that a relay needs, so that a relay links no decryption.
package outer

// Path is where relays and gateways take encapsulated requests.
const Path = "/v1/ohttp"

// A chunked message has IncrementalField set to Incremental, which asks whatever
// lies between not to hold it back.
const (
	IncrementalField = "Incremental"
	Incremental      = "?1"
)

// A refusal has TokenField set to Unspent when no spend of its token was tried.
const (
	TokenField = "blindlot-token"
	Unspent    = "unspent"
)

// MaxQuestion bounds a question's content.
const MaxQuestion = 32 << 20

// A Mode says whether a message is sealed whole or in chunks.
type Mode uint8

// The modes.
const (
	Plain Mode = iota
	Chunked
)

var mediaTypes = [...]struct{ request, response string }{
	Plain:   {"message/ohttp-req", "message/ohttp-res"},
	Chunked: {"message/ohttp-chunked-req", "message/ohttp-chunked-res"},
}

// ModeOf returns the mode that a request's media type names.
func ModeOf(requestType string) (Mode, bool) {
	if requestType == Chunked.RequestType() {
		return Chunked, true
	}
	return Plain, requestType == Plain.RequestType()
}

// RequestType returns the media type of a request.
func (m Mode) RequestType() string { return mediaTypes[m].request }

// ResponseType returns the media type of a response.
func (m Mode) ResponseType() string { return mediaTypes[m].response }
