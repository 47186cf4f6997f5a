package photo

import (
	"bytes"
	"fmt"
)

// foreignMarks tell the files that people attach and that this package cannot rebuild. Each mark is long enough that arbitrary bytes do not have it.
var foreignMarks = []struct {
	at         int
	mark, kind string
}{
	{0, "PK\x03\x04", "a document or archive"},
	{0, "\xd0\xcf\x11\xe0\xa1\xb1", "a document"},
	{0, "\x1f\x8b\x08\x08", "an archive"},
	{0, "7z\xbc\xaf\x27\x1c", "an archive"},
	{0, "Rar!\x1a\x07", "an archive"},
	{257, "ustar", "an archive"},
	{128, "DICM\x02\x00", "a DICOM file"},
	{0, "II+\x00\x08\x00", "a BigTIFF file"},
	{0, "MM\x00+\x00\x08", "a BigTIFF file"},
	{0, "\x00\x00\x00\x0cJXL ", "a JPEG XL file"},
	{0, "\x00\x00\x00\x0cjP  ", "a JPEG 2000 file"},
	{0, "8BPS\x00", "a Photoshop file"},
	{0, "FUJIFILMCCD-RAW", "a camera's raw file"},
	{0, "IIRO\x08\x00", "a camera's raw file"},
	{0, "IIU\x00\x18\x00", "a camera's raw file"},
	{0, "RIFF", "a video or recording"},
	{0, "RF64\xff", "a video or recording"},
	{0, "OggS\x00", "a video or recording"},
	{0, "fLaC\x00", "a video or recording"},
	{0, "caff\x00", "a video or recording"},
	{0, "#!AMR", "a video or recording"},
	{0, "FORM\x00", "a video or recording"},
	{0, "\x1a\x45\xdf\xa3", "a video or recording"},
	{0, "\x30\x26\xb2\x75\x8e\x66", "a video or recording"},
	{0, "ID3\x02\x00", "a video or recording"},
	{0, "ID3\x03\x00", "a video or recording"},
	{0, "ID3\x04\x00", "a video or recording"},
}

// refuseForeign fails if data is a document or medium that names its author, place or device in ways that Clean cannot remove.
func refuseForeign(data []byte, isText bool) error {
	refuse := func(kind string) error {
		return fmt.Errorf("%s cannot be sent, since its metadata cannot be removed: send its text, a JPEG or PNG of it, or a recording as input_audio", kind)
	}
	// These two may be all ASCII. Text that only speaks of them is text.
	if has(data, 0, "%PDF-") && (!isText || bytes.Contains(data, []byte("%%EOF"))) || has(data, 0, `{\rtf1\`) {
		return refuse("a document")
	}
	if isText {
		return nil
	}
	for _, f := range foreignMarks {
		if has(data, f.at, f.mark) {
			return refuse(f.kind)
		}
	}
	if startsFrames(data) {
		return refuse("a video or recording")
	}
	return nil
}
