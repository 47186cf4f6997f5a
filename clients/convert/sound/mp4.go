package sound

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"

	"larchmere.example/blindlot/clients/convert/bmff"
)

// mp4Seconds adds up the samples of an MP4's track of sound, in its tables and in its fragments.
func mp4Seconds(file []byte) (float64, error) {
	for _, box := range bmff.Boxes(file) {
		if box.Cut && (box.Name == "mdat" || box.Name == "moov" || box.Name == "moof") {
			return 0, errDamaged
		}
	}
	movies := bmff.All(file, "moov")
	if len(movies) == 0 {
		return 0, errDamaged
	}
	if len(movies) > 1 { // Decoders lose sound where the second begins.
		return 0, errJoined
	}
	var track []byte
	for _, candidate := range bmff.All(movies[0], "trak") {
		isSound := bytes.HasPrefix(bmff.Open(candidate, "mdia", "hdlr").Rest, []byte("\x00\x00\x00\x00soun"))
		// An iPhone stores the same sound a second time, as spatial audio.
		if !isSound || bytes.Contains(bmff.Open(candidate, "mdia", "minf", "stbl", "stsd").Rest, []byte("apac")) {
			continue
		}
		if track != nil {
			return 0, errTracks
		}
		track = candidate
	}
	rate := float64(afterTimes(bmff.Open(track, "mdia", "mdhd")))
	if rate == 0 {
		return 0, nil
	}
	var ticks float64
	table := bmff.Open(track, "mdia", "minf", "stbl", "stts")
	for entries := table.Take(4); entries > 0 && !table.Short; entries-- {
		count, length := float64(table.Take(4)), float64(table.Take(4))
		ticks += count * min(length, longestFrame*rate)
	}
	seconds := ticks / rate

	// A trimmed recording keeps all of its samples, and lists the stretches to play.
	edits, played := bmff.Open(track, "edts", "elst"), 0.0
	for entries := edits.Take(4); entries > 0 && !edits.Short; entries-- {
		length, start := edits.TakeWide(4, 1), edits.TakeWide(4, 1)
		if edits.Take(4); int32(start) != -1 { // which would be a pause
			played += float64(length)
		}
	}
	if scale := float64(afterTimes(bmff.Open(movies[0], "mvhd"))); played > 0 && scale > 0 {
		seconds = min(seconds, played/scale)
	}
	seconds += fragmentTicks(file, movies[0], afterTimes(bmff.Open(track, "tkhd")), rate) / rate
	return seconds - aacSlack(max(rate, 8000)), nil
}

// longestFrame is in seconds. A recorder notes a pause as a long sample, which decodes to no more than any other.
const longestFrame = 0.13

// afterTimes returns the field that follows a header's times of creation and change: a track's ID, or the ticks in a second.
func afterTimes(header *bmff.Fields) uint64 {
	header.TakeWide(8, 1)
	return header.Take(4)
}

// fragmentTicks counts the fragments' samples at the length that most of them have. A browser notes when each sample came, pauses included.
func fragmentTicks(file, movie []byte, track uint64, rate float64) float64 {
	const hasOffset, hasDescription, hasLength = 0x1, 0x2, 0x8
	const runHasOffset, runHasFlags, eachHasLength = 0x1, 0x4, 0x100
	var trackLength uint64
	for _, body := range bmff.All(movie, "mvex", "trex") {
		if defaults := bmff.Open(body); defaults.Take(4) == track {
			defaults.Take(4)
			trackLength = defaults.Take(4)
		}
	}
	counts := map[uint64]float64{} // of samples, by their length
	for _, fragment := range bmff.All(file, "moof", "traf") {
		header, length := bmff.Open(fragment, "tfhd"), trackLength
		if header.Take(4) != track {
			continue
		}
		header.Take(8*(header.Flags&hasOffset) + 2*(header.Flags&hasDescription))
		if header.Flags&hasLength != 0 {
			length = header.Take(4)
		}
		for _, body := range bmff.All(fragment, "trun") {
			run := bmff.Open(body)
			count := run.Take(4)
			run.Take(4*(run.Flags&runHasOffset) + run.Flags&runHasFlags)
			if run.Flags&eachHasLength == 0 {
				counts[length] += float64(count)
				continue
			}
			for ; count > 0 && !run.Short; count-- {
				counts[run.Take(4)]++
				run.Take(4 * uint64(bits.OnesCount64(run.Flags&0xe00))) // its size, flags and offset in time
			}
		}
	}
	var usual uint64
	for length, count := range counts {
		if count > counts[usual] || count == counts[usual] && length < usual {
			usual = length
		}
	}
	ticks := 0.0
	for _, length := range slices.Sorted(maps.Keys(counts)) {
		ticks += counts[length] * min(float64(min(length, usual)), longestFrame*rate)
	}
	return ticks
}
