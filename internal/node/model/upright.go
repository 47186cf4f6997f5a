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
	// maxTurned bounds the pixels of a photo that the node decodes, at up to 12 bytes each. Phones write up to 50 million by default.
	maxTurned = 64 << 20
	// turnedQuality loses less than the camera's own JPEG did.
	turnedQuality = 97
)

// turning lets one photo at a time take that memory.
var turning sync.Mutex

// turnPhotos makes each photo upright. A phone stores a portrait sideways, with a tag that says so, and llama.cpp does not read the tag.
func turnPhotos(r *chat.Request, _ *terms) error {
	return eachPhoto(r, func(p *photo.Photo) error {
		if p.Orientation == photo.Upright {
			return nil
		}
		if err := turn(p); err != nil {
			return fmt.Errorf("a photo is stored sideways or mirrored, and %w: turn it before sending it", err)
		}
		return nil
	})
}

func eachPhoto(r *chat.Request, do func(*photo.Photo) error) error {
	for i, m := range r.Messages {
		if m.Content == nil {
			continue
		}
		for _, part := range m.Content.Parts {
			if part.ImageURL == nil {
				continue
			}
			if err := do(&part.ImageURL.URL.Photo); err != nil {
				return fmt.Errorf("messages[%d]: %w", i, err)
			}
		}
	}
	return nil
}

// flattenPhotos is for llama.cpp, which reads only a picture's first frame, and none of its transparency.
// Black writing on a clear ground would reach the model as all black, so a PNG is laid on white.
func flattenPhotos(r *chat.Request, _ *terms) error {
	return eachPhoto(r, func(p *photo.Photo) error {
		const colourTypeAt, hasAlpha = 25, 4
		switch {
		case p.Animated:
			return errors.New("the model would see only the first frame of an animated picture: send each frame as a photo")
		case p.Type != "image/png" || len(p.Data) <= colourTypeAt || p.Data[colourTypeAt]&hasAlpha == 0 && !bytes.Contains(p.Data, []byte("tRNS")):
			return nil
		case p.Pixels > maxTurned:
			return fmt.Errorf("a PNG of over %d megapixels must have no transparency", maxTurned>>20)
		}
		turning.Lock()
		defer turning.Unlock()
		stored, err := png.Decode(bytes.NewReader(p.Data))
		if err != nil {
			return errors.New("the node cannot decode a PNG that has transparency")
		}
		if picture, ok := stored.(interface{ Opaque() bool }); ok && picture.Opaque() {
			return nil
		}
		flat := image.NewRGBA(stored.Bounds())
		draw.Draw(flat, flat.Rect, image.White, image.Point{}, draw.Src)
		draw.Draw(flat, flat.Rect, stored, flat.Rect.Min, draw.Over)
		var out bytes.Buffer
		err = encodePNG(&out, flat)
		p.Data = out.Bytes()
		return err
	})
}

var encodePNG = (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode

func turn(p *photo.Photo) error {
	decode, encode := png.Decode, encodePNG
	switch {
	case p.Pixels > maxTurned:
		return fmt.Errorf("a node turns none of over %d megapixels", maxTurned>>20)
	case p.Animated:
		return errors.New("a node turns none that is animated")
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
