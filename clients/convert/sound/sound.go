// Package sound sees that all of a recording is decoded, and mixes its channels without cancelling them.
//
// A browser's decoder stops quietly at damage, and FFmpeg skips holes. So this package walks the container, and compares the length
// that it finds there with what was decoded.
package sound

import (
	"bytes"
	"encoding/binary"
	"slices"

	"larchmere.example/blindlot/clients/convert/refusal"
)

const (
	sampleRate = 16_000 // at which models of speech listen
	maxMinutes = 12     // as much as fits in a question
)

var (
	errDamaged = refusal.Rejected("the recording is damaged or cut short")
	errChanges = refusal.Rejected("the recording joins parts that differ in sample rate or channels: send each by itself")
	errJoined  = refusal.Rejected("the recording is several MP4 files in a row: send each by itself")
	errTracks  = refusal.Rejected("the recording has several tracks of sound, and a model hears one: save it with one")
	errLong    = refusal.TooLarge("a recording may last %d minutes", maxMinutes)
)

// Check refuses a recording whose container shows that it is damaged or too long. The file must not start with an ID3 tag.
func Check(file []byte) error {
	_, err := leastSeconds(file)
	return err
}

// leastSeconds returns the least that a whole decoding gives, which is 0 if the container does not say.
func leastSeconds(file []byte) (seconds float64, err error) {
	switch {
	case len(file) < 12:
	case string(file[4:8]) == "ftyp":
		seconds, err = mp4Seconds(file)
	case isADTS(file):
		seconds, err = adtsSeconds(file)
	case bytes.HasPrefix(file, []byte("OggS")):
		seconds, err = oggSeconds(file)
	case bytes.HasPrefix(file, []byte("\x1a\x45\xdf\xa3")):
		seconds, err = matroskaSeconds(file)
	case bytes.HasPrefix(file, []byte("fLaC")):
		seconds, err = flacSeconds(file)
	case bytes.HasPrefix(file, []byte("FORM")) && int64(binary.BigEndian.Uint32(file[4:])) > int64(len(file)): // AIFF
		err = errDamaged
	}
	if err == nil && seconds > 60*maxMinutes {
		err = errLong
	}
	return seconds, err
}

// WAV returns a file of one channel. The samples are those of the file at 16 kHz, of 16 bits, little-endian and interleaved.
func WAV(file []byte, channels int, samples []byte) ([]byte, error) {
	least, err := leastSeconds(file)
	frames := len(samples) / 2 / channels
	switch seconds := float64(frames) / sampleRate; {
	case err != nil:
		return nil, err
	case seconds > 60*maxMinutes:
		return nil, errLong
	case frames == 0:
		return nil, refusal.Rejected("the recording has no sound")
	case seconds < least:
		return nil, refusal.Rejected("the recording is damaged: only %.1f s of about %.1f can be decoded", seconds, least)
	}
	sample := func(frame, channel int) int64 {
		return int64(int16(binary.LittleEndian.Uint16(samples[2*(frame*channels+channel):])))
	}
	signs := polarities(frames, channels, sample)

	const pcmInOneChannel, twoBytesOf16Bits = 0x0001_0001, 0x0010_0002
	wav := binary.LittleEndian.AppendUint32(append(make([]byte, 0, 44+2*frames), "RIFF"...), uint32(36+2*frames))
	wav, _ = binary.Append(append(wav, "WAVEfmt "...), binary.LittleEndian, []uint32{16, pcmInOneChannel, sampleRate, 2 * sampleRate, twoBytesOf16Bits})
	wav = binary.LittleEndian.AppendUint32(append(wav, "data"...), uint32(2*frames))
	for frame := range frames {
		var sum int64
		for channel, sign := range signs {
			sum += sign * sample(frame, channel)
		}
		wav = binary.LittleEndian.AppendUint16(wav, uint16(min(sum/int64(channels), 1<<15-1)))
	}
	return wav, nil
}

// polarities returns -1 for each channel that works against the loudest one, as that of a wrongly wired microphone does, and 1 for the others.
// To turn a channel over changes nothing that can be heard in it, so no voice is lost, as one would be if the channel were dropped.
func polarities(frames, channels int, sample func(frame, channel int) int64) []int64 {
	signs := slices.Repeat([]int64{1}, channels)
	if channels == 1 {
		return signs
	}
	product := func(a, b int) (sum int64) {
		for frame := range frames {
			sum += sample(frame, a) * sample(frame, b)
		}
		return sum
	}
	energies := make([]int64, channels)
	for channel := range energies {
		energies[channel] = product(channel, channel)
	}
	loudest := slices.Index(energies, slices.Max(energies))
	for channel := range signs {
		if product(channel, loudest) < 0 {
			signs[channel] = -1
		}
	}
	return signs
}
