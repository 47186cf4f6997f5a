// Package joint lets one HTTP exchange with a Blindlot relay carry both an encapsulated request and a request for
// the relay's view. It is plain HTTP, so it works through any transport or proxy. A stock relay knows nothing of it.
//
// The phone's half is in package viewask, which it links alone.
package joint

import (
	"encoding/binary"
	"errors"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/wire/joint/viewask"
)

// An Ask is that of package viewask.
type Ask = viewask.Ask

// The constants of package viewask.
const (
	Field       = viewask.Field
	ContentType = viewask.ContentType
	AgeField    = viewask.AgeField
	GuardedPath = viewask.GuardedPath
)

// The functions of package viewask.
var (
	TakeView = viewask.TakeView
)

var errAsk = errors.New(`want "` + Field + `: size=TREE_SIZE, root=TRUST_ROOT_VERSION", and perhaps ", guard"`)

// ParseAsk reads the field's value. It refuses a member that it does not know, since that may be a condition.
func ParseAsk(value string) (Ask, error) {
	rest, guard := strings.CutSuffix(value, ", guard")
	rest, hasSize := strings.CutPrefix(rest, "size=")
	sizeText, rootText, _ := strings.Cut(rest, ", root=")
	size, sizeErr := strconv.ParseUint(sizeText, 10, 64)
	root, rootErr := strconv.ParseUint(rootText, 10, 32)
	if !hasSize || sizeErr != nil || rootErr != nil {
		return Ask{}, errAsk
	}
	return Ask{Size: size, Root: uint32(root), Guard: guard}, nil
}

// AppendView appends the start of a response's body.
func AppendView(b, view []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(view))), view...)
}
