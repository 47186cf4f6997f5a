package pdf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image/jpeg"
	"io"
	"strings"

	"golang.org/x/image/ccitt"
)

// maxCheckedPixels bounds the pictures that are decoded to look for damage.
const maxCheckedPixels = 64 << 20

// The markers of a JPEG (ITU T.81, B.1.1.3).
const (
	baseline     = 0xc0
	progressive  = 0xc2
	huffman      = 0xc4
	lastFrame    = 0xcf
	firstRestart = 0xd0
	endOfImage   = 0xd9
	startOfScan  = 0xda
	restartEvery = 0xdd
)

// checkJPEG fails if a picture's coded data is cut or garbled, or if PDFium would draw it black. Go's decoder refuses some forms that PDFium draws, and those pass.
func checkJPEG(data []byte) error {
	data = data[max(0, bytes.Index(data, []byte{0xff, 0xd8})):]
	frame, restarts, rest := byte(baseline), false, data[min(2, len(data)):]
	for ; len(rest) > 4 && rest[0] == 0xff && rest[1] != startOfScan && rest[1] != 0xff; rest = rest[min(len(rest), 2+int(binary.BigEndian.Uint16(rest[2:]))):] {
		marker := rest[1]
		restarts = restarts || marker == restartEvery
		if marker >= baseline && marker <= lastFrame && marker != huffman {
			// It may be arithmetic or lossless, have 12 bits, or state its height only at its end.
			if frame = marker; frame > progressive || rest[4] != 8 || bytes.HasPrefix(rest[5:], []byte{0, 0}) {
				return errFilter
			}
		}
	}
	if frame == progressive && restarts { // Go's decoder miscounts these where colours have fewer samples.
		return checkRestarts(rest)
	}
	size, err := jpeg.DecodeConfig(bytes.NewReader(data))
	if err == nil && int64(size.Width)*int64(size.Height) <= maxCheckedPixels {
		// Some scanners leave out the last marker. With it, only missing pixels are an error.
		_, err = jpeg.Decode(io.MultiReader(bytes.NewReader(data), strings.NewReader("\xff\xd9")))
	}
	if unsupported := jpeg.UnsupportedError(""); errors.As(err, &unsupported) {
		return nil
	}
	return err
}

// checkRestarts fails unless the restart markers of a JPEG's scans come in their order, up to its end.
func checkRestarts(scans []byte) error {
	next := byte(0)
	for {
		at := bytes.IndexByte(scans, 0xff)
		if at < 0 || at+2 > len(scans) {
			return errDamaged
		}
		switch scans = scans[at+1:]; {
		case scans[0] == endOfImage:
			return nil
		case scans[0]&^7 == firstRestart:
			if scans[0] != firstRestart+next {
				return errDamaged
			}
			next = (next + 1) % 8
		case scans[0] != 0 && scans[0] != 0xff && len(scans) > 2: // a segment, with its length
			next, scans = 0, scans[min(len(scans), 1+int(binary.BigEndian.Uint16(scans[1:]))):]
		}
	}
}

// checkFax fails if a scan in Group 4 is cut or garbled. Each row builds on the last, so PDFium would draw all later ones wrongly.
func checkFax(data []byte, options dict, rows int64) error {
	columns := int64(1728)
	if options["Columns"] != nil {
		columns = int64(as[float64](options["Columns"]))
	}
	if as[float64](options["K"]) >= 0 || as[bool](options["EndOfLine"]) || columns < 1 || rows < 1 || rows > maxCheckedPixels/columns {
		return nil
	}
	align := &ccitt.Options{Align: as[bool](options["EncodedByteAlign"])}
	pixels := ccitt.NewReader(bytes.NewReader(data), ccitt.MSB, ccitt.Group4, int(columns), int(rows), align)
	_, err := io.CopyN(io.Discard, pixels, (columns+7)/8*rows)
	return err
}
