package photo

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"encoding/binary"
	"encoding/hex"
	"io"
	"strings"
)

const (
	exifPrefix     = "Exif\x00\x00"
	tagOrientation = 274
)

// orientations are the first that a file states in its EXIF and in its XMP, from 1 to 8, or 0. EXIF's counts if there are both.
type orientations struct{ exif, xmp Orientation }

func (o *orientations) readEXIF(block []byte) {
	if file, first, ok := openTIFF(bytes.TrimPrefix(block, []byte(exifPrefix))); ok {
		entries, _ := file.directory(first)
		if turns := file.field(entries, tagOrientation); len(turns) == 1 && turns[0] <= 8 {
			o.exif = cmp.Or(o.exif, Orientation(turns[0]))
		}
	}
}

// readXMP finds the property as an attribute or as an element.
func (o *orientations) readXMP(packet []byte) {
	_, value, _ := bytes.Cut(packet, []byte("tiff:Orientation"))
	if value = bytes.TrimLeft(value, "=\"'> \t\r\n"); len(value) > 0 && value[0]-'0' <= 8 {
		o.xmp = cmp.Or(o.xmp, Orientation(value[0]-'0'))
	}
}

// readPNGText reads a text chunk that holds XMP, or EXIF in hexadecimal as ImageMagick has written it. It inflates
// at most *room bytes, and reports false if the text is cut short by that or is damaged.
func (o *orientations) readPNGText(chunk string, body []byte, room *int64) bool {
	key, text, _ := bytes.Cut(body, []byte{0})
	profile, isRaw := strings.CutPrefix(strings.ToLower(string(key)), "raw profile type ")
	if string(key) != "XML:com.adobe.xmp" && (!isRaw || profile != "exif" && profile != "app1" && profile != "xmp") {
		return true
	}
	packed := chunk == "zTXt" || chunk == "iTXt" && has(text, 0, "\x01")
	switch chunk {
	case "zTXt":
		text = text[min(1, len(text)):]
	case "iTXt": // Two flags, a language and a translated key come first.
		fields := bytes.SplitN(text[min(2, len(text)):], []byte{0}, 3)
		text = fields[len(fields)-1]
	}
	if packed {
		r, err := zlib.NewReader(bytes.NewReader(text))
		if err == nil {
			text, err = io.ReadAll(io.LimitReader(r, *room))
		}
		if *room -= int64(len(text)) + 64<<10; err != nil || *room <= 0 { // Each reader takes tens of KiB to set up.
			return false
		}
	}
	if lines := bytes.SplitN(text, []byte("\n"), 4); isRaw { // An empty line, the profile's name and its length come first.
		text, _ = hex.AppendDecode(nil, bytes.ReplaceAll(lines[len(lines)-1], []byte("\n"), nil))
		o.readEXIF(text)
	}
	o.readXMP(text)
	return true
}

// apply sets the photo's orientation, and returns an EXIF block that holds nothing else, or nil if it is upright.
func (o *orientations) apply(p *Photo) []byte {
	turn := cmp.Or(o.exif, o.xmp)
	if turn <= 1 {
		return nil
	}
	p.Orientation = turn
	block := binary.BigEndian.AppendUint16([]byte("MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01"), uint16(turn))
	return append(block, 0, 0, 0, 0, 0, 0)
}
