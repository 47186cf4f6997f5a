package model

import (
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/transcription"
)

const transcriptionsUsage = `data: {"choices":[],"usage":{"prompt_tokens":297}}` + "\n\n" + done

// transcriptionOf returns a request for a WAV of two samples.
func transcriptionOf(fields string) string {
	wav := "RIFF\x28\x00\x00\x00WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00\x80\x3e\x00\x00\x00\x7d\x00\x00\x02\x00\x10\x00data\x04\x00\x00\x00\x01\x02\x03\x04"
	return `{"file":"` + base64.StdEncoding.EncodeToString([]byte(wav)) + `"` + fields + `}`
}

func TestATranscriptionIsWholeOrAnError(t *testing.T) {
	for name, c := range map[string]struct {
		events, text string
		err          error
	}{
		"two stretches":             {events: word(" Is insulin") + ended("stop") + word(" safe?") + ended("stop") + transcriptionsUsage, text: `{"text":"Is insulin safe?"}`},
		"silence":                   {events: ended("stop") + transcriptionsUsage, text: `{"text":""}`},
		"a stretch at its limit":    {events: word(" Is") + ended("length") + word(" safe?") + ended("stop") + transcriptionsUsage, err: problem.Truncated},
		"a cut after one stretch":   {events: word(" Is insulin") + ended("stop"), err: problem.EngineFailed},
		"a cut inside the next one": {events: word(" Is insulin") + ended("stop") + word(" sa"), err: problem.EngineFailed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStandIn(t)
				s.answer = func(w http.ResponseWriter, r *http.Request, body string) {
					r.Body = io.NopCloser(strings.NewReader(body))
					switch {
					case r.URL.Path != transcription.Path:
						w.WriteHeader(http.StatusBadRequest)
					case r.FormValue("language") == "": // the node's own test
						io.WriteString(w, word(" you")+ended("stop")+transcriptionsUsage)
					case r.FormValue("model") != "clinic" || r.FormValue("stream") != "true" || len(r.MultipartForm.File["file"]) != 1:
						t.Errorf("the server got %q", body)
					default:
						io.WriteString(w, c.events)
					}
				}
				e, err := connect(t.Context(), &launch.Model{OnlyTranscribes: true}, 0, s.dial)
				if err != nil {
					t.Fatal(err)
				}
				if a, err := put(t, e, transcription.Path, transcriptionOf(`,"language":"en","model":"whisper-1"`)); !errors.Is(err, c.err) || a.String() != c.text {
					t.Errorf("got %q, %v", a, err)
				}
				if _, err := put(t, e, chat.Path, chatOf("hi", "")); !errors.Is(err, problem.Rejected) {
					t.Errorf("a chat gave %v", err)
				}
			})
		})
	}
}

func TestARecordingThatVLLMWouldNotDecodeIsRefusedByName(t *testing.T) {
	// At one sample in a second, its 601 samples last as many seconds.
	wav := base64.StdEncoding.EncodeToString([]byte("RIFF\xd6\x04\x00\x00WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00\x01\x00\x00\x00\x02\x00\x00\x00\x02\x00\x10\x00" +
		"data\xb2\x04\x00\x00" + strings.Repeat("\x01\x02", 601)))
	for path, body := range map[string]string{
		transcription.Path: `{"file":"` + wav + `"}`,
		chat.Path:          `{"messages":[{"role":"user","content":[{"type":"input_audio","input_audio":{"format":"wav","data":"` + wav + `"}}]}]}`,
	} {
		simulate(t, func(t *testing.T, s *standIn) {
			e := s.Engine
			if path == transcription.Path {
				s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
					io.WriteString(w, ended("stop")+transcriptionsUsage)
				}
				e, _ = connect(t.Context(), &launch.Model{OnlyTranscribes: true}, 0, s.dial)
			}
			if _, err := put(t, e, path, body); !errors.Is(err, problem.Rejected) || !strings.Contains(err.Error(), "may last 10 minutes") {
				t.Errorf("%s gave %v", path, err)
			}
		})
	}
}

func TestAModelThatChatsMakesNoTranscriptions(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.answer = func(http.ResponseWriter, *http.Request, string) { t.Error("the recording reached the server") }
		if _, err := put(t, s.Engine, transcription.Path, transcriptionOf("")); !errors.Is(err, problem.Rejected) {
			t.Errorf("got %v", err)
		}
	})
}
