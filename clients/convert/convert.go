// Command convert is the part of converting a user's files that the wheel and the npm package share, so that both draw and refuse the same things.
// Each of them brings the decoders: PDFium, libheif, and FFmpeg or the browser. Those skip what they cannot read, and this program sees that nothing is skipped.
//
// It runs for one file, in a process or a worker of its own, and touches neither the network nor the disk.
package main

import (
	"bytes"
	"errors"
	"image"
	"image/jpeg"
	"strconv"

	"larchmere.example/blindlot/clients/convert/pdf"
	"larchmere.example/blindlot/clients/convert/refusal"
	"larchmere.example/blindlot/clients/convert/sound"
)

const jpegQuality = 90

// steps holds what a client can ask for. A number among the inputs is in decimal.
var steps = map[string]func(inputs [][]byte) ([]byte, error){
	// The file, and PDFium's copy of it, give a PDF to draw page by page.
	"pdf": func(in [][]byte) ([]byte, error) { return pdf.Prepare(in[0], in[1]) },
	// These two check a file before it is decoded, and give nothing.
	"heic":  func(in [][]byte) ([]byte, error) { return nil, checkHEIC(in[0]) },
	"sound": func(in [][]byte) ([]byte, error) { return nil, sound.Check(in[0]) },
	// The file, its number of channels and its decoded samples give a WAV.
	"wav": func(in [][]byte) ([]byte, error) { return sound.WAV(in[0], number(in[1]), in[2]) },
	// A width and opaque pixels give a JPEG. A browser's canvas cannot be trusted with this, since some add noise to it against fingerprinting.
	"jpeg": func(in [][]byte) ([]byte, error) {
		width, out := number(in[0]), new(bytes.Buffer)
		picture := &image.RGBA{Pix: in[1], Stride: 4 * width, Rect: image.Rect(0, 0, width, len(in[1])/(4*width))}
		err := jpeg.Encode(out, picture, &jpeg.Options{Quality: jpegQuality})
		return out.Bytes(), err
	},
}

// number returns at least 1.
func number(digits []byte) int {
	n, _ := strconv.Atoi(string(digits))
	return max(n, 1)
}

// run returns "ok" and a step's result, or an error's code and message.
func run(step string, inputs [][]byte) (code string, result []byte) {
	result, err := steps[step](inputs)
	if err == nil {
		return "ok", result
	}
	refused := &refusal.Error{Code: "rejected"}
	errors.As(err, &refused)
	return refused.Code, []byte(err.Error())
}
