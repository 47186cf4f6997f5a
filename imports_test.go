package blindlot_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "larchmere.example/blindlot/"

// inTrees reports whether a package is one of the trees, or lies below one.
func inTrees(pkg string, trees []string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(pkg+"/", tree+"/") })
}

// linked returns all that the packages link but the standard library, with this module's name left off.
func linked(t *testing.T, pattern string) []string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", pattern).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Fields(strings.ReplaceAll(string(out), module, ""))
}

func TestNoProgramLinksWhatItMustNot(t *testing.T) {
	servers := []string{"internal/relay", "internal/audit", "internal/deploy", "internal/testkit"}
	for pattern, forbidden := range map[string][]string{
		"./mobile":             append(servers, "internal/node", "internal/operator", "internal/server/mtls", "github.com/prometheus", "github.com/cloudflare/circl"),
		"./cmd/blindlot-node":  append(servers, "internal/operator", "internal/phone", "internal/server/hop", "internal/verify/view", "internal/verify/attest", "github.com/cloudflare/circl", "golang.org/x/text"),
		"./cmd/blindlot":       {"internal/testkit"},
		"./cmd/blindlot-relay": {"internal/operator", "internal/node", "internal/phone", "internal/deploy", "internal/wire/hpke", "internal/wire/ohttp", "internal/wire/envelope", "internal/wire/chunk", "internal/wire/bhttp", "internal/wire/token"},
	} {
		for _, pkg := range linked(t, pattern) {
			if inTrees(pkg, forbidden) {
				t.Errorf("%s links %s", pattern, pkg)
			}
		}
	}
}
