package model

import (
	"bytes"
	"encoding/binary"
	"image"
	"slices"

	"larchmere.example/blindlot/internal/wire/photo"
)

// The places of a bitmap's fields. Package photo has checked that the file holds its header and its rows.
const (
	bitmapRowsAt, bitmapHeadSize, bitmapWidth, bitmapHeight = 10, 14, 18, 22
	bitmapDepth, bitmapCompression, bitmapMasks             = 28, 30, 54
)

// The places of a PNG's fields, and the flags of its colour type.
const pngDepth, pngColourType, pngHasColour, pngHasAlpha = 24, 25, 2, 4

// isDeepGrey reports whether a picture is a grey PNG of over 8 bits, as X-rays are.
func isDeepGrey(p *photo.Photo) bool {
	return p.Type == "image/png" && len(p.Data) > pngColourType && p.Data[pngDepth] > 8 && p.Data[pngColourType]&pngHasColour == 0
}

// isClearHEIF reports whether a HEIF or AVIF names a picture as another's transparency. Package photo has removed all other auxiliary pictures.
func isClearHEIF(p *photo.Photo) bool {
	return (p.Type == "image/heic" || p.Type == "image/avif") && bytes.Contains(p.Data, []byte("auxC\x00\x00\x00\x00urn:mpeg:"))
}

const webPAlpha = "ALPH"

// webPChunks counts a WebP's chunks by name. One whose flags say that the picture has transparency counts as webPAlpha.
func webPChunks(p *photo.Photo) map[string]int {
	if p.Type != "image/webp" {
		return nil
	}
	const fileHead, chunkHead, alphaFlag = 12, 8, 0x10
	counts, flagsAt := map[string]int{}, map[string]int{"VP8X": 0, "VP8L": 4}
	for rest := p.Data[fileHead:]; len(rest) >= chunkHead; {
		name, size := string(rest[:4]), int(binary.LittleEndian.Uint32(rest[4:])) // Package photo has written both.
		if at, has := flagsAt[name]; has && at < size && rest[chunkHead+at]&alphaFlag != 0 {
			name = webPAlpha
		}
		counts[name]++
		rest = rest[chunkHead+size+size%2:]
	}
	return counts
}

// mayBeClear reports whether a picture that the node can decode has a place for transparency.
func mayBeClear(p *photo.Photo) bool {
	switch p.Type {
	case "image/png":
		return len(p.Data) > pngColourType && p.Data[pngColourType]&pngHasAlpha != 0 || bytes.Contains(p.Data, []byte("tRNS"))
	case "image/gif":
		for rest, found := p.Data, true; found; {
			_, rest, found = bytes.Cut(rest, []byte("\x21\xf9\x04")) // a graphic control, whose first flag says so
			if len(rest) > 0 && rest[0]&1 != 0 {
				return true
			}
		}
	case "image/bmp":
		const alphaMaskEnd = bitmapMasks + 16
		if p.Data[bitmapCompression] == 0 {
			return p.Data[bitmapDepth] == 32
		}
		hasMask := bitmapHeadSize+binary.LittleEndian.Uint32(p.Data[bitmapHeadSize:]) >= alphaMaskEnd
		return p.Data[bitmapDepth] >= 16 && hasMask && binary.LittleEndian.Uint32(p.Data[alphaMaskEnd-4:]) != 0
	}
	return false
}

// decodeBitmap reads a bitmap that may be clear, if it has a byte each for blue, green, red and alpha.
func decodeBitmap(file []byte) (image.Image, error) {
	const usualMasks = "\x00\x00\xff\x00\x00\xff\x00\x00\xff\x00\x00\x00\x00\x00\x00\xff"
	const plain, masked = 0, 3
	usual := file[bitmapCompression] == plain || file[bitmapCompression] == masked && bytes.HasPrefix(file[bitmapMasks:], []byte(usualMasks))
	if file[bitmapDepth] != 32 || !usual {
		return nil, image.ErrFormat
	}
	number := func(at int) int { return int(int32(binary.LittleEndian.Uint32(file[at:]))) }
	width, height, rows := number(bitmapWidth), number(bitmapHeight), file[number(bitmapRowsAt):]
	picture, anyAlpha := image.NewNRGBA(image.Rect(0, 0, width, max(height, -height))), false
	for i := 0; i < len(picture.Pix); i += 4 {
		to := i
		if height > 0 { // the bottom row comes first
			to = (height-1-i/picture.Stride)*picture.Stride + i%picture.Stride
		}
		copy(picture.Pix[to:], []byte{rows[i+2], rows[i+1], rows[i], rows[i+3]})
		anyAlpha = anyAlpha || rows[i+3] != 0
	}
	for i := 3; !anyAlpha && i < len(picture.Pix); i += 4 { // most programs leave the fourth byte unused
		picture.Pix[i] = 0xff
	}
	return picture, nil
}

// grounds are the shades that a clear picture may be laid on, the most usual first.
var grounds = [...]int{0xff, 0, 0x80, 0xc0, 0x40}

// A stroke is a run of pixels, along a row or column, that have about the shade of one ground.
type stroke struct {
	length int
	// before is the alpha of the pixel before the run, and peak the greatest within it.
	before, peak int
}

// addHidden adds how much of a row or column each ground would hide. A stroke vanishes as far as it stood out from its
// two neighbours by its alpha alone, so opaque parts lose nothing. Thin strokes count most, since they are writing.
func addHidden(hidden *[len(grounds)]float64, pixels []byte, count, step int) {
	const near = 48
	var strokes [len(grounds)]stroke
	for at := range count + 1 {
		var alpha, brightest, darkest int // what lies beyond the edge is clear
		if at < count {
			pixel := pixels[at*step:][:4]
			// The colours have been multiplied by alpha.
			alpha, brightest, darkest = int(pixel[3]), int(slices.Max(pixel[:3]))*0xff, int(slices.Min(pixel[:3]))*0xff
		}
		for i, ground := range grounds {
			s := &strokes[i]
			if alpha > 0 && brightest <= (ground+near)*alpha && darkest >= (ground-near)*alpha {
				s.length, s.peak = s.length+1, max(s.peak, alpha)
				continue
			}
			if lost := s.peak - max(s.before, alpha); lost > 0 {
				hidden[i] += float64(lost) / float64(s.length*s.length)
			}
			*s = stroke{before: alpha}
		}
	}
}

// layOnGround makes a picture opaque. Writing may be dark or light, so the ground is the one that hides the least of it.
func layOnGround(picture *image.RGBA) {
	var hidden [len(grounds)]float64
	size := picture.Rect.Size()
	for y := range size.Y {
		addHidden(&hidden, picture.Pix[y*picture.Stride:], size.X, 4)
	}
	for x := range size.X {
		addHidden(&hidden, picture.Pix[4*x:], size.Y, picture.Stride)
	}
	ground := grounds[slices.Index(hidden[:], slices.Min(hidden[:]))]
	for pixel := range slices.Chunk(picture.Pix, 4) {
		showing := byte(ground * (0xff - int(pixel[3])) / 0xff)
		pixel[0], pixel[1], pixel[2], pixel[3] = pixel[0]+showing, pixel[1]+showing, pixel[2]+showing, 0xff
	}
}
