package photo

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"
)

// frames returns so many MP3 frames of one sample rate and of random bit rates, whose sizes are worked out afresh here.
func frames(random *rand.Rand, count int) (sound []byte) {
	kinds := []struct {
		header string
		size   int
	}{{"\xff\xfb\x90\x00", 417}, {"\xff\xfb\x92\x00", 418}, {"\xff\xfb\xe0\x00", 1044}, {"\xff\xfb\x10\x00", 104}}
	if random.IntN(2) == 0 {
		kinds = append(kinds[:0], struct {
			header string
			size   int
		}{"\xff\xf3\x48\xc0", 144})
	}
	for range count {
		kind := kinds[random.IntN(len(kinds))]
		sound = append(append(sound, kind.header...), noise(random, kind.size-4)...)
	}
	return sound
}

func noise(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

func le32(n int) string { return string(binary.LittleEndian.AppendUint32(nil, uint32(n))) }

// aTag returns one of the kinds of tag that programs write. Some hold a cover, which is random bytes.
func aTag(random *rand.Rand, kind int) string {
	body := "SECRET" + string(noise(random, random.IntN(2)*9000))
	id3 := string([]byte{0, 0, byte(len(body) >> 7), byte(len(body) & 127)})
	ape := func(flags string) string {
		return "APETAGEX" + le32(2000) + le32(len(body)+32) + le32(1) + "\x00\x00\x00" + flags + strings.Repeat("\x00", 8)
	}
	return []string{
		"ID3\x03\x00\x00" + id3 + body,
		"ID3\x04\x00\x10" + id3 + body + "3DI\x04\x00\x10" + id3,
		"TAG" + strings.Repeat("SECRE", 25),
		ape("\xa0") + body + ape("\x80"),
		"LYRICSBEGINEAR00006SECRET000025LYRICS200",
		body + ape("\x00"),
	}[kind]
}

func TestAnMP3KeepsAllItsFramesAndNothingElse(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		var file, want []byte
		mixed := false
		for range 1 + random.IntN(3) { // recordings that were joined
			if random.IntN(2) == 0 {
				file = append(file, aTag(random, 0)...)
			}
			sound := frames(random, 3+random.IntN(20))
			file, want = append(file, sound...), append(want, sound...)
			mixed = mixed || sound[1] != want[1]
			if random.IntN(4) == 0 { // it stopped in the middle of a frame
				file = append(append(file, frames(random, 1)[:50]...), aTag(random, random.IntN(6))...)
			}
			for range random.IntN(3) {
				file = append(file, aTag(random, random.IntN(6))...)
			}
		}
		if got, format, err := CleanRecording(file); mixed != (err != nil) || !mixed && (format != "mp3" || !bytes.Equal(got, want)) {
			t.Errorf("seed %d: got %d of %d bytes, %v", seed, len(got), len(want), err)
		}
	}
}

func TestTheCountOfAJoinedMP3CoversAllItsFrames(t *testing.T) {
	const header, size = "\xff\xfb\x90\x00", 417
	recording := func(frames int, counted byte) []byte {
		file := bytes.Repeat(append([]byte(header), make([]byte, size-len(header))...), 1+frames)
		copy(file[36:], append([]byte("Xing\x00\x00\x00\x0f\x00\x00\x00"), counted))
		return file
	}
	for _, c := range [][2][]byte{
		{recording(5, 5), recording(5, 5)},
		{append(recording(5, 5), recording(20, 20)...), append(recording(5, 26), recording(20, 20)...)},
	} {
		if got, _, err := CleanRecording(c[0]); err != nil || !bytes.Equal(got, c[1]) {
			t.Errorf("%d bytes became %.50q, %v", len(c[0]), got, err)
		}
	}
}

// The two files differ only in their frames' index of the bit rate, where 0 stands for the free format.
func TestAnMP3InFreeFormatIsRefused(t *testing.T) {
	clean := func(header string) error {
		_, _, err := CleanRecording(bytes.Repeat(append([]byte(header), make([]byte, 417-len(header))...), 10))
		return err
	}
	if err := clean("\xff\xfb\x90\x00"); err != nil {
		t.Fatal(err)
	}
	if clean("\xff\xfb\x00\x00") == nil {
		t.Error("frames of unknown size passed")
	}
}

func TestAWAVKeepsAllItsSoundOrIsRefused(t *testing.T) {
	const (
		head, format, list = "RIFF\x00\x00\x00\x00WAVE", "fmt \x02\x00\x00\x00\x01\x00", "LIST\x05\x00\x00\x00SECRE\x00"
		samples            = "\x01\x80\x02\x80\x03\x80\x04\x80\x05\x80\x06\x80"
	)
	data := func(size int) string { return "data" + le32(size) + samples }
	ape := aTag(rand.New(rand.NewPCG(1, 1)), 5)
	whole := "RIFF" + le32(34) + "WAVE" + format + data(12)
	for name, c := range map[string][2]string{
		"tagged":                        {head + list + format + data(12) + list, whole},
		"with an ID3 tag after it":      {head + format + data(12) + "TAG" + strings.Repeat("SECRE", 25), whole},
		"with no size":                  {head + format + data(0), whole},
		"with the largest size":         {head + format + data(1<<31-1), whole},
		"with no size, and tags":        {head + format + data(0) + list + "id3 " + le32(6) + "SECRET", whole},
		"written to a pipe":             {head + format + data(0x7fff0000) + list, whole},
		"and tagged after that":         {head + format + data(0x7fff0000) + "TAG" + strings.Repeat("SECRE", 25), whole},
		"and given a chunk of any name": {head + format + data(0x7fff0000) + "guan" + le32(6) + "SECRET", whole},
		"or an APE tag with no header":  {head + format + data(0x7fff0000) + list + ape + "TAG" + strings.Repeat("SECRE", 25), whole},
		"with an earlier size":          {head + format + data(2), ""},
		"two, joined":                   {whole + whole, ""},
		"with no samples":               {head + format + "data" + le32(0) + list, ""},
		"another format":                {"\x00\x00\x00\x14ftypM4A SECRET", ""},
	} {
		if got, _, err := CleanRecording([]byte(c[0])); string(got) != c[1] || (err == nil) != (c[1] != "") {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestAWAVKeepsOnlyTheFieldsOfItsFormat(t *testing.T) {
	wav := func(format, fact, data string) string {
		file := appendRIFFChunk(appendRIFFChunk(appendRIFFChunk([]byte("WAVE"), "fmt ", []byte(format)), "fact", []byte(fact)), "data", []byte(data))
		return string(appendRIFFChunk(nil, "RIFF", file))
	}
	const fields = "\x01\x00\x80\x3e\x00\x00\x00\x7d\x00\x00\x02\x00\x10\x00"
	extension := "\x10\x00\x04\x00\x00\x00\x01\x00\x00\x00\x00\x00\x10\x00\x80\x00\x00\xaa\x00\x38\x9b\x71"
	random := rand.New(rand.NewPCG(1, 1))
	sound := string(frames(random, 5))
	for name, c := range map[string][2]string{
		"PCM":          {wav("\x01\x00"+fields+"\x06\x00SECRET", "1234SECRET", "ab"), wav("\x01\x00"+fields, "1234", "ab")},
		"IMA's ADPCM":  {wav("\x11\x00"+fields+"\x08\x00ppSECRET", "1234", "ab"), wav("\x11\x00"+fields+"\x02\x00pp", "1234", "ab")},
		"extensible":   {wav("\xfe\xff"+fields+"\x1c\x00"+extension+"SECRET", "1234", "ab"), wav("\xfe\xff"+fields+"\x16\x00"+extension, "1234", "ab")},
		"a tagged MP3": {wav("\x55\x00"+fields, "1234", aTag(random, 0)+sound), sound},
		"Vorbis":       {wav("\x6f\x67"+fields, "1234", "SECRET"), ""},
	} {
		if got, format, err := CleanRecording([]byte(c[0])); string(got) != c[1] || (err == nil) != (c[1] != "") || (format == "mp3") != (c[1] == sound) {
			t.Errorf("%s: got %.80q as %q, %v", name, got, format, err)
		}
	}
}

func TestAFrameThatATagOfUnknownKindMayFillIsDropped(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	sound := frames(random, 5)
	if got, _, err := CleanRecording([]byte(string(sound) + string(sound[:50]) + strings.Repeat("SECRET", 200))); err != nil || !bytes.Equal(got, sound) {
		t.Errorf("got %d of %d bytes, %v", len(got), len(sound), err)
	}
}

// The node cleans what the phone has cleaned, and must find nothing more.
func FuzzCleanRecording(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	f.Add(append(frames(random, 3), aTag(random, 2)...))
	f.Add([]byte("RIFF\x00\x00\x00\x00WAVEfmt \x02\x00\x00\x00\x01\x00data\x01\x00\x00\x00a"))
	f.Fuzz(func(t *testing.T, data []byte) {
		once, _, err := CleanRecording(data)
		if err != nil {
			return
		}
		if twice, _, err := CleanRecording(once); err != nil || !bytes.Equal(once, twice) {
			t.Fatalf("%q became %q, %v", once, twice, err)
		}
	})
}
