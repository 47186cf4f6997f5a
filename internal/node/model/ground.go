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

// mayBeClear reports whether a picture has a place for transparency.
func mayBeClear(p *photo.Photo) bool {
	switch p.Type {
	case "image/png":
		const colourTypeAt, hasAlpha = 25, 4
		return len(p.Data) > colourTypeAt && p.Data[colourTypeAt]&hasAlpha != 0 || bytes.Contains(p.Data, []byte("tRNS"))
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

// layOnGround makes a picture opaque. Writing may be dark or light, so the ground is the one of white, black and grey that hides the least of it.
func layOnGround(picture *image.RGBA) {
	const near = 48
	grounds := []int{0xff, 0, 0x80}
	hidden := make([]int, len(grounds))
	for pixel := range slices.Chunk(picture.Pix, 4) {
		alpha := int(pixel[3])
		for i, ground := range grounds {
			// The colours have been multiplied by alpha.
			brightest, darkest := int(slices.Max(pixel[:3]))*0xff, int(slices.Min(pixel[:3]))*0xff
			if brightest <= (ground+near)*alpha && darkest >= (ground-near)*alpha {
				hidden[i] += alpha
			}
		}
	}
	ground := grounds[slices.Index(hidden, slices.Min(hidden))]
	for pixel := range slices.Chunk(picture.Pix, 4) {
		showing := byte(ground * (0xff - int(pixel[3])) / 0xff)
		pixel[0], pixel[1], pixel[2], pixel[3] = pixel[0]+showing, pixel[1]+showing, pixel[2]+showing, 0xff
	}
}
