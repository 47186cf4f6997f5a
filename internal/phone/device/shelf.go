package device

import (
	"cmp"
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/phone/draw"
)

// pagePrefix begins the names of the shelf's records. The page's number follows, in three hex digits.
const pagePrefix = "ties-"

func pageRecord(page draw.Page) string { return fmt.Sprintf("%s%03x", pagePrefix, page) }

func marshalPage(ties []*draw.Tie) []byte {
	return frame(nil, func(c *coder) { list(c, &ties, c.tie) })
}

func parsePage(data []byte) (ties []*draw.Tie, err error) {
	if len(data) > 0 {
		err = unframe(data, func(c *coder) {
			c.need(c.version == version)
			list(c, &ties, c.tie)
		})
	}
	return ties, err
}

// withShelf recalls a question's ties, calls change, and then stores the pages that must change before the state does.
// A page that is damaged has lost its ties, which costs the device its redraws, as a damaged state does.
func withShelf(s Storage, st *State, question *draw.Content, change func(*State) error) error {
	var failure error
	read := func(page draw.Page) []*draw.Tie {
		data, err := s.Load(pageRecord(page))
		var ties []*draw.Tie
		if err == nil {
			ties, err = parsePage(data)
		}
		if errors.Is(err, errDamaged) {
			st.Draws.Restored()
			ties, err = nil, s.Save(pageRecord(page), marshalPage(nil))
		}
		failure = cmp.Or(failure, err)
		return ties
	}
	if question != nil {
		if st.Draws.Recall(*question, read); failure != nil {
			return &StorageError{failure}
		}
	}
	if err := change(st); err != nil {
		return err
	}
	for page, ties := range st.Draws.Shelve(read) {
		if failure == nil {
			failure = s.Save(pageRecord(page), marshalPage(ties))
		}
	}
	return storageError(failure)
}
