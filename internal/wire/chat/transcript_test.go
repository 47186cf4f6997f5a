package chat

import (
	"io"
	"testing"
)

func TestWhatAnAppMayTakeForAnAnswersEnd(t *testing.T) {
	const event = `data: {"choices":[{"delta":{"content":"[DONE]"},"finish_reason":null}]}` + "\n\n"
	for _, tc := range []struct {
		contentType, body string
		ended             bool
	}{
		{StreamType, "", false},
		{StreamType, event + "da", false},
		{StreamType, event + `data: {"choi`, false},
		{StreamType, event + "data: [DONE]\n", true},
		{StreamType, `data: {"choices":[{"delta":{},"finish_reason":"stop"}]}` + "\n", true},
		{StreamType, "data: {\ndata: }\n\n", true},
		{StreamType, "data: [DONE]\r\r", true},
		{StreamType, `{"choices":[]}`, true},
		{JSONType, "", false},
		{JSONType, `{"choices":[`, false},
		{JSONType, `{"choices":[]}  `, true},
		{JSONType, "data: [DONE]\n\n", true},
	} {
		transcript := NewTranscript(tc.contentType)
		io.WriteString(transcript, tc.body)
		if transcript.MayHaveEnded() != tc.ended {
			t.Errorf("%s %q: want %v", tc.contentType, tc.body, tc.ended)
		}
	}
}
