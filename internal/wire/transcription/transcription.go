// Package transcription is the allow-list of a request to turn speech into text, as package chat is for chats.
package transcription

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/photo"
)

// Path is where a node takes a Request, as JSON. An app sends OpenAI's multipart form, whose fields have the same names.
const Path = "/v1/audio/transcriptions"

const maxPrompt = 16 << 10

var languageCode = regexp.MustCompile(`^([a-z]{2,3}|auto)?$`)

// A Request asks for the words of a recording. A form has only strings, so its number is in one too.
type Request struct {
	File        chat.Bytes `json:"file"`
	Language    chat.Name  `json:"language,omitzero"`
	Model       chat.Name  `json:"model,omitzero"`
	Prompt      string     `json:"prompt,omitzero"`
	Temperature float64    `json:"temperature,omitzero,string"`
	// Format is that of File, as its bytes show it: "wav" or "mp3".
	Format string `json:"-"`
}

// Parse reads a request, and takes the tags out of its recording.
func Parse(body []byte) (*Request, error) {
	var in struct {
		Request
		ResponseFormat string         `json:"response_format"`
		Stream         string         `json:"stream"`
		Granularity    string         `json:"timestamp_granularities[]"`
		Other          jsontext.Value `json:",embed"`
	}
	err := chat.Decode(body, &in)
	if err == nil {
		err = chat.RefuseUnknown(in.Other)
	}
	// Browsers and phones name a language with its region, as in en-US, and models know only the first part.
	language, _, _ := strings.Cut(strings.ReplaceAll(strings.ToLower(string(in.Language)), "_", "-"), "-")
	in.Language = chat.Name(language)
	switch {
	case err != nil:
	// Vercel's SDK asks for verbose_json and segments whenever an app sets any option, and does without segments. So those get the text alone.
	case !slices.Contains([]string{"", "json", "verbose_json"}, in.ResponseFormat):
		err = errors.New(`a transcription's "response_format" must be json or verbose_json`)
	case cmp.Or(in.Granularity, "segment") != "segment":
		err = errors.New(`"timestamp_granularities" is not supported, since a transcription has no times`)
	case in.Stream != "" && !strings.EqualFold(in.Stream, "false"):
		err = errors.New(`"stream" must be false, since a transcription comes whole`)
	case !languageCode.MatchString(language):
		err = errors.New(`"language" must be a code of ISO 639, such as en`)
	case len(in.Prompt) > maxPrompt:
		err = errors.New(`"prompt" may hold 16 KiB`)
	case in.Temperature < 0 || in.Temperature > 1:
		err = errors.New(`"temperature" must lie between 0 and 1`)
	default:
		in.File, in.Format, err = photo.CleanRecording(in.File)
	}
	if err != nil {
		return nil, err
	}
	return &in.Request, nil
}

// Encode returns the request as it is sealed.
func (r *Request) Encode() []byte { return chat.Encode(r, len(r.File)*4/3) }
