package model

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/draw"
	"image/jpeg"
	"image/png"
	"io"
	"sync"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/photo"
)

const (
	// maxTurned bounds the pixels of a photo that the node decodes, at up to 8 bytes each. Phones write up to 50 million by default.
	maxTurned = 64 << 20
	// turnedQuality loses less than the camera's own JPEG did.
	turnedQuality = 97
)

// turning lets one photo at a time take that memory.
var turning sync.Mutex

// turnPhotos makes each photo upright. A phone stores a portrait sideways, with a tag that says so, and llama.cpp does not read the tag.
func turnPhotos(r *chat.Request, _ *terms) error {
	for i, m := range r.Messages {
		if m.Content == nil {
			continue
		}
		for _, part := range m.Content.Parts {
			if part.ImageURL == nil || part.ImageURL.URL.Orientation == photo.Upright {
				continue
			}
			if err := turn(&part.ImageURL.URL.Photo); err != nil {
				return fmt.Errorf("messages[%d]: a photo is stored sideways or mirrored, and %w: turn it before sending it", i, err)
			}
		}
	}
	return nil
}

func turn(p *photo.Photo) error {
	decode, encode := png.Decode, (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode
	switch {
	case p.Pixels > maxTurned:
		return fmt.Errorf("a node turns none of over %d megapixels", maxTurned>>20)
	case p.Type == "image/jpeg":
		decode = jpeg.Decode
		encode = func(w io.Writer, m image.Image) error {
			return jpeg.Encode(w, m, &jpeg.Options{Quality: turnedQuality})
		}
	case p.Type != "image/png":
		return errors.New("a node turns only JPEG and PNG")
	}
	turning.Lock()
	defer turning.Unlock()
	const endOfJPEG = "\xff\xd9" // which some cameras leave out
	stored, err := decode(io.MultiReader(bytes.NewReader(p.Data), bytes.NewBufferString(endOfJPEG)))
	if err != nil {
		return errors.New("the node cannot decode it")
	}
	var out bytes.Buffer
	err = encode(&out, upright(stored, p.Orientation))
	p.Data, p.Orientation = out.Bytes(), photo.Upright
	return err
}

// upright returns a picture as its orientation says to show it.
func upright(stored image.Image, o photo.Orientation) *image.RGBA {
	size := stored.Bounds().Size()
	// EXIF's values: 2 to 4 mirror the picture, and 5 to 8 also swap its sides.
	backward, fromBottom, swapped := o == 2 || o == 3 || o == 7 || o == 8, o == 3 || o == 4 || o == 6 || o == 7, o >= 5
	bounds := image.Rect(0, 0, size.X, size.Y)
	if swapped {
		bounds = image.Rect(0, 0, size.Y, size.X)
	}
	out, row := image.NewRGBA(bounds), image.NewRGBA(image.Rect(0, 0, size.X, 1))
	for y := range size.Y {
		draw.Draw(row, row.Rect, stored, stored.Bounds().Min.Add(image.Pt(0, y)), draw.Src)
		for x := range size.X {
			to := image.Pt(x, y)
			if backward {
				to.X = size.X - 1 - x
			}
			if fromBottom {
				to.Y = size.Y - 1 - y
			}
			if swapped {
				to.X, to.Y = to.Y, to.X
			}
			out.SetRGBA(to.X, to.Y, row.RGBAAt(x, 0))
		}
	}
	return out
}
