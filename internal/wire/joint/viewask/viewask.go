// Package viewask asks for a relay's view beside an encapsulated request, and reads it from the reply. Package joint adds the relay's half.
package viewask

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"larchmere.example/blindlot/internal/wire/outer"
)

const (
	// Field is the request's field, whose value is an [Ask].
	Field = "Blindlot-View"
	// ContentType is that of a response whose body is the view's length in four bytes, the view, and then the
	// encapsulated response. It comes with status 200, or with 412 and nothing after the view.
	ContentType = "application/vnd.blindlot.view-and-response"
	// AgeField gives the view's age in seconds. It stands for Age, which a cache would take as the whole response's.
	AgeField = "Blindlot-View-Age"

	// GuardedPath takes the requests whose Ask has Guard. A relay that cannot guard does not have it, and so forwards nothing.
	GuardedPath = "/v1/guarded"

	maxView = 1 << 20
)

// An Ask is a phone's request for the relay's view, with a proof from the checkpoint that the phone has.
type Ask struct {
	// Size is that checkpoint's tree size, and Root the version of the phone's trust root.
	Size uint64
	Root uint32
	// Guard says that the request was sealed under that checkpoint's manifest. The relay then forwards it only if it
	// knows that no release has since been revoked and no seat retired. Otherwise it answers 412, with its view.
	Guard bool
}

// Path returns where a relay takes a request with this Ask.
func (a Ask) Path() string {
	if a.Guard {
		return GuardedPath
	}
	return outer.Path
}

// String returns the field's value, a dictionary of RFC 9651.
func (a Ask) String() string {
	s := "size=" + strconv.FormatUint(a.Size, 10) + ", root=" + strconv.FormatUint(uint64(a.Root), 10)
	if a.Guard {
		s += ", guard"
	}
	return s
}

// TakeView reads the view off the front of a response, and returns nil if it has none. It leaves resp as it would
// have been without: its Content-Type becomes responseType. The view's age is then in the Age field.
func TakeView(resp *http.Response, responseType string) ([]byte, error) {
	if resp.Header.Get("Content-Type") != ContentType {
		return nil, nil
	}
	var length [4]byte
	if _, err := io.ReadFull(resp.Body, length[:]); err != nil {
		return nil, fmt.Errorf("reading the relay's view: %w", err)
	}
	size := binary.BigEndian.Uint32(length[:])
	if size == 0 || size > maxView {
		return nil, fmt.Errorf("the relay's view claims to have %d bytes", size)
	}
	view := make([]byte, size)
	if _, err := io.ReadFull(resp.Body, view); err != nil {
		return nil, fmt.Errorf("reading the relay's view: %w", err)
	}
	resp.Header.Set("Content-Type", responseType)
	resp.Header.Set("Age", resp.Header.Get(AgeField))
	resp.ContentLength = -1
	return view, nil
}
