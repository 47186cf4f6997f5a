package sound

import (
	"bytes"
	"encoding/binary"
)

// aacSlack is how many seconds a decoder may trim from the two ends of a recording.
func aacSlack(rate float64) float64 { return 0.05 + 4096/rate }

// opusSlack is the same for each take of Opus.
const opusSlack = 0.2

// isTrailer reports whether data is nothing, or a tag that ends a file.
func isTrailer(data []byte) bool {
	return len(data) == 0 || len(data) == 128 && bytes.HasPrefix(data, []byte("TAG")) || bytes.HasPrefix(data, []byte("APETAGEX"))
}

func isADTS(data []byte) bool { return len(data) >= 7 && data[0] == 0xff && data[1]&0xf6 == 0xf0 }

// adtsSeconds walks the frames of a bare AAC stream.
func adtsSeconds(file []byte) (float64, error) {
	format := func(frame []byte) uint16 { return binary.BigEndian.Uint16(frame[2:]) & 0x3dc0 } // its rate and channels
	rates := [16]float64{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}
	rate, samples := rates[file[2]>>2&15], 0.0
	for rest := file; !isTrailer(rest); {
		if !isADTS(rest) || rate == 0 {
			return 0, errDamaged
		}
		size := int(binary.BigEndian.Uint32(rest[2:]) >> 5 & 0x1fff)
		if size < 7 || size > len(rest) {
			return 0, errDamaged
		}
		if format(rest) != format(file) {
			return 0, errChanges
		}
		samples, rest = samples+1024, rest[size:]
	}
	return samples/rate - aacSlack(rate), nil
}

// flacSeconds reads the length in a FLAC's header. A decoder drops a frame whose checksum fails, so damage shows as a shorter sound.
func flacSeconds(file []byte) (float64, error) {
	const fieldsAt, resamplerSlack = 18, 0.01
	if len(file) < fieldsAt+8 {
		return 0, errDamaged
	}
	fields := binary.BigEndian.Uint64(file[fieldsAt:])
	return float64(fields&(1<<36-1))/float64(max(fields>>44, 1)) - resamplerSlack, nil
}

// opusSeconds returns the length of a packet, which its first two bytes give (RFC 6716, 3.1).
func opusSeconds(packet []byte) float64 {
	if len(packet) == 0 {
		return 0
	}
	config, frames := packet[0]>>3, [4]byte{1, 2, 2, 0}[packet[0]&3]
	if frames == 0 && len(packet) > 1 {
		frames = packet[1] & 0x3f
	}
	milliseconds := [4]float64{2.5, 5, 10, 20}[config&3]
	if config < 12 {
		milliseconds = [4]float64{10, 20, 40, 60}[config&3]
	} else if config < 16 {
		milliseconds = [2]float64{10, 20}[config&1]
	}
	return float64(frames) * milliseconds / 1000
}

// oggSeconds checks each page's sum and number. It counts only Opus, whose packets say their length.
// It does not demand the mark of the last page, which some recorders never set.
func oggSeconds(file []byte) (seconds float64, err error) {
	const head, continued, first = 27, 1, 2
	type stream struct {
		next    uint32
		opus    bool
		packets int
	}
	streams, tracks := map[uint32]*stream{}, 0
	for !isTrailer(file) {
		if len(file) < head || !bytes.HasPrefix(file, []byte("OggS")) || len(file) < head+int(file[head-1]) {
			return 0, errDamaged
		}
		lacing := file[head : head+int(file[head-1])]
		size := head + len(lacing)
		for _, length := range lacing {
			size += int(length)
		}
		if size > len(file) || oggSum(file[:size]) != binary.LittleEndian.Uint32(file[22:]) {
			return 0, errDamaged
		}
		flags, serial, number, body := file[5], binary.LittleEndian.Uint32(file[14:]), binary.LittleEndian.Uint32(file[18:]), file[head+len(lacing):size]
		if flags&first == 0 {
			tracks = 0 // Streams that play together begin together. One that begins later is a further take.
		} else {
			streams[serial] = &stream{next: number, opus: bytes.HasPrefix(body, []byte("OpusHead"))}
			if streams[serial].opus || bytes.HasPrefix(body, []byte("\x01vorbis")) || bytes.HasPrefix(body, []byte("\x7fFLAC")) {
				tracks, seconds = tracks+1, seconds-opusSlack
			}
		}
		s := streams[serial]
		if s == nil || s.next != number {
			return 0, errDamaged
		}
		if s.next++; tracks > 1 {
			return 0, errTracks
		}
		starts := flags&continued == 0
		for _, length := range lacing {
			if starts {
				if s.packets++; s.opus && s.packets > 2 { // The first two are its header and its tags.
					seconds += opusSeconds(body[:length])
				}
			}
			body, starts = body[length:], length < 255
		}
		file = file[size:]
	}
	return seconds, nil
}

// oggSum is a CRC-32 with the highest bit first, which package crc32 does not have. It takes the page's own sum for zeros.
func oggSum(page []byte) (sum uint32) {
	for at, b := range page {
		if at < 22 || at >= 26 {
			sum ^= uint32(b) << 24
		}
		for range 8 {
			sum = sum<<1 ^ 0x04c11db7*(sum>>31)
		}
	}
	return sum
}
