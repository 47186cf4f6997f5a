package keys

import "testing"

// The files in testdata/v1 are never made again: every release must read them. Their keys never served.
func TestVersion1KeyFilesStillOpen(t *testing.T) {
	wantStoredKey(t, Gateway, "testdata/v1/gateway")
	wantStoredKey(t, Token, "testdata/v1/issuer")
}

// wantStoredKey checks that a folder's one secret gives the public key that its file's name says.
func wantStoredKey[K any](t *testing.T, kind Kind[K], dir string) {
	secrets := must(newFolder(dir).read())
	if len(secrets) != 1 {
		t.Fatalf("%s holds %d keys", dir, len(secrets))
	}
	for name, secret := range secrets {
		if key, err := kind.hold(secret, name.Epoch); err != nil || key.public.Name() != name {
			t.Errorf("the file of key %s gives key %s: %v", name, key.public.Name(), err)
		}
	}
}
