package pdf

import (
	"bytes"
	"compress/flate"
	"encoding/ascii85"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"io"

	"golang.org/x/image/tiff/lzw"

	"larchmere.example/blindlot/clients/convert/refusal"
)

const (
	maxStream   = 256 << 20 // unpacked, which is a colour scan of A4 at 900 dpi
	maxUnpacked = 4 << 30   // in all of a file's streams
)

var (
	errDamaged  = refusal.Rejected("is damaged")
	errFilter   = refusal.Rejected("is packed in a way that cannot be read: %s", advice)
	errUnpacked = refusal.TooLarge("unpacks to too many bytes")
)

// unpack undoes a stream's filters, up to that of a picture, and fails where PDFium would stop quietly. It leaves predictors in place.
func (d *document) unpack(o object) (data []byte, err error) {
	s := as[*stream](o)
	if s == nil || s.dict["F"] != nil { // With F, the data is in another file.
		return nil, errDamaged
	}
	data = s.data
	for i, filter := range listOf(s.dict["Filter"]) {
		if len(data) == 0 {
			break
		}
		switch as[name](filter) {
		case "FlateDecode", "Fl":
			data, err = inflate(data)
		case "LZWDecode", "LZW":
			data, err = readAll(lzw.NewReader(bytes.NewReader(data), lzw.MSB, 8))
		case "ASCII85Decode", "A85":
			digits, _, _ := bytes.Cut(data, []byte("~"))
			if bytes.IndexByte(digits, 0) >= 0 { // The decoder would take zeroed bytes for spaces.
				return nil, errDamaged
			}
			data, err = readAll(ascii85.NewDecoder(bytes.NewReader(digits)))
		case "ASCIIHexDecode", "AHx":
			data = fromHex(data)
		case "RunLengthDecode", "RL":
			data, err = expandRuns(data)
		case "DCTDecode", "DCT":
			err = checkJPEG(data)
		case "JPXDecode":
			if !bytes.Contains(data[max(0, len(data)-4096):], []byte{0xff, 0xd9}) { // the marker that ends its code stream
				err = errDamaged
			}
		case "CCITTFaxDecode", "CCF":
			if options := listOf(s.dict["DecodeParms"]); i < len(options) {
				err = checkFax(data, as[dict](options[i]), int64(as[float64](s.dict["Height"])))
			}
		case "JBIG2Decode", "Crypt":
		default:
			return nil, errFilter
		}
		if d.unpacked += int64(len(data)); len(data) > maxStream || d.unpacked > maxUnpacked {
			return nil, errUnpacked
		}
		if errors.Is(err, errFilter) {
			return nil, err
		} else if err != nil {
			return nil, errDamaged
		}
	}
	return data, nil
}

func readAll(r io.Reader) ([]byte, error) { return io.ReadAll(io.LimitReader(r, maxStream+1)) }

// inflate accepts a stream without a checksum, or one that was flushed but not closed, as some writers leave them.
func inflate(packed []byte) ([]byte, error) {
	if len(packed) < 2 || packed[0]&0x0f != 8 || binary.BigEndian.Uint16(packed)%31 != 0 {
		return nil, errDamaged
	}
	rest := bytes.NewBuffer(packed[2:])
	data, err := readAll(flate.NewReader(rest))
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF) && bytes.HasSuffix(bytes.TrimRight(packed, "\r\n"), []byte{0, 0, 0xff, 0xff}):
		err = nil
	case err == nil && rest.Len() >= 4 && binary.BigEndian.Uint32(rest.Bytes()) != adler32.Checksum(data):
		err = errDamaged
	}
	return data, err
}

func expandRuns(packed []byte) (data []byte, err error) {
	for len(packed) > 0 && packed[0] != 128 && len(data) <= maxStream {
		length, times := int(packed[0])+1, 1
		if packed[0] > 128 {
			length, times = 1, 257-int(packed[0])
		}
		if length >= len(packed) {
			return nil, errDamaged
		}
		data, packed = append(data, bytes.Repeat(packed[1:1+length], times)...), packed[1+length:]
	}
	return data, nil
}
