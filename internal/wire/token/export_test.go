package token

const (
	SaltSize   = saltSize
	SaltStart  = saltStart
	MaskedSize = maskedSize
)

func (t *Token) EncodePSS(salt []byte) Block { return t.encodePSS(salt) }
func (t *Token) Input() [inputSize]byte      { return t.input() }
