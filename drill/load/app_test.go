package load

import "testing"

// A phone that is preparing a question looks for a token at every call, a refetch included.
func TestARefetchHasNoToken(t *testing.T) {
	g := &Generator{ctx: t.Context()}
	refetch := &session{g: g, phone: &phone{light: true}}
	if (lightApp{g}).HasToken(refetch.context(), nil) {
		t.Error("a refetch was lent a token")
	}
}
