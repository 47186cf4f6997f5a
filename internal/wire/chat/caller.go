package chat

import "github.com/go-json-experiment/json/jsontext"

// A Caller is what some fields or headers tell of who sent a request, in an encoding that only serves to compare them.
// Lasting stays the same through a person's turns and retries. Passing may not, as when an SDK makes a cache key for each run.
type Caller struct{ Lasting, Passing string }

// CallerIn returns those of a request's dropped fields by which an app tells its users apart.
func CallerIn(fields jsontext.Value) Caller {
	var in struct {
		User     jsontext.Value `json:"user"`
		Safety   jsontext.Value `json:"safety_identifier"`
		CacheKey jsontext.Value `json:"prompt_cache_key"`
		Salt     jsontext.Value `json:"cache_salt"`
	}
	if len(fields) > 0 {
		_ = Decode(fields, &in) // They have been read as an object once already.
	}
	return Caller{Lasting: in.User.String() + "," + in.Safety.String(), Passing: in.CacheKey.String() + "," + in.Salt.String()}
}

// Sampled reports whether a request leaves its answer's words to chance, so that asking the same again would not reveal them.
func (r *Request) Sampled() bool {
	low := func(option *float64) bool { return option != nil && *option < 0.5 }
	narrow := low(r.Temperature) || low(r.TopP) || low(r.TypicalP) || r.TopK != nil && *r.TopK == 1 || r.MinP != nil && *r.MinP > 0.25
	formed := r.ResponseFormat != nil && r.ResponseFormat.Type != "text" || r.Grammar != "" || len(r.JSONSchema) > 0 || r.StructuredOutputs != nil
	return r.Seed == "" && !narrow && !formed
}
