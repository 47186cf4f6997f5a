package mockvllm

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

// Words are the mock's tokens. They average under four letters, as a real model's do.
var Words = strings.Split(" the| dose| of| war|far|in| may| be|,| and| you| should| ask| your| doctor|.| It| is| not| a", "|")

// An Order decides an answer, so that whoever asks can check it. Its String goes at the end of a chat's last message.
type Order struct {
	// Tokens is the answer's length. An answer in JSON needs at least two.
	Tokens int
	Seed   uint64
}

// defaultOrder is for a chat that ends with no order, such as the node's own test.
var defaultOrder = Order{Tokens: 60}

var orderPattern = regexp.MustCompile(` tokens=(\d+) seed=(\d+)`)

func (o Order) String() string { return fmt.Sprintf(" tokens=%d seed=%d", o.Tokens, o.Seed) }

// orderIn reads the order near the end of a message.
func orderIn(message []byte) Order {
	m := orderPattern.FindSubmatch(message[max(len(message)-200, 0):])
	if m == nil {
		return defaultOrder
	}
	tokens, _ := strconv.Atoi(string(m[1]))
	seed, _ := strconv.ParseUint(string(m[2]), 10, 64)
	return Order{max(tokens, 1), seed}
}

// Text returns the answer to a chat with no tools and no schema.
func (o Order) Text() string { return strings.Join(o.words(), "") }

// JSON returns the answer under a schema, or the arguments of the call to a chat's first tool. It is an object with the one string "note".
func (o Order) JSON() string { return strings.Join(o.object(), "") }

func (o Order) words() []string {
	tokens, random := make([]string, o.Tokens), rand.NewPCG(o.Seed, 0)
	for i := range tokens {
		tokens[i] = Words[random.Uint64()%uint64(len(Words))]
	}
	return tokens
}

func (o Order) object() []string {
	o.Tokens = max(o.Tokens, 2)
	tokens := o.words()
	tokens[0], tokens[len(tokens)-1] = `{"note":"`, `"}`
	return tokens
}
