package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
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
		clean, err = cleanWAV(data)
		return clean, "wav", err
	}
	clean, err = cleanMP3(data)
	return clean, "mp3", err
}

// cleanWAV keeps the format and the samples. Decoders read nothing after the samples, so the file ends there.
func cleanWAV(data []byte) ([]byte, error) {
	clean, described := append(make([]byte, 0, len(data)+1), data[:riffHead]...), false
	at := riffHead
	for name, body := range riffChunks(data[riffHead:]) {
		at += chunkHead
		if name == "fmt " || name == "fact" {
			clean, described = appendRIFFChunk(clean, name, body), described || name == "fmt "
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
			return nil, errWAV
		}
		if !described || len(body) == 0 {
			break
		}
		clean = appendRIFFChunk(clean, name, body)
		binary.LittleEndian.PutUint32(clean[4:], uint32(len(clean)-chunkHead))
		return clean, nil
	}
	return nil, errWAV
}

// beforeTags returns samples of unknown length without the tags that end their file.
func beforeTags(samples []byte) []byte {
	end := len(samples)
	for _, mark := range []string{"LIST", "cue ", "id3 ", "ID3", "bext", "iXML", "_PMX", "APETAGEX", "TAG"} {
		for from := 0; from < end; from++ {
			found := bytes.Index(samples[from:end], []byte(mark))
			if found < 0 {
				break
			}
			from += found
			if onlyTags(samples[from:]) {
				end = from
			}
		}
	}
	return samples[:end]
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
	return len(data) >= chunkHead && !bytes.ContainsFunc(data[:4], func(r rune) bool { return r < ' ' || r > '~' }) &&
		uint64(binary.LittleEndian.Uint32(data[4:])) <= uint64(len(data)-chunkHead)
}
