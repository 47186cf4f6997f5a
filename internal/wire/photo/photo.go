// Package photo removes from a photo everything but its picture and its orientation: the place, the time,
// the camera's serial number, thumbnails, attached video and whatever else a phone adds.
//
// It knows the formats that phones' cameras and screenshots use: JPEG (with Ultra HDR and motion photos), HEIF and AVIF,
// PNG, WebP, GIF, BMP, and TIFF. Each is rebuilt from the parts that a decoder needs, so an unknown part never stays.
// So are the containers inside it, down to the coded pixels. A file whose picture's end cannot be shown is refused.
// Pixels are neither decoded nor changed. Cleaning a clean photo changes nothing.
package photo

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"
)

// A Photo is a cleaned image file.
type Photo struct {
	Type string // the media type, such as image/jpeg
	Data []byte
	// Pixels is the size that the picture claims, summed over a TIFF's pages.
	Pixels uint64
	// Several says that a GIF, PNG or TIFF has later frames or pages, which most decoders do not read. Unusual says that a TIFF has transparency, or a grey of over 8 bits.
	Several, Unusual bool
	// Orientation is what a JPEG's, PNG's or WebP's EXIF or XMP says, which many decoders do not read.
	Orientation Orientation
}

// An Orientation says how a picture must be turned or mirrored, by EXIF's values 2 to 8. It is 0 for one that is upright.
type Orientation uint8

// ErrNotPhoto means that the bytes are in none of the formats that Clean rebuilds.
var ErrNotPhoto = errors.New("it is not a photo")

var (
	errDamaged  = errors.New("it is damaged or cut short")
	errSequence = errors.New("an animated AVIF or HEIF cannot be sent, since it is stored as a video: send each frame as a photo")
	errCoding   = errors.New("the photo is coded in a way whose metadata cannot be removed: save it as a usual JPEG or PNG")
	errVideo    = errors.New("a video or recording cannot be sent, since its metadata cannot be removed")
)

// IsText reports whether data is UTF-8 with no NUL. No photo is, while some text starts like a photo: "BMI", "GIF89a".
func IsText(data []byte) bool { return utf8.Valid(data) && bytes.IndexByte(data, 0) < 0 }

// Clean returns a photo without its metadata. It does not change data. Its errors quote nothing of the file.
func Clean(data []byte) (Photo, error) {
	var p Photo
	var err error
	switch {
	case IsText(data):
		return p, ErrNotPhoto
	case has(data, 0, "\xff\xd8\xff"):
		p, err = cleanJPEG(data, [2][4]*huffman{})
	case has(data, 0, pngSignature):
		p, err = cleanPNG(data)
	case has(data, 0, "RIFF") && has(data, 8, "WEBP"):
		p, err = cleanWebP(data)
	case has(data, 0, "GIF87a"), has(data, 0, "GIF89a"):
		p, err = cleanGIF(data)
	case has(data, 0, "II*\x00"), has(data, 0, "MM\x00*"):
		p, err = cleanTIFF(data)
	case has(data, 4, "ftyp"):
		p, err = cleanHEIF(data)
	case isBMP(data):
		p, err = cleanBMP(data)
	default:
		return p, ErrNotPhoto
	}
	// What is left of a file that holds no picture can look like text, and a node would then take it for that.
	if err == nil && IsText(p.Data) {
		err = errDamaged
	}
	if errors.Is(err, errDamaged) {
		return Photo{}, fmt.Errorf("the photo's metadata cannot be removed: %w", err)
	}
	return p, err
}

func has(data []byte, at int, mark string) bool {
	return len(data) >= at+len(mark) && string(data[at:at+len(mark)]) == mark
}

// section returns size bytes of data from an offset, and whether data holds them.
func section(data []byte, offset, size uint64) ([]byte, bool) {
	if offset > uint64(len(data)) || size > uint64(len(data))-offset {
		return nil, false
	}
	return data[offset : offset+size], true
}
