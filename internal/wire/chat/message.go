package chat

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/photo"
)

// The roles of messages.
const (
	System       = "system"
	Developer    = "developer"
	User         = "user"
	Assistant    = "assistant"
	ToolRole     = "tool"
	FunctionRole = "function"
)

// The types of parts.
const (
	TextPart    = "text"
	ImagePart   = "image_url"
	AudioPart   = "input_audio"
	RefusalPart = "refusal"
)

// Limits on one question's media. A small file can claim a picture that fills a server's memory.
const (
	maxMedia  = 64
	maxPixels = 256 << 20
)

// A Message is one message of a chat. SDKs send an earlier answer back with all its fields, so unknown ones are dropped.
type Message struct {
	CallID           string         `json:"call_id,omitzero"` // the Responses API's name, which Check moves to ToolCallID
	Content          *Content       `json:"content,omitzero"`
	FunctionCall     *FunctionCall  `json:"function_call,omitzero"`
	Name             Name           `json:"name,omitzero"`
	Reasoning        Reasoning      `json:"reasoning,omitzero"` // vLLM's name, which Check moves to ReasoningContent
	ReasoningContent string         `json:"reasoning_content,omitzero"`
	Refusal          string         `json:"refusal,omitzero"` // Check moves it to Content
	Role             string         `json:"role"`
	ToolCallID       string         `json:"tool_call_id,omitzero"`
	ToolCalls        List[ToolCall] `json:"tool_calls,omitempty"`
}

// Check is called for each message that is read.
func (m *Message) Check() error {
	if m.Refusal != "" && len(m.Content.Append(nil)) == 0 {
		m.Content = &Content{Text: m.Refusal}
	}
	m.Refusal = ""
	m.ToolCallID, m.CallID = cmp.Or(m.ToolCallID, m.CallID), ""
	m.ReasoningContent, m.Reasoning = cmp.Or(m.ReasoningContent, string(m.Reasoning)), ""
	switch m.Role {
	case Assistant:
		if m.Content == nil && m.FunctionCall == nil && len(m.ToolCalls) == 0 {
			m.Content = &Content{} // an earlier answer that never came
		}
		return nil
	case System, Developer, User, ToolRole, FunctionRole:
		if m.Content == nil {
			return Fault(`it has no "content"`)
		}
		m.FunctionCall, m.ToolCalls, m.ReasoningContent = nil, nil, ""
		return nil
	default:
		return Fault(`its "role" must be system, developer, user, assistant or tool`)
	}
}

// Reasoning is the text that a model thought. Some SDKs keep an object of their own under that name, which is dropped.
type Reasoning string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (r *Reasoning) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if in.PeekKind() != '"' {
		return in.SkipValue()
	}
	return json.UnmarshalDecode(in, (*string)(r))
}

// Content is what a message says: Parts if there are any, and otherwise Text.
type Content struct {
	Text  string
	Parts List[Part]
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (c *Content) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	*c = Content{}
	if in.PeekKind() == '"' {
		return json.UnmarshalDecode(in, &c.Text)
	}
	return c.Parts.UnmarshalJSONFrom(in)
}

// MarshalJSONTo implements json.MarshalerTo.
func (c *Content) MarshalJSONTo(out *jsontext.Encoder) error {
	if len(c.Parts) > 0 {
		return json.MarshalEncode(out, c.Parts)
	}
	return out.WriteToken(jsontext.String(c.Text))
}

// A Part is text, a photo or a recording.
type Part struct {
	ImageURL   *Image  `json:"image_url,omitzero"`
	InputAudio *Audio  `json:"input_audio,omitzero"`
	Refusal    *string `json:"refusal,omitzero"`
	Text       *string `json:"text,omitzero"`
	Type       string  `json:"type"`
}

// Check is called for each part that is read. It leaves only the field that the type names.
func (p *Part) Check() error {
	switch {
	case p.Type == TextPart && p.Text != nil:
		*p = Part{Type: TextPart, Text: p.Text}
	case p.Type == RefusalPart && p.Refusal != nil:
		*p = Part{Type: TextPart, Text: p.Refusal}
	case p.Type == ImagePart && p.ImageURL != nil && len(p.ImageURL.URL.Data) > 0:
		*p = Part{Type: ImagePart, ImageURL: p.ImageURL}
	case p.Type == AudioPart && p.InputAudio != nil && len(p.InputAudio.Data) > 0:
		data, format, err := photo.CleanRecording(p.InputAudio.Data)
		if err != nil {
			return Fault(err.Error())
		}
		*p = Part{Type: AudioPart, InputAudio: &Audio{Data: data, Format: format}}
	default:
		return Fault(`a part must be "text", "image_url" or "input_audio", with the field of that name: ` +
			`a remote file would leak the question, and a video's or document's metadata cannot be removed`)
	}
	return nil
}

// An Image is a photo in a message.
type Image struct {
	Detail Name    `json:"detail,omitzero"`
	URL    DataURL `json:"url"`
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom. Some SDKs write the URL alone.
func (i *Image) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if in.PeekKind() == '"' {
		return json.UnmarshalDecode(in, &i.URL)
	}
	type fields Image
	return json.UnmarshalDecode(in, (*fields)(i))
}

// A DataURL is a photo that travels in the request. Reading one removes its metadata.
type DataURL struct{ photo.Photo }

const errRemote = Fault("it links to a remote file, and fetching that would leak the question: send the bytes in base64, a photo's as a data: URL")

// UnmarshalText implements encoding.TextUnmarshaler.
func (u *DataURL) UnmarshalText(url []byte) error {
	url, inline := bytes.CutPrefix(url, []byte("data:"))
	head, encoded, _ := bytes.Cut(url, []byte(","))
	if !inline || !bytes.HasSuffix(head, []byte(";base64")) {
		return errRemote
	}
	var data Bytes
	if err := data.UnmarshalText(encoded); err != nil {
		return err
	}
	var err error
	u.Photo, err = photo.Clean(data)
	if errors.Is(err, photo.ErrNotPhoto) {
		return Fault("an image must be JPEG, HEIF, AVIF, PNG, WebP, GIF, TIFF or BMP, since no other's metadata can be removed")
	}
	if err != nil {
		return Fault(err.Error())
	}
	return nil
}

// AppendText implements encoding.TextAppender.
func (u DataURL) AppendText(dst []byte) ([]byte, error) {
	return Bytes(u.Data).AppendText(append(dst, "data:"+u.Type+";base64,"...))
}

// Audio is a recording in a message.
type Audio struct {
	Data   Bytes  `json:"data"`
	Format string `json:"format"`
}

// Bytes are written in base64. They are read with or without padding and line breaks, which Android adds by default.
type Bytes []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	var err error
	*b, err = base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(text, "=\r\n"))
	if err == nil {
		return nil
	}
	if bytes.Contains(text, []byte(":")) {
		return errRemote
	}
	return Fault("it is not base64")
}

// AppendText implements encoding.TextAppender.
func (b Bytes) AppendText(dst []byte) ([]byte, error) {
	return base64.StdEncoding.AppendEncode(dst, b), nil
}

// A ToolCall is a call that the model asked for in an earlier answer.
type ToolCall struct {
	Function FunctionCall `json:"function"`
	ID       string       `json:"id"`
	Type     string       `json:"type"`
}

// Check is called for each call that is read.
func (c *ToolCall) Check() error {
	if c.Function.Name == "" {
		return Fault(`it has no "function" with a "name"`)
	}
	c.Type = "function"
	return nil
}

// A FunctionCall names a function, with its arguments as JSON text.
type FunctionCall struct {
	Arguments string `json:"arguments"`
	Name      Name   `json:"name"`
}

func (r *Request) cleanMessages() error {
	if len(r.Messages) == 0 {
		return errors.New(`"messages" must be a list of at least one message`)
	}
	media, pixels := r.Media()
	if media > maxMedia || pixels > maxPixels {
		return fmt.Errorf("a question may hold %d photos and recordings, and %d megapixels in all", maxMedia, maxPixels>>20)
	}
	r.numberNames()
	r.numberCalls()
	return nil
}

func (m *Message) parts() []Part { return cmp.Or(m.Content, &Content{}).Parts }

// numberNames replaces speakers' names, which are often accounts. A role with only one speaker needs no name at all.
// Messages with no name are one speaker's.
func (r *Request) numberNames() {
	speakers := map[string]map[Name]int{}
	for _, m := range r.Messages {
		if speakers[m.Role] == nil {
			speakers[m.Role] = map[Name]int{}
		}
		if known := speakers[m.Role]; known[m.Name] == 0 {
			known[m.Name] = len(known) + 1
		}
	}
	for i := range r.Messages {
		switch m := &r.Messages[i]; {
		case m.Role == FunctionRole: // that names a function
		case m.Role == ToolRole, len(speakers[m.Role]) == 1:
			m.Name = ""
		default:
			m.Name = Name(fmt.Sprintf("%s_%d", m.Role, speakers[m.Role][m.Name]))
		}
	}
}

// numberCalls replaces the IDs of tool calls, by which an earlier node could mark the chat.
func (r *Request) numberCalls() {
	fresh := map[string]string{}
	number := func(id string) string {
		if fresh[id] == "" {
			fresh[id] = fmt.Sprintf("call%05d", len(fresh)+1) // Mistral's templates insist on nine letters or digits
		}
		return fresh[id]
	}
	for i := range r.Messages {
		m := &r.Messages[i]
		for j := range m.ToolCalls {
			m.ToolCalls[j].ID = number(m.ToolCalls[j].ID)
		}
		if m.Role == ToolRole || m.Role == FunctionRole && m.ToolCallID != "" {
			m.ToolCallID = number(m.ToolCallID)
		} else {
			m.ToolCallID = ""
		}
	}
}

// Size returns about how many bytes the request's messages take when they are encoded.
func (r *Request) Size() int {
	const framing = 64
	size := 0
	for _, m := range r.Messages {
		size += framing + len(m.Reasoning) + len(m.ReasoningContent)
		if m.Content != nil {
			size += len(m.Content.Text)
		}
		for _, p := range m.parts() {
			size += framing
			switch p.Type {
			case TextPart:
				size += len(*p.Text)
			case ImagePart:
				size += base64.StdEncoding.EncodedLen(len(p.ImageURL.URL.Data))
			case AudioPart:
				size += base64.StdEncoding.EncodedLen(len(p.InputAudio.Data))
			}
		}
	}
	return size
}

// Media returns how many photos and recordings the request holds, and the pixels of all its photos.
func (r *Request) Media() (count int, pixels uint64) {
	for _, m := range r.Messages {
		for _, p := range m.parts() {
			if p.Type != TextPart {
				count++
			}
			if p.Type == ImagePart {
				pixels += min(p.ImageURL.URL.Pixels, maxPixels+1)
			}
		}
	}
	return count, pixels
}
