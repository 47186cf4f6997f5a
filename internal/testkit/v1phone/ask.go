package v1phone

import (
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/token"
)

// AskRequest returns the head of a question. Its content is an envelope.
func AskRequest(t token.Token) *bhttp.Request {
	head := exchange.MessageRequest(&t)
	head.Path = exchange.AskPath
	return head
}
