package photo

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// An MP3 file (ISO/IEC 11172-3 and 13818-3) is a row of frames, each with a header that gives its size. Tags may stand anywhere between them.

// cleanMP3 copies the frames, and nothing else.
func cleanMP3(data []byte) ([]byte, error) {
	if MP3FrameSize(data) == 0 && tagSize(data) == 0 && !startsLate(data) {
		return nil, errRecording
	}
	clean := make([]byte, 0, len(data))
	var starts []int // of the frames in clean
	// A frame that follows a frame or a tag is one. Among other bytes, only a row of frames is no accident.
	rest, later := cutAPE(data)
	for expected := true; len(rest)+len(later) > 0; {
		if len(rest) == 0 {
			rest, later = cutAPE(later)
			expected = true
			continue
		}
		if size := tagSize(rest); size > 0 {
			rest, expected = rest[min(size, len(rest)):], true
			continue
		}
		size := MP3FrameSize(rest)
		if size == 0 || !expected && !startsFrames(rest) {
			if expected && isFreeFormat(rest) {
				return nil, errRecording
			}
			rest, expected = rest[1:], false
			continue
		}
		frame, tagAt, whole := rest[:min(size, len(rest))], 0, size <= len(rest)
		// A recording may stop in the middle of a frame, and be tagged after that. So a frame is whole only if something known follows it.
		if next := rest[len(frame):]; MP3FrameSize(next) == 0 {
			tagAt = firstTag(frame)
			whole = whole && tagAt == 0 && (len(next) == 0 || slices.ContainsFunc(tagMarks, func(mark string) bool { return has(next, 0, mark) }))
		}
		if whole {
			starts, clean = append(starts, len(clean)), append(clean, frame...)
		}
		rest, expected = rest[cmp.Or(tagAt, len(frame)):], true
	}
	// The node cleans the file again, and would take such a frame for a cut one.
	for len(starts) > 0 && firstTag(clean[starts[len(starts)-1]:]) > 0 {
		clean, starts = clean[:starts[len(starts)-1]], starts[:len(starts)-1]
	}
	if len(clean) == 0 {
		return nil, errRecording
	}
	format := func(at int) [3]byte { return [3]byte{clean[at+1] | 1, clean[at+2] & 0x0c, clean[at+3] >> 6 / 3} } // version and layer, rate, mono
	if slices.ContainsFunc(starts, func(at int) bool { return format(at) != format(0) }) {
		return nil, errMixed
	}
	// Decoders stop at the count in an encoder's first frame, which knows nothing of recordings that were joined to it.
	head := clean[:min(MP3FrameSize(clean)-5, 48)]
	if at := max(bytes.Index(head, []byte("Xing\x00\x00\x00")), bytes.Index(head, []byte("Info\x00\x00\x00"))); at > 0 && clean[at+7]&1 != 0 {
		binary.BigEndian.PutUint32(clean[at+8:], uint32(len(starts)-1))
	}
	return clean, nil
}

// bitRates are in kbit/s: for layers I, II and III of MPEG-1, and then for layer I and the others of MPEG-2.
var bitRates = [5][15]int{
	{0, 32, 64, 96, 128, 160, 192, 224, 256, 288, 320, 352, 384, 416, 448},
	{0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384},
	{0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320},
	{0, 32, 48, 56, 64, 80, 96, 112, 128, 144, 160, 176, 192, 224, 256},
	{0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160},
}

// isHeader reports whether data starts with a frame's header that uses no reserved value.
func isHeader(data []byte) bool {
	return len(data) >= 4 && data[0] == 0xff && data[1] >= 0xe0 && data[1]>>3&3 != 1 && data[1]>>1&3 != 0 && data[2]>>4 != 15 && data[2]>>2&3 != 3
}

// isFreeFormat reports whether data starts with a header that gives no size. Few decoders read such a file.
func isFreeFormat(data []byte) bool { return isHeader(data) && data[2]>>4 == 0 }

// MP3FrameSize returns the size of the frame that starts data, or 0.
func MP3FrameSize(data []byte) int {
	if !isHeader(data) || isFreeFormat(data) {
		return 0
	}
	const mpeg1 = 3
	version, layer, padding := data[1]>>3&3, 4-int(data[1]>>1&3), int(data[2]>>1&1)
	sampleRate := [3]int{44100, 48000, 32000}[data[2]>>2&3] / [4]int{4, 0, 2, 1}[version]
	table := layer - 1
	if version != mpeg1 {
		table = min(layer+2, 4)
	}
	bitRate := 1000 * bitRates[table][data[2]>>4]
	switch {
	case layer == 1:
		return (12*bitRate/sampleRate + padding) * 4
	case layer == 3 && version != mpeg1:
		return 72*bitRate/sampleRate + padding
	default:
		return 144*bitRate/sampleRate + padding
	}
}

// startsFrames reports whether data starts with three frames of one version, layer and sample rate.
func startsFrames(data []byte) bool {
	rest := data
	for range 3 {
		size := MP3FrameSize(rest)
		if size == 0 || rest[1] != data[1] || rest[2]&0x0c != data[2]&0x0c {
			return false
		}
		rest = rest[min(size, len(rest)):]
	}
	return true
}

// startsLate reports whether frames or a tag follow some padding, the rest of a frame that was cut, or a RIFF header.
// Other containers, such as a video's, hold their sound further in.
func startsLate(data []byte) bool {
	const longestFrame = 2881
	data = bytes.TrimLeft(data, "\x00")
	for at := range min(len(data), longestFrame) {
		if startsFrames(data[at:]) {
			return !has(data, 4, "ftyp") && !has(data, 0, "\x1a\x45\xdf\xa3") && !has(data, 8, "AVI ")
		}
	}
	return tagSize(data) > 0
}

const apeMark, apeHeader, apeFlagsAt, apeIsHeader, apeHasHeader = "APETAGEX", 32, 23, 0x20, 0x80

var tagMarks = []string{"TAG", "ID3", apeMark, "LYRICSBEGIN"}

// cutAPE returns what stands before and after the first APE tag that has no header, and so gives its size only at its end.
func cutAPE(data []byte) (before, after []byte) {
	for at := 0; ; at++ {
		n := bytes.Index(data[at:], []byte(apeMark))
		if at += n; n < 0 || at+apeHeader > len(data) {
			return data, nil
		}
		if end := int64(at + apeHeader); data[at+apeFlagsAt]&(apeIsHeader|apeHasHeader) == 0 {
			return data[:min(max(end-int64(binary.LittleEndian.Uint32(data[at+12:])), 0), int64(at))], data[end:]
		}
	}
}

// tagSize returns the size that the ID3 or APE tag at the start of data claims, or 0. A tag that does not give its size at its start is passed over like any stray bytes.
func tagSize(data []byte) int {
	const id3v1, id3Header, id3HasFooter = 128, 10, 0x10
	var size uint64
	switch {
	case has(data, 0, "ID3") && len(data) >= id3Header && data[3] <= 4 && (data[6]|data[7]|data[8]|data[9]) < 0x80:
		size = id3Header + (uint64(data[6])<<21 | uint64(data[7])<<14 | uint64(data[8])<<7 | uint64(data[9]))
		if data[5]&id3HasFooter != 0 {
			size += id3Header
		}
	case has(data, 0, apeMark) && len(data) >= apeHeader && data[apeFlagsAt]&apeIsHeader != 0:
		size = apeHeader + uint64(binary.LittleEndian.Uint32(data[12:]))
	case has(data, 0, "TAG") && (len(data) == id3v1 || len(data) > id3v1 && (isHeader(data[id3v1:]) || has(data, id3v1, "ID3"))):
		size = id3v1
	}
	return int(min(size, math.MaxInt32))
}

// firstTag returns where the first mark of a tag stands in a frame, or 0 if none does.
func firstTag(frame []byte) (first int) {
	for _, mark := range tagMarks {
		if at := bytes.Index(frame, []byte(mark)); at > 0 && (first == 0 || at < first) {
			first = at
		}
	}
	return first
}
