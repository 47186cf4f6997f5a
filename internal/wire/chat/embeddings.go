package chat

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
)

// Limits on the work that one token buys.
const (
	maxInputs    = 2048
	maxInputSize = 2 << 20
)

// An Embeddings request asks for a vector for each of some texts.
type Embeddings struct {
	Dimensions     int    `json:"dimensions,omitzero"`
	EncodingFormat Name   `json:"encoding_format,omitzero"`
	Input          Inputs `json:"input"`
	Model          Name   `json:"model,omitzero"`
}

// Inputs are the texts to embed.
type Inputs []string

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (i *Inputs) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if (*Strings)(i).UnmarshalJSONFrom(in) != nil {
		// Numbers from OpenAI's tokenizer would mean other words to this model, which would embed those without complaint.
		return Fault("it must be text, not token numbers (in LangChain for Python, set check_embedding_ctx_length=False)")
	}
	return nil
}

// ParseEmbeddings reads an embeddings request, and cleans it.
func ParseEmbeddings(body []byte) (*Embeddings, error) {
	var in struct {
		Embeddings
		Other jsontext.Value `json:",embed"`
	}
	if err := Decode(body, &in); err != nil {
		return nil, err
	}
	if err := RefuseUnknown(in.Other); err != nil {
		return nil, err
	}
	e := &in.Embeddings
	size := 0
	for _, text := range e.Input {
		if text == "" {
			return nil, errors.New(`"input" holds an empty text`)
		}
		size += len(text)
	}
	if len(e.Input) == 0 || len(e.Input) > maxInputs || size > maxInputSize {
		return nil, fmt.Errorf(`"input" must hold 1 to %d texts, of %d MiB in all`, maxInputs, maxInputSize>>20)
	}
	if e.EncodingFormat != "" && e.EncodingFormat != "float" && e.EncodingFormat != "base64" {
		return nil, errors.New(`"encoding_format" must be float or base64`)
	}
	return e, within("dimensions", &e.Dimensions, 0, 1<<16)
}

// Encode returns the request as it is sealed.
func (e *Embeddings) Encode() []byte { return Encode(e, 0) }
