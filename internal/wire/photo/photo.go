// Package photo removes from a photo everything but its picture and its orientation: the place, the time,
// the camera's serial number, thumbnails, attached video and whatever else a phone adds.
//
// It knows the formats that phones' cameras and screenshots use: JPEG (with Ultra HDR and motion photos), HEIF and AVIF,
// PNG, WebP, GIF, BMP, and TIFF with DNG. Each is rebuilt from the parts that a decoder needs, so an unknown part never stays.
// Pixels are neither decoded nor changed. Cleaning a clean photo changes nothing.
package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"unicode/utf8"
)

// A Photo is a cleaned image file.
type Photo struct {
	// Type is the media type, such as image/jpeg.
	Type string
	Data []byte
	// Pixels is the size that the picture claims, summed over a TIFF's pages.
	Pixels uint64
	// Animated says that a GIF or PNG has frames after its first, which most decoders do not read.
	Animated bool
	// Orientation is what a JPEG's, PNG's or WebP's EXIF says, which many decoders do not read.
	Orientation Orientation
}

// An Orientation says how a picture must be turned or mirrored, by EXIF's values 2 to 8.
type Orientation uint8

// Upright is the Orientation of a picture that is stored as it is to be shown.
const Upright Orientation = 0

// ErrNotPhoto means that the bytes are in none of the formats that Clean rebuilds.
var ErrNotPhoto = errors.New("it is not a photo")

var (
	errDamaged  = errors.New("it is damaged or cut short")
	errSequence = errors.New("an animated AVIF or HEIF cannot be sent, since it is stored as a video: send each frame as a photo")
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
		p, err = cleanJPEG(data)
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

const (
	exifPrefix     = "Exif\x00\x00"
	tagOrientation = 274
)

// orientationIn returns what an EXIF block says.
func orientationIn(exif []byte) Orientation {
	file, first, ok := openTIFF(bytes.TrimPrefix(exif, []byte(exifPrefix)))
	if !ok {
		return Upright
	}
	entries, _ := file.directory(first)
	for _, e := range entries {
		if e.tag != tagOrientation {
			continue
		}
		if turns := file.numbers(e); len(turns) == 1 && turns[0] > 1 && turns[0] <= 8 {
			return Orientation(turns[0])
		}
	}
	return Upright
}

// orient takes the photo's orientation from the first EXIF block that has one, and then returns a block that holds nothing else.
// Otherwise it returns nil.
func (p *Photo) orient(exif []byte) []byte {
	if p.Orientation != Upright {
		return nil
	}
	p.Orientation = orientationIn(exif)
	if p.Orientation == Upright {
		return nil
	}
	block := []byte("MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01")
	block = binary.BigEndian.AppendUint16(block, uint16(p.Orientation))
	return append(block, 0, 0, 0, 0, 0, 0)
}
