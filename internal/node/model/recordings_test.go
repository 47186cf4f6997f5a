package model

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

func aWAV(samples, rate uint32) []byte {
	var file bytes.Buffer
	for _, field := range []any{[]byte("RIFF"), 36 + samples, []byte("WAVEfmt "), uint32(16), []uint16{1, 1}, rate, rate, []uint16{1, 8}, []byte("data"), samples, make([]byte, samples)} {
		binary.Write(&file, binary.LittleEndian, field)
	}
	return file.Bytes()
}

// anMP3 has frames of 72 ms.
func anMP3(frames int) []byte {
	return bytes.Repeat(append([]byte("\xff\xe3\x18\xc0"), make([]byte, 68)...), frames)
}

// anEncodersFrame is like one of anMP3, with a tag that counts frames and trims samples from each end. It has a field for each of flags' low two bits.
func anEncodersFrame(flags, count, delay, padding uint32) []byte {
	tag := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte("Info"), flags), count)
	tag = binary.BigEndian.AppendUint32(append(tag, make([]byte, flags&2*2+21)...), (delay<<12|padding)<<8)
	frame := anMP3(1)
	copy(frame[13:], tag)
	return frame
}

func withRecordings(files ...[]byte) string {
	var parts []string
	for _, file := range files {
		parts = append(parts, `{"type":"input_audio","input_audio":{"format":"wav","data":"`+base64.StdEncoding.EncodeToString(file)+`"}}`)
	}
	return `{"messages":[{"role":"user","content":[` + strings.Join(parts, ",") + `]}]}`
}

func TestARecordingThatCouldEndLlamaIsRefused(t *testing.T) {
	for i, c := range []struct{ body, refusal string }{
		{withRecordings(aWAV(1600, 16000), aWAV(1790, 1), anMP3(100)), ""},
		{withRecordings(anMP3(24900)), ""},
		{withRecordings(aWAV(2, 44100)), "at least"},
		{withRecordings(aWAV(6000, 1)), "30 minutes"},
		{withRecordings(aWAV(1000, 1), aWAV(1000, 1)), "30 minutes"},
		{withRecordings(anMP3(25100)), "30 minutes"},
		{withRecordings(slices.Concat(anEncodersFrame(3, 3, 576, 700), anMP3(3))), ""},
		{withRecordings(slices.Concat(anEncodersFrame(1, 9, 576, 700), anMP3(9), anEncodersFrame(1, 9, 576, 700), anMP3(9))), ""},
		{withRecordings(slices.Concat(anEncodersFrame(3, 3, 576, 1151), anMP3(3))), "at least"},
		{withRecordings(slices.Concat(anEncodersFrame(1, 3, 1198, 0), anMP3(3))), "at least"},
		// Cleaning corrects the count of none of these.
		{withRecordings(slices.Concat(anEncodersFrame(1<<8|1, 1, 46, 0), anMP3(100))), "at least"},
		{withRecordings(slices.Concat(anMP3(1), anEncodersFrame(1, 1, 46, 0), anMP3(100))), "at least"},
		{withRecordings(slices.Concat(anEncodersFrame(1<<8|1, 1<<20, 0, 0), anMP3(100))), "30 minutes"},
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.says(word("a") + ended("stop") + done)
			s.dialect.llama = new(llamaDialect)
			if _, err := put(t, s.Engine, chat.Path, c.body); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("case %d gave %v", i, err)
			}
		})
	}
}

func TestAnMP3InsideAWAVIsMeasuredByItsFrames(t *testing.T) {
	const mp3Codec, samplesEach = 0x55, 576
	sound := anMP3(28) // 2 s
	file := append(aWAV(uint32(len(sound)), 8000)[:44], sound...)
	binary.LittleEndian.PutUint16(file[20:], mp3Codec)
	binary.LittleEndian.PutUint32(file[32:], samplesEach) // as ffmpeg fills in a block's size, with no bits a sample
	r, err := chat.Parse([]byte(withRecordings(file)))
	if err != nil {
		t.Fatal(err)
	}
	if seconds, err := (dialect{llama: new(llamaDialect)}).soundOf(r); err != nil || int(seconds) != 2 {
		t.Errorf("it lasts %v s, %v", seconds, err)
	}
}

func TestARecordingThatFilledTheMemoryGoesToNoSecondNode(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.answer = func(http.ResponseWriter, *http.Request, string) {
			s.ServerKilled(true)
			s.http.Close()
		}
		if _, err := put(t, s.Engine, chat.Path, withRecordings(anMP3(100))); !errors.Is(err, problem.ModelFailed) {
			t.Error(err)
		}
	})
}

func FuzzSeconds(f *testing.F) {
	f.Add(aWAV(8, 8000))
	f.Add(anMP3(2))
	f.Add(anEncodersFrame(15, 3, 576, 700)[:22])
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, seconds := range []func([]byte) (float64, float64){wavSeconds, mp3Seconds} {
			if least, most := seconds(file); least > most || most < 0 {
				t.Errorf("it lasts from %v to %v s", least, most)
			}
		}
	})
}
