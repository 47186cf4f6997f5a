package model

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"image"
	"image/draw"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/photo"
)

// noTurn is the Orientation of a picture that is stored as it is to be shown.
const noTurn photo.Orientation = 0

const (
	// maxRedrawn bounds the pixels of a photo that the node decodes, at up to 16 bytes each. Phones write up to 50 million by default.
	maxRedrawn = 64 << 20
	// maxScans bounds a progressive JPEG. Encoders write about ten, and a scan of a few bytes makes a decoder visit every pixel.
	maxScans = 24
	// maxGrowth bounds the bytes that redrawing adds to one question. A picture that packs well along its rows need not along its columns.
	maxGrowth = 48 << 20
	// redrawnQuality loses less than the camera's own JPEG did.
	redrawnQuality = 97
)

// easels bound the memory that decoded photos take. Those larger than a phone's usual one have a place of their own, so that they hold up no other.
type easels struct{ usual, large chan struct{} }

func newEasels() easels { return easels{usual: make(chan struct{}, 2), large: make(chan struct{}, 1)} }

// redrawPhotos makes each photo look to the model as it does to its sender. A phone stores a portrait sideways, with a tag
// that llama.cpp does not read. Neither server reads any frame but the first. llama.cpp passes over transparency, and vLLM lays it on white.
// vLLM also shows all but the darkest shades of a 16-bit grey as white.
func (e *Engine) redrawPhotos(ctx context.Context, q *node.Question, r *chat.Request) error {
	room := maxGrowth
	for i, m := range r.Messages {
		if m.Content == nil {
			continue
		}
		for _, part := range m.Content.Parts {
			if part.ImageURL == nil {
				continue
			}
			p := &part.ImageURL.URL.Photo
			before := len(p.Data)
			if err := e.easels.redraw(ctx, p, before+room); err != nil {
				return fmt.Errorf("messages[%d]: %w", i, err)
			}
			growth := max(len(p.Data)-before, 0)
			room -= growth
			// The server's request holds the photo again, in base64.
			if err := q.Grow(growth + base64.StdEncoding.EncodedLen(growth)); err != nil {
				return err
			}
		}
	}
	return nil
}

// redraw turns a photo upright, gives it an opaque ground, and leaves it 8 bits for each colour. The result may take limit bytes.
func (e easels) redraw(ctx context.Context, p *photo.Photo, limit int) error {
	sideways, deep, chunks := p.Orientation != noTurn, isDeepGrey(p), webPChunks(p)
	switch {
	case p.Several || chunks["ANMF"] > 1:
		return errors.New("the model would see only the first frame or page of a picture that has several: send each as a photo")
	case p.Unusual || chunks[webPAlpha] > 0 || isClearHEIF(p):
		return errors.New("the model could miss what a picture of this format shows by its transparency, or in a grey of over 8 bits: send it as a PNG")
	case !sideways && !deep && !mayBeClear(p):
		return nil
	case p.Pixels > maxRedrawn:
		return fmt.Errorf("a photo of over %d megapixels must be stored upright, with no transparency and no grey of 16 bits", maxRedrawn>>20)
	case p.Type == "image/jpeg" && bytes.Count(p.Data, []byte("\xff\xda")) > maxScans:
		return fmt.Errorf("a JPEG of over %d scans must be stored upright", maxScans)
	}
	easel := e.usual
	if p.Pixels > maxRedrawn/4 {
		easel = e.large
	}
	select {
	case easel <- struct{}{}:
		defer func() { <-easel }()
	case <-ctx.Done():
		return ctx.Err()
	}
	stored, err := decode(p, whileWanted{ctx, bytes.NewReader(p.Data)})
	if err != nil {
		return errors.New("a photo is cut short, or is sideways or clear in a form that the node cannot decode: send it whole and upright, as a JPEG")
	}
	opaque, known := stored.(interface{ Opaque() bool })
	flat := !known || !opaque.Opaque()
	if !sideways && !deep && !flat {
		return nil
	}
	picture := upright(stored, p.Orientation)
	if flat {
		layOnGround(picture)
	}
	out := limitedFile{limit: limit}
	if p.Type == "image/jpeg" {
		err = jpeg.Encode(&out, picture, &jpeg.Options{Quality: redrawnQuality})
	} else {
		p.Type, err = "image/png", (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&out, picture)
	}
	p.Data, p.Orientation = out.data, noTurn
	return err
}

// A limitedFile stops an encoder that writes too much.
type limitedFile struct {
	data  []byte
	limit int
}

func (f *limitedFile) Write(p []byte) (int, error) {
	if len(f.data)+len(p) > f.limit {
		return 0, fmt.Errorf("upright and with no transparency, the photos would take over %d MiB more: store them so, or send fewer or smaller ones", maxGrowth>>20)
	}
	f.data = append(f.data, p...)
	return len(p), nil
}

func decode(p *photo.Photo, file io.Reader) (image.Image, error) {
	switch p.Type {
	case "image/jpeg":
		return jpeg.Decode(file)
	case "image/png":
		return png.Decode(file)
	case "image/gif":
		return gif.Decode(file)
	case "image/bmp":
		return decodeBitmap(p.Data)
	default:
		return nil, image.ErrFormat
	}
}

// whileWanted stops a decoder once its question has been given up.
type whileWanted struct {
	ctx  context.Context
	file io.Reader
}

func (w whileWanted) Read(p []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.file.Read(p)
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
