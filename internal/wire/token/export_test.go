package token

var MarshalRequest = marshalRequest

func (k *PublicKey) VerifySignature(t *Token) error { return k.verifySignature(t) }
