package token

func (k *PublicKey) VerifySignature(t *Token) error { return k.verifySignature(t) }
