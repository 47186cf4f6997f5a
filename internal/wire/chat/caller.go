package chat

import "github.com/go-json-experiment/json/jsontext"

// CallerIn returns those of a request's dropped fields by which an app tells its users apart, in one encoding.
func CallerIn(fields jsontext.Value) string {
	var caller struct {
		User     jsontext.Value `json:"user"`
		Safety   jsontext.Value `json:"safety_identifier"`
		CacheKey jsontext.Value `json:"prompt_cache_key"`
		Salt     jsontext.Value `json:"cache_salt"`
	}
	if len(fields) > 0 {
		_ = Decode(fields, &caller) // They have been read as an object once already.
	}
	return string(Encode(caller, 0))
}

// Sampled reports whether a request leaves its answer's words to chance, so that asking the same again would not reveal them.
func (r *Request) Sampled() bool {
	low := func(option *float64) bool { return option != nil && *option < 0.5 }
	narrow := low(r.Temperature) || low(r.TopP) || low(r.TypicalP) || r.TopK != nil && *r.TopK == 1 || r.MinP != nil && *r.MinP > 0.25
	formed := r.ResponseFormat != nil && r.ResponseFormat.Type != "text" || r.Grammar != "" || len(r.JSONSchema) > 0 || r.StructuredOutputs != nil
	return r.Seed == "" && !narrow && !formed
}
