package photo

import (
	"encoding/binary"
	"errors"
)

var errRecording = errors.New("a recording must be a WAV or MP3 file")

// CleanRecording returns a WAV or MP3 file without its tags, which hold the same kinds of things as a photo's.
// It does not change data. The format is "wav" or "mp3".
func CleanRecording(data []byte) (clean []byte, format string, err error) {
	if has(data, 0, "RIFF") && has(data, 8, "WAVE") {
		return cleanWAV(data), "wav", nil
	}
	const id3Header, id3v1, apeFooter = 10, 128, 32
	for has(data, 0, "ID3") && len(data) >= id3Header {
		size := id3Header + (int(data[6]&0x7f)<<21 | int(data[7]&0x7f)<<14 | int(data[8]&0x7f)<<7 | int(data[9]&0x7f))
		data = data[min(size, len(data)):]
	}
	for {
		if len(data) >= id3v1 && has(data, len(data)-id3v1, "TAG") {
			data = data[:len(data)-id3v1]
		} else if len(data) >= apeFooter && has(data, len(data)-apeFooter, "APETAGEX") {
			size := uint64(binary.LittleEndian.Uint32(data[len(data)-20:])) // without the tag's header, which goes next
			data = data[:len(data)-int(min(max(size, apeFooter), uint64(len(data))))]
		} else {
			break
		}
	}
	if len(data) < 4 || data[0] != 0xff || data[1] < 0xe0 {
		return nil, "", errRecording
	}
	return data, "mp3", nil
}

func cleanWAV(data []byte) []byte {
	clean := append(make([]byte, 0, len(data)), data[:riffHead]...)
	for name, body := range riffChunks(data[riffHead:]) {
		if name == "fmt " || name == "fact" || name == "data" {
			clean = appendRIFFChunk(clean, name, body)
		}
	}
	binary.LittleEndian.PutUint32(clean[4:], uint32(len(clean)-8))
	return clean
}
