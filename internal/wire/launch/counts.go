package launch

import "time"

// Counts say what users have got from a model since its node started. They move for many questions at once.
//
// The operator may have asked all the others of a batch itself. So only three sums are exact, which a gateway can tell from sizes and times:
// the questions that the model answered, that were refused, and that its server failed. Every finer count has noise, and lags.
type Counts struct {
	Whole     uint64 `json:"whole,omitzero"`
	Truncated uint64 `json:"truncated,omitzero"`
	Empty     uint64 `json:"empty,omitzero"`
	// Rejected are the questions that the node has shown to be at fault.
	Rejected uint64 `json:"rejected,omitzero"`
	// Failed are the model's failures. Unfit of them are answers that broke the request's schema, tools or grammar.
	Failed uint64 `json:"failed,omitzero"`
	Unfit  uint64 `json:"unfit,omitzero"`

	// These are causes of Rejected: a request outside the node's allow-list, one over the model's context,
	// one with media or options that the model lacks, and any other that the server or the chat template refused.
	Invalid     uint64 `json:"invalid,omitzero"`
	TooLong     uint64 `json:"too_long,omitzero"`
	Unsupported uint64 `json:"unsupported,omitzero"`
	Refused     uint64 `json:"refused,omitzero"`

	// FirstToken counts answers by the first of FirstTokenBounds that their first token met. Its last entry counts the rest.
	FirstToken [len(FirstTokenBounds) + 1]uint64 `json:"first_token,omitzero"`
	// FirstTokenMillis sums the waits of the Finished answers, each up to LongestFirstToken.
	FirstTokenMillis uint64 `json:"first_token_ms,omitzero"`
	// Finished counts exactly the answers that the model wrote to their end, which the sums are over. It is zero from a node of release 3c689641.
	Finished uint64 `json:"finished,omitzero"`
	// Prompt, Cached and Written sum tokens. Prompt includes Cached.
	Prompt  uint64 `json:"prompt,omitzero"`
	Cached  uint64 `json:"cached,omitzero"`
	Written uint64 `json:"written,omitzero"`
}

// FirstTokenBounds divide the times from a question's start to the model's first token.
var FirstTokenBounds = [...]time.Duration{250 * time.Millisecond, time.Second, 4 * time.Second, 16 * time.Second}

// LongestFirstToken is the most that one answer adds to Counts.FirstTokenMillis. The noise grows with it.
const LongestFirstToken = 4 * time.Second

// Add adds another node's or server's counts to c.
func (c *Counts) Add(other Counts) {
	others := other.all()
	for i, count := range c.all() {
		*count += *others[i]
	}
}

func (c *Counts) all() []*uint64 {
	all := []*uint64{
		&c.Whole, &c.Truncated, &c.Empty, &c.Rejected, &c.Failed, &c.Unfit, &c.Invalid, &c.TooLong, &c.Unsupported, &c.Refused,
		&c.FirstTokenMillis, &c.Finished, &c.Prompt, &c.Cached, &c.Written,
	}
	for i := range c.FirstToken {
		all = append(all, &c.FirstToken[i])
	}
	return all
}
