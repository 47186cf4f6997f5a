package photo

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"slices"
)

// PNG, WebP and GIF are plain lists of named pieces, so each is cleaned by copying the pieces that draw the picture.

const pngSignature = "\x89PNG\r\n\x1a\n"

// pngChunks are those that draw the picture, with the most that each may hold.
var pngChunks = map[string]int{
	"IHDR": 13, "PLTE": 768, "tRNS": 256, "gAMA": 4, "cHRM": 32, "sRGB": 1, "cICP": 4, "sBIT": 4, "CgBI": 4, "acTL": 8, "fcTL": 26,
	"IDAT": math.MaxInt32, "fdAT": math.MaxInt32,
}

func cleanPNG(data []byte) (Photo, error) {
	const framing = 12 // a chunk's length, name and checksum
	p := Photo{Type: "image/png", Data: append(make([]byte, 0, len(data)), pngSignature...)}
	var turns orientations
	// Packed text can grow a thousandfold, so the room for it follows the file's size.
	pixelsAt, textRoom := 0, min(128<<10+64*int64(len(data)), 8<<20)
	for rest := data[len(pngSignature):]; len(rest) >= framing; {
		chunk, ok := section(rest, 0, framing+uint64(binary.BigEndian.Uint32(rest)))
		if !ok {
			break
		}
		name, body := string(chunk[4:8]), chunk[8:len(chunk)-4]
		rest = rest[len(chunk):]
		switch name {
		case "IHDR":
			if len(body) < 8 {
				return p, errDamaged
			}
			p.Pixels = max(p.Pixels, uint64(binary.BigEndian.Uint32(body))*uint64(binary.BigEndian.Uint32(body[4:])))
		case "IDAT":
			pixelsAt = cmp.Or(pixelsAt, len(p.Data))
		case "eXIf":
			turns.readEXIF(body)
		case "tEXt", "zTXt", "iTXt":
			ok = turns.readPNGText(name, body, &textRoom)
		case "IEND":
			if block := turns.apply(&p); block != nil {
				p.Data = slices.Insert(p.Data, cmp.Or(pixelsAt, len(p.Data)), appendPNGChunk(nil, "eXIf", block)...)
			}
			p.Data = appendPNGChunk(p.Data, name, nil)
			return p, nil
		}
		most, kept := pngChunks[name]
		if !ok || kept && len(body) > most {
			break
		}
		if kept {
			p.Data, p.Several = append(p.Data, chunk...), p.Several || name == "fdAT"
		}
	}
	return p, errDamaged
}

func appendPNGChunk(dst []byte, name string, body []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(body)))
	start := len(dst)
	dst = append(append(dst, name...), body...)
	return binary.BigEndian.AppendUint32(dst, crc32.ChecksumIEEE(dst[start:]))
}

// riffHead is the size of a RIFF file's mark, length and kind, and chunkHead that of a chunk's name and length.
const riffHead, chunkHead = 12, 8

// riffChunks yields each chunk's name and body. A last one that claims too much, as a recorder's often does, gets what there is.
func riffChunks(rest []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for len(rest) >= 8 {
			size := int(min(uint64(binary.LittleEndian.Uint32(rest[4:])), uint64(len(rest)-8)))
			if !yield(string(rest[:4]), rest[8:8+size]) {
				return
			}
			rest = rest[min(8+size+size%2, len(rest)):]
		}
	}
}

func cleanWebP(data []byte) (Photo, error) {
	// The extended header's flags.
	const (
		hasEXIF       = 0x08
		alphaOrMotion = 0x12
	)
	const animationSize, frameHead = 6, 16
	pixelChunks := []string{"VP8 ", "VP8L", "ALPH"}
	var turns orientations
	p := Photo{Type: "image/webp", Data: append(make([]byte, 0, len(data)), data[:riffHead]...)}
	file, ok := section(data, 0, 8+uint64(binary.LittleEndian.Uint32(data[4:])))
	if !ok || len(file) < riffHead {
		return p, errDamaged
	}
	flagsAt := 0
	for name, body := range riffChunks(file[riffHead:]) {
		p.Pixels = max(p.Pixels, webPPixels(name, body))
		switch name {
		case "VP8X":
			if len(body) != 10 || flagsAt != 0 {
				return p, errDamaged
			}
			flagsAt = len(p.Data) + 8
			p.Data = appendRIFFChunk(p.Data, name, body)
			p.Data[flagsAt] &= alphaOrMotion
		case "ANIM":
			p.Data = appendRIFFChunk(p.Data, name, body[:min(len(body), animationSize)])
		case "ANMF": // A frame has chunks of its own.
			frame := slices.Clone(body[:min(len(body), frameHead)])
			for name, body := range riffChunks(body[len(frame):]) {
				if slices.Contains(pixelChunks, name) {
					frame = appendRIFFChunk(frame, name, body)
				}
			}
			p.Data = appendRIFFChunk(p.Data, name, frame)
		case "EXIF":
			turns.readEXIF(body)
		case "XMP ":
			turns.readXMP(body)
		}
		if slices.Contains(pixelChunks, name) {
			p.Data = appendRIFFChunk(p.Data, name, body)
		}
	}
	if flagsAt != 0 && turns.apply(&p) != nil { // Decoders look for an orientation only under the extended header.
		p.Data = appendRIFFChunk(p.Data, "EXIF", turns.apply(&p))
		p.Data[flagsAt] |= hasEXIF
	}
	binary.LittleEndian.PutUint32(p.Data[4:], uint32(len(p.Data)-8))
	return p, nil
}

// webPPixels returns the size of the canvas or picture that a chunk describes, or 0.
func webPPixels(name string, body []byte) uint64 {
	const side14, side24 = 1<<14 - 1, 1<<24 - 1
	switch {
	case name == "VP8X" && len(body) >= 10:
		sides := binary.LittleEndian.Uint64(body[2:]) >> 16
		return (sides&side24 + 1) * (sides>>24 + 1)
	case name == "VP8L" && len(body) >= 5:
		sides := uint64(binary.LittleEndian.Uint32(body[1:]))
		return (sides&side14 + 1) * (sides>>14&side14 + 1)
	case name == "VP8 " && len(body) >= 10:
		sides := uint64(binary.LittleEndian.Uint32(body[6:]))
		return (sides & side14) * (sides >> 16 & side14)
	default:
		return 0
	}
}

func appendRIFFChunk(dst []byte, name string, body []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(append(dst, name...), uint32(len(body)))
	return append(append(dst, body...), make([]byte, len(body)%2)...)
}

func cleanGIF(data []byte) (Photo, error) {
	const (
		screenSize, imageSize       = 13, 10
		extension, image, trailer   = 0x21, 0x2c, 0x3b
		graphicControl, controlSize = 0xf9, 8
	)
	p := Photo{Type: "image/gif"}
	if len(data) < screenSize || len(data) < screenSize+paletteSize(data[10]) {
		return p, errDamaged
	}
	p.Pixels = uint64(binary.LittleEndian.Uint16(data[6:])) * uint64(binary.LittleEndian.Uint16(data[8:]))
	at := screenSize + paletteSize(data[10])
	p.Data = append(make([]byte, 0, len(data)), data[:at]...)
	for frames := 0; at < len(data); {
		start, keep := at, true
		switch {
		case data[at] == trailer:
			p.Data = append(p.Data, trailer)
			return p, nil
		case data[at] == extension && at+1 < len(data):
			keep = data[at+1] == graphicControl
			at += 2
		case data[at] == image && at+imageSize < len(data):
			frames++
			p.Several = frames > 1
			at += imageSize + paletteSize(data[at+imageSize-1]) + 1
		default:
			return p, errDamaged
		}
		for at < len(data) && data[at] != 0 {
			at += 1 + int(data[at])
		}
		at++
		if keep && data[start] == extension && at-start != controlSize {
			break
		}
		if keep && at <= len(data) {
			p.Data = append(p.Data, data[start:at]...)
		}
	}
	return p, errDamaged
}

// paletteSize returns the bytes of a GIF's table of colours, which it has if the top flag is set.
func paletteSize(flags byte) int { return int(flags>>7) * 3 << (1 + flags&7) }
