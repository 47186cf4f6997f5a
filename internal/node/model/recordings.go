package model

import (
	"encoding/binary"
	"fmt"
	"math"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/photo"
)

// A server decodes all of a recording, at its model's own rate, before it looks at its context. So the memory that it takes goes by the seconds, and not by the file's size.
const (
	maxSoundSeconds = 30 * 60
	// maxVLLMSeconds is the longest recording that vLLM decodes. No recording that fits in this and in a question meets its limits on bytes.
	maxVLLMSeconds = 10 * 60
	// minSoundSeconds is more than the few samples on which llama.cpp aborts.
	minSoundSeconds = 0.05
	// pixelsPerSecond says how much of a photo a second of sound counts as, when a server has run out of memory.
	pixelsPerSecond = 32_000
)

var errLongForVLLM = fmt.Errorf("a recording may last %d minutes with this model: send it in parts", maxVLLMSeconds/60)

// soundOf returns the seconds of a request's recordings, which have been cleaned. It refuses those that could end the server.
func (d dialect) soundOf(r *chat.Request) (total float64, _ error) {
	for i, m := range r.Messages {
		if m.Content == nil {
			continue
		}
		for _, part := range m.Content.Parts {
			if part.InputAudio == nil {
				continue
			}
			least, most := secondsOf(part.InputAudio.Data, part.InputAudio.Format)
			if total += most; total > maxSoundSeconds {
				return 0, fmt.Errorf("messages[%d]: a question's recordings may last %d minutes in all", i, maxSoundSeconds/60)
			}
			if most > maxVLLMSeconds && d.llama == nil {
				return 0, fmt.Errorf("messages[%d]: %w", i, errLongForVLLM)
			}
			if least < minSoundSeconds && d.llama != nil {
				return 0, fmt.Errorf("messages[%d]: a recording must last at least %v s", i, minSoundSeconds)
			}
		}
	}
	return total, nil
}

func secondsOf(file []byte, format string) (least, most float64) {
	if format == "wav" {
		return wavSeconds(file)
	}
	return mp3Seconds(file)
}

// wavSeconds returns the least and the most that a decoder may make of a WAV, whose header can give its length in ways that disagree.
func wavSeconds(file []byte) (least, most float64) {
	var format struct {
		Codec, Channels     uint16
		Rate, _             uint32
		BlockSize, BitsEach uint16
	}
	const msADPCM, imaADPCM = 2, 0x11
	var size, claimed float64
	formats := 0
	for rest := file[min(12, len(file)):]; len(rest) >= 8; {
		body := rest[8:][:min(int(binary.LittleEndian.Uint32(rest[4:])), len(rest)-8)]
		switch name := string(rest[:4]); {
		case name == "fmt ":
			_, _ = binary.Decode(body, binary.LittleEndian, &format) // a short one leaves the rate at 0
			formats++
		case name == "fact" && len(body) >= 4:
			claimed = float64(binary.LittleEndian.Uint32(body))
		case name == "data":
			size = float64(len(body))
		}
		rest = rest[min(8+len(body)+len(body)%2, len(rest)):]
	}
	if formats != 1 || format.Rate == 0 || min(format.Channels, format.BlockSize) == 0 {
		return 0, 0
	}
	channels, block, rate := float64(format.Channels), float64(format.BlockSize), float64(format.Rate)
	byBlocks, byBits := size/block, 8*size/channels/max(float64(format.BitsEach), 1)
	if format.Codec == msADPCM || format.Codec == imaADPCM { // a block has a head of up to 7 bytes, and then two samples in each byte
		byBlocks, byBits = byBlocks*2*(block/channels-7), 2*size/channels
	}
	least, most = min(byBlocks, byBits), max(byBlocks, byBits)
	if claimed > 0 && format.Codec == msADPCM {
		least, most = min(least, claimed), max(most, claimed)
	}
	return least / rate, most / rate
}

// mp3Seconds returns the least and the most that a decoder may make of a row of MP3 frames.
// It takes the length from an encoder's tag in the first frame that it can decode, which may be any.
func mp3Seconds(frames []byte) (least, most float64) {
	const mpeg1, layer3 = 3, 1
	var sum float64
	least = math.Inf(1)
	for ; photo.MP3FrameSize(frames) > 0; frames = frames[min(photo.MP3FrameSize(frames), len(frames)):] {
		version, layer := frames[1]>>3&3, frames[1]>>1&3
		samples := [4]float64{0, 1152, 1152, 384}[layer]
		if layer == layer3 && version != mpeg1 {
			samples = 576
		}
		rate := [3]float64{44100, 48000, 32000}[frames[2]>>2&3] / [4]float64{4, 0, 2, 1}[version]
		sum += samples / rate
		if count, trimmed, ok := encodersTag(frames); ok {
			least, most = min(least, (count*samples-trimmed)/rate), max(most, count*samples/rate)
		}
	}
	return min(least, sum), max(most, sum)
}

// encodersTag returns the count of frames in the first frame's "Xing" or "Info" tag, if it has one, and the samples that the tag has a decoder leave out.
func encodersTag(frames []byte) (count, trimmed float64, ok bool) {
	const mpeg1, mono, decodersDelay = 3, 3, 529
	sideInfo := [2]int{17, 9} // its size with two channels, and with one
	if frames[1]>>3&3 == mpeg1 {
		sideInfo = [2]int{32, 17}
	}
	checksum := 2 * int(^frames[1]&1)
	at := 4 + checksum + sideInfo[frames[3]>>6/mono]
	if len(frames) < at+12 || string(frames[at:at+4]) != "Xing" && string(frames[at:at+4]) != "Info" || frames[at+7]&1 == 0 {
		return 0, 0, false
	}
	count, flags := float64(binary.BigEndian.Uint32(frames[at+8:])), frames[at+7]
	// The flags say which fields the tag has. The delay and the padding, of 12 bits each, stand 21 bytes after those.
	at += 8 + 21
	for bit, size := range []int{4, 4, 100, 4} {
		at += size * int(flags>>bit&1)
	}
	if at+4 <= min(photo.MP3FrameSize(frames), len(frames)) {
		both := binary.BigEndian.Uint32(frames[at:]) >> 8
		trimmed = float64(both>>12 + max(both&0xfff, decodersDelay))
	}
	return count, trimmed, true
}
