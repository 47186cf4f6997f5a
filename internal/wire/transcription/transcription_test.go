package transcription

import (
	"bytes"
	"encoding/base64"
	"strings"
	"testing"
)

const (
	format  = "WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00\x80\x3e\x00\x00\x00\x7d\x00\x00\x02\x00\x10\x00"
	samples = "data\x04\x00\x00\x00\x01\x02\x03\x04"
	tagged  = "RIFF\x40\x00\x00\x00" + format + "LIST\x10\x00\x00\x00INFOIART\x04\x00\x00\x00Ann\x00" + samples
)

func request(fields string) []byte {
	return []byte(`{"file":"` + base64.StdEncoding.EncodeToString([]byte(tagged)) + `"` + fields + `}`)
}

func TestOnlyTheSoundAndKnownFieldsAreSealed(t *testing.T) {
	r, err := Parse(request(`,"user":"Ann","model":"whisper","language":"de","prompt":"Größe","temperature":"0.5","response_format":"json"`))
	if err != nil {
		t.Fatal(err)
	}
	file := base64.StdEncoding.EncodeToString([]byte("RIFF\x28\x00\x00\x00" + format + samples))
	if got, want := string(r.Encode()), `{"file":"`+file+`","language":"de","model":"whisper","prompt":"Größe","temperature":"0.5"}`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestWhatSDKsAddChangesNothing(t *testing.T) {
	plain, _ := Parse(request(`,"language":"en"`))
	for _, fields := range []string{
		`,"language":"en","response_format":"verbose_json","timestamp_granularities[]":"segment"`,
		`,"language":"en","stream":"false"`, `,"language":"en-US"`, `,"language":"EN_gb"`,
	} {
		if r, err := Parse(request(fields)); err != nil || !bytes.Equal(r.Encode(), plain.Encode()) {
			t.Errorf("%s gave %+v, %v", fields, r, err)
		}
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	for fields, want := range map[string]string{
		`,"stream":"true"`:                                     `"stream"`,
		`,"response_format":"srt"`:                             `"response_format"`,
		`,"language":"English"`:                                `"language"`,
		`,"timestamp_granularities[]":"word"`:                  "has no times",
		`,"temperature":"2"`:                                   `"temperature"`,
		`,"temperature":"NaN"`:                                 "temperature",
		`,"prompt":"` + strings.Repeat("a", maxPrompt+1) + `"`: `"prompt"`,
	} {
		if _, err := Parse(request(fields)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s gave %v", fields, err)
		}
	}
	for _, body := range []string{`{}`, `{"file":"GkXfow=="}`} {
		if _, err := Parse([]byte(body)); err == nil || !strings.Contains(err.Error(), "WAV or MP3") {
			t.Errorf("%s gave %v", body, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(request(`,"language":"en","temperature":"0.2"`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if r, err := Parse(body); err == nil {
			if again, err := Parse(r.Encode()); err != nil || !bytes.Equal(again.Encode(), r.Encode()) {
				t.Errorf("a node reads %s differently: %v", r.Encode(), err)
			}
		}
	})
}
