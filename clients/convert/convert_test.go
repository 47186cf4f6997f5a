package main

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

const files = "../../interop/testdata/files/"

func read(t testing.TB, path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestADecoderThatStopsEarlyIsFoundOut(t *testing.T) {
	for _, format := range []string{"m4a", "mp4", "aac", "ogg", "webm", "flac"} {
		// Each note lasts between 2.9 and 3 s.
		for tenths, want := range map[int]string{30: "ok", 24: "rejected"} {
			if code, result := run("wav", [][]byte{read(t, files+"note."+format), []byte("1"), make([]byte, tenths*3200)}); code != want {
				t.Errorf("%d tenths of a second of %s gave %s, %.80q", tenths, format, code, result)
			}
		}
	}
}

func TestAMixCancelsNoChannelAndDropsNone(t *testing.T) {
	for name, c := range map[string]struct{ stereo, mono []int16 }{
		"alike":        {[]int16{100, 100, -60, -60}, []int16{100, -60}},
		"opposed":      {[]int16{-32768, 32767, 60, -60}, []int16{-32767, 60}},
		"two speakers": {[]int16{9000, 0, 0, 80}, []int16{4500, 40}},
	} {
		stereo, _ := binary.Append(nil, binary.LittleEndian, c.stereo)
		mono, _ := binary.Append([]byte("data\x04\x00\x00\x00"), binary.LittleEndian, c.mono)
		if _, wav := run("wav", [][]byte{nil, []byte("2"), stereo}); !bytes.HasSuffix(wav, mono) {
			t.Errorf("%s gave %q", name, wav)
		}
	}
}

func FuzzContainers(f *testing.F) {
	notes, _ := filepath.Glob(files + "note.*")
	for _, path := range append(notes, files+"tiled.heic") {
		f.Add(read(f, path))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, step := range []string{"sound", "heic"} {
			if code, _ := run(step, [][]byte{file}); !slices.Contains([]string{"ok", "rejected", "too-large"}, code) {
				t.Errorf("%s gave the code %q", step, code)
			}
		}
	})
}
