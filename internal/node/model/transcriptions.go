package model

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"mime/multipart"
	"net/http"
	"strings"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/transcription"
)

// transcribe returns the words of a cleaned recording, and calls progressed at each of the server's events.
//
// vLLM hears 30 s at a time. Only its stream says if a stretch met the limit of tokens, and only the usage that ends the stream
// shows that no stretch is missing.
func (s *server) transcribe(ctx context.Context, r transcription.Request, progressed func()) (string, error) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	fields := [][2]string{
		{"model", string(r.Model)}, {"language", string(r.Language)}, {"prompt", r.Prompt}, {"temperature", fmt.Sprint(r.Temperature)},
		{"stream", "true"}, {"stream_include_usage", "true"},
	}
	for _, field := range fields {
		if field[1] != "" {
			_ = form.WriteField(field[0], field[1]) // a buffer takes everything
		}
	}
	file, _ := form.CreateFormFile("file", "recording."+r.Format)
	_, _ = file.Write(r.File)
	_ = form.Close()

	c, err := s.callWith(ctx, transcription.Path, form.FormDataContentType(), body.Bytes())
	if err != nil {
		return "", err
	}
	defer c.end()
	var words strings.Builder
	whole := false
	answer := answerReader{call: c, beforeRead: func() {}} // No app waits for each word, so its reads need no pace.
	err = answer.read(func(event *chat.Completion) error {
		progressed()
		words.WriteString(output(event).Text())
		whole = event.Usage != nil
		if reason := finishReason(event); reason != "" && reason != "stop" || words.Len() > maxWhole {
			return errTruncated
		}
		return nil
	})
	if err == nil && !whole {
		err = faultBrokeOff
	}
	return strings.TrimSpace(words.String()), err
}

// transcriptionJob serves only a release that was checked for this. A transcription has no salt, so a server with a cache could show one user what another has sent.
func (e *Engine) transcriptionJob(q *node.Question, a node.Answer) (*job, error) {
	if !e.tester.serves[speechMedium] {
		return nil, errors.New("this model makes no transcriptions: name one that does")
	}
	r, err := transcription.Parse(q.Body)
	if err != nil {
		return nil, err
	}
	_, seconds := secondsOf(r.File, r.Format)
	if seconds > maxVLLMSeconds {
		return nil, errLongForVLLM
	}
	r.Model, r.Prompt = e.name(r.Model), e.dialect.escaper.text(r.Prompt)
	j := &job{shape: shape{medium: speechMedium}, pixels: uint64(seconds * pixelsPerSecond)}
	j.try = func(ctx context.Context) error {
		words, err := e.server.transcribe(ctx, *r, func() { e.progressed(j) })
		if err != nil {
			return err
		}
		a.WriteHeader(http.StatusOK, http.Header{"Content-Type": {chat.JSONType}})
		return a.Finish(chat.Encode(map[string]string{"text": words}, len(words)))
	}
	return j, nil
}

// askSpeech has the server hear a second of faint noise, which is new each time. Any words will do, or none.
func (t *tester) askSpeech(ctx context.Context) error {
	const rate, pcmInOneChannel, twoBytesOf16Bits = 16_000, 0x0001_0001, 0x0010_0002
	samples := make([]byte, 2*rate)
	rand.Read(samples)
	for i := 0; i < len(samples); i += 2 {
		samples[i], samples[i+1] = samples[i]&1, 0
	}
	file := binary.LittleEndian.AppendUint32([]byte("RIFF"), 36+2*rate)
	file, _ = binary.Append(append(file, "WAVEfmt "...), binary.LittleEndian, []uint32{16, pcmInOneChannel, rate, 2 * rate, twoBytesOf16Bits})
	file = append(binary.LittleEndian.AppendUint32(append(file, "data"...), 2*rate), samples...)
	_, err := t.server.transcribe(ctx, transcription.Request{File: file, Format: "wav", Model: t.name}, func() {})
	if errors.Is(err, errTruncated) {
		return nil // A sound model may ramble on about noise.
	}
	return err
}
