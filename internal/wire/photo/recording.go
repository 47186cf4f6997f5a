package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

var (
	errRecording = errors.New("a recording must be a WAV or MP3 file")
	errMixed     = errors.New("the MP3 joins recordings that differ in sample rate or channels, which a model would mishear: send each by itself")
	errWAV       = errors.New("the WAV file has no sound, or its header does not say where the sound ends: save it again")
)

// CleanRecording returns a WAV or MP3 file with all its sound and none of its tags, which hold the same kinds of things as a photo's.
// It does not change data. The format is "wav" or "mp3".
func CleanRecording(data []byte) (clean []byte, format string, err error) {
	if has(data, 0, "RIFF") && has(data, 8, "WAVE") {
		return cleanWAV(data)
	}
	clean, err = cleanMP3(data)
	return clean, "mp3", err
}

// formatSizes has the size of the "fmt " chunk for each codec whose data holds nothing but samples: PCM, Microsoft's ADPCM,
// floating point, A-law, µ-law and IMA's ADPCM.
var formatSizes = map[uint16]int{1: 16, 2: 50, 3: 18, 6: 18, 7: 18, 0x11: 20}

// cleanFormat returns a "fmt " chunk's codec, and its fields without what follows them. It returns no fields for any other codec.
func cleanFormat(body []byte) (codec uint16, clean []byte) {
	const extensionAt, extensible, subformatAt, extensibleSize = 18, 0xfffe, 24, 40
	body = append(bytes.Clone(body[:min(len(body), formatSizes[2])]), 0, 0)
	codec = binary.LittleEndian.Uint16(body)
	size := formatSizes[codec]
	if codec == extensible && len(body) >= extensibleSize {
		codec = binary.LittleEndian.Uint16(body[subformatAt:])
		size = min(formatSizes[codec], 1) * extensibleSize
	}
	if clean = body[:min(size, len(body)-2)]; len(clean) >= extensionAt {
		binary.LittleEndian.PutUint16(clean[extensionAt-2:], uint16(len(clean)-extensionAt))
	}
	return codec, clean
}

// cleanWAV keeps the format and the samples. Decoders read nothing after the samples, so the file ends there.
// A WAV that wraps an MP3 becomes that MP3.
func cleanWAV(data []byte) (_ []byte, format string, _ error) {
	const mpeg, layer3, factSize = 0x50, 0x55, 4
	var codec uint16
	var fields, fact []byte
	at := riffHead
	for name, body := range riffChunks(data[riffHead:]) {
		at += chunkHead
		if name == "fmt " && codec == 0 {
			codec, fields = cleanFormat(body)
		} else if name == "fact" {
			fact = appendRIFFChunk(nil, name, body[:min(len(body), factSize)])
		}
		if name != "data" {
			at += len(body) + len(body)%2
			continue
		}
		switch rest := data[at+len(body):]; {
		case len(body) == 0 && !isChunk(rest):
			body = beforeTags(rest) // a recorder writes the size last, and this one never did
		case uint64(len(body)) < uint64(binary.LittleEndian.Uint32(data[at-4:])):
			body = beforeTags(body) // one that writes to a pipe claims a size that it will never reach
		case !endsSamples(rest) && !endsSamples(rest[len(body)%2:]):
			return nil, "", errWAV
		}
		switch {
		case codec == 0 || len(body) == 0:
			return nil, "", errWAV
		case codec == mpeg || codec == layer3:
			frames, err := cleanMP3(body)
			return frames, "mp3", err
		case len(fields) == 0:
			return nil, "", fmt.Errorf("the metadata of a WAV in codec %#x cannot be removed: save it as PCM", codec)
		}
		clean := append(appendRIFFChunk(bytes.Clone(data[:riffHead]), "fmt ", fields), fact...)
		clean = appendRIFFChunk(clean, name, body)
		binary.LittleEndian.PutUint32(clean[4:], uint32(len(clean)-chunkHead))
		return clean, "wav", nil
	}
	return nil, "", errWAV
}

// beforeTags returns samples of unknown length without the chunks and tags that end their file.
func beforeTags(samples []byte) []byte {
	for at := range samples {
		if onlyTags(samples[at:]) {
			samples = samples[:at]
			break
		}
	}
	if before, _ := cutAPE(samples); len(before) < len(samples) {
		return beforeTags(before)
	}
	return samples
}

// onlyTags reports whether a few whole chunks and tags make up all of rest. Samples may spell a tag's mark by chance, but not its size too.
func onlyTags(rest []byte) bool {
	const most = 16
	for range most {
		size := tagSize(rest)
		if isChunk(rest) {
			size = chunkHead + int(binary.LittleEndian.Uint32(rest[4:]))
			size += size % 2
		}
		if size == 0 || size > len(rest)+1 { // the last chunk may lack its padding
			return false
		}
		if size >= len(rest) {
			return true
		}
		rest = rest[size:]
	}
	return false
}

// endsSamples reports whether what follows a WAV's samples is surely no more of them: padding, a tag or another kind of chunk.
func endsSamples(rest []byte) bool {
	if has(rest, 0, "data") || has(rest, 0, "RIFF") {
		return false
	}
	return len(rest) < chunkHead || len(bytes.TrimLeft(rest, "\x00")) == 0 || isChunk(rest) || tagSize(rest) > 0
}

// isChunk reports whether data starts with a whole chunk that has a printable name.
func isChunk(data []byte) bool {
	return len(data) >= chunkHead && uint64(binary.LittleEndian.Uint32(data[4:])) <= uint64(len(data)-chunkHead) &&
		min(data[0], data[1], data[2], data[3]) >= ' ' && max(data[0], data[1], data[2], data[3]) <= '~'
}
