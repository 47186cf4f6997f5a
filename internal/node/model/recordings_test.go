package model

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/http"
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
	f.Fuzz(func(t *testing.T, file []byte) {
		if least, most := wavSeconds(file); least > most || most < 0 || mp3Seconds(file) < 0 {
			t.Errorf("it lasts from %v to %v s", least, most)
		}
	})
}
