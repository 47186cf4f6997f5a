package blindlot_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// What a phone links is listed here, so that no server code, private-key code or metrics library creeps in.
func TestClientLinksNoServerCode(t *testing.T) {
	const module = "larchmere.example/blindlot"
	internal := strings.Fields(`admit/refusal attest bhttp checkpoint chunk codec config device draw durable envelope exchange
		hpke http1 ifma manifest ohttp outer probe problem scrub sign sleep stack stream token token/modn trustroot varint view`)
	outside := strings.Fields(`filippo.io/bigmod filippo.io/edwards25519 github.com/gofrs/flock
		golang.org/x/crypto golang.org/x/mod golang.org/x/sys golang.org/x/text github.com/cloudflare/circl`)

	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f",
		"{{with .Module}}{{.Path}} {{$.ImportPath}}{{end}}", ".", "./mobile").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		owner, path, _ := strings.Cut(strings.TrimSpace(line), " ")
		name, isInternal := strings.CutPrefix(path, module+"/internal/")
		if isInternal && !slices.Contains(internal, name) || owner != module && !slices.Contains(outside, owner) {
			t.Errorf("the client links %s", path)
		}
	}
}
