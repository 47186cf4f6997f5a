package pdf

import (
	"errors"
	"testing"

	"larchmere.example/blindlot/internal/testkit/known"
)

func TestKnownIssueACommentInHebrewIsRefused(t *testing.T) {
	file := saved("/Annots[<</Rect[0 0 35 30]/Subtype/Text/Contents<feff05e905dc05d505dd>>>]", "")
	_, err := Prepare(file, file)
	known.Issue(t, errors.Is(err, errScript), "it gave %v", err)
}

func TestKnownIssueAMarkThatAPackedTableFreesPassesForDamage(t *testing.T) {
	table := streamOf("/Type/XRef/Size 11/Index[9 1]/W[1 1 1]", "\x00\x00\x01")
	_, err := Prepare([]byte("10 0 obj\n"+table+"\nendobj\n%%EOF"), saved("/Annots[9 0 R]", ""))
	known.Issue(t, errors.Is(err, errDamaged), "it gave %v", err)
}

func TestKnownIssueACutInlinePictureIsNotSeen(t *testing.T) {
	file := saved("", "BI /W 8 /H 8 /BPC 8 /CS /G /F /Fl ID "+packed("the first rows of a scan")[:9]+" EI \n")
	_, err := Prepare(file, file)
	known.Issue(t, err == nil, "it gave %v", err)
}
