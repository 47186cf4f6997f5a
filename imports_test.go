package blindlot_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "larchmere.example/blindlot"

// mayImport holds, for each group under internal, what of this module its packages may import besides each other.
// "." is the public client.
var mayImport = map[string]string{
	"base":     "",
	"wire":     "base verify/nodeid server/mtls",
	"verify":   "base wire/codec wire/problem",
	"phone":    "base wire verify .",
	"server":   "base wire verify",
	"node":     "base wire verify/nodeid server",
	"relay":    "base wire verify server",
	"operator": "base wire verify server",
	"audit":    "base wire verify server .",
	"deploy":   "base wire verify server relay operator audit .",
	"testkit":  "base wire verify phone server node relay operator deploy",
}

// The phone links no server code, no private key's arithmetic and no metrics.
const phoneLinks = `. base/ phone/ verify/
	wire/bhttp/framed wire/chat wire/chunk wire/codec wire/envelope/layout wire/exchange/asks wire/handshake wire/joint/viewask wire/ohttp/encap wire/outer
	wire/photo wire/problem wire/refusal wire/timing wire/token wire/token/modn wire/varint
	filippo.io/bigmod github.com/go-json-experiment/json github.com/gofrs/flock github.com/quic-go/quic-go
	golang.org/x/crypto golang.org/x/mod golang.org/x/net golang.org/x/sys`

// mayLink holds all that each program of a trusted or independent party may link besides the standard library.
// A name is a package under internal, or a tree of them if it ends in a slash, or else another module.
var mayLink = map[string]string{
	"./mobile":    phoneLinks,
	"./clients/c": phoneLinks + " ./mobile",
	// The proxy, which apps in other languages carry, links only the phone.
	"./cmd/blindlot-proxy": phoneLinks + " wire/chat/gather wire/transcription",
	// The node is what is attested, so each line that it links must be audited.
	"./cmd/blindlot-node": `base/ node node/ verify/nodeid
		server/datagram server/dial server/economy server/link server/link/sock server/mtls server/pace server/respond
		wire/bhttp wire/bhttp/framed wire/chat wire/chat/gather wire/chunk wire/envelope wire/envelope/ wire/launch wire/nodestate
		wire/outer wire/photo wire/problem wire/problem/outgoing wire/stream wire/timing wire/timing/servertiming wire/transcription wire/varint
		github.com/go-json-experiment/json golang.org/x/crypto golang.org/x/sys`,
	// The relay links nothing that can open a question or read a token.
	"./cmd/blindlot-relay": `base/ relay relay/ server/ verify/
		wire/codec wire/handshake wire/joint wire/joint/viewask wire/outer wire/problem wire/problem/outgoing wire/refusal
		wire/timing wire/timing/servertiming wire/varint
		github.com/KimMachineGun/automemlimit github.com/beorn7/perks github.com/cespare/xxhash/v2 github.com/munnerz/goautoneg
		github.com/go-json-experiment/json github.com/pbnjay/memory github.com/prometheus/ golang.org/x/ google.golang.org/protobuf`,
}

// goList returns the fields of each line that "go list" prints, with this module's packages named as in the tables.
func goList(t *testing.T, args ...string) (rows [][]string) {
	t.Helper()
	list := exec.CommandContext(t.Context(), "go", append([]string{"list"}, args...)...)
	list.Env = append(os.Environ(), "CGO_ENABLED=1") // Listing the C library needs this, but no C compiler.
	out, err := list.Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(strings.NewReplacer(module+"/internal/", "", module, ".").Replace(string(out))) {
		rows = append(rows, strings.Fields(line))
	}
	return rows
}

func TestEachGroupImportsOnlyWhatItMay(t *testing.T) {
	groupOf := func(pkg string) string { return strings.Split(pkg, "/")[0] }
	imports := `{{.ImportPath}}{{range .Imports}}{{if eq (printf "%.9s" .) "larchmere"}} {{.}}{{end}}{{end}}`
	for _, row := range goList(t, "-f", imports, "./internal/...") {
		allowed, known := mayImport[groupOf(row[0])]
		if !known {
			t.Errorf("%s is in no group", row[0])
		}
		for _, pkg := range row[1:] {
			listed := slices.ContainsFunc(strings.Fields(allowed), func(name string) bool { return name == pkg || name == groupOf(pkg) })
			if !listed && groupOf(pkg) != groupOf(row[0]) {
				t.Errorf("%s imports %s", row[0], pkg)
			}
		}
	}
}

func TestEachProgramLinksOnlyWhatItMay(t *testing.T) {
	const fields = "{{if not .Standard}}{{.ImportPath}} {{.Module.Path}} {{len .SFiles}}{{end}}"
	for program, allowed := range mayLink {
		for _, row := range goList(t, "-deps", "-f", fields, program) {
			pkg, owner, assembly := row[0], row[1], row[2] != "0"
			if owner != "." {
				pkg = owner
			}
			listed := slices.ContainsFunc(strings.Fields(allowed), func(name string) bool {
				return name == pkg || strings.HasSuffix(name, "/") && strings.HasPrefix(pkg, name)
			})
			if !listed && pkg != program {
				t.Errorf("%s links %s", program, pkg)
			}
			if owner == "." && assembly {
				t.Errorf("%s links the assembly of %s", program, pkg)
			}
		}
	}
	for _, row := range goList(t, "-deps", "./cmd/blindlot") {
		if strings.HasPrefix(row[0], "testkit/") {
			t.Errorf("blindlot links %s", row[0])
		}
	}
}

// An app's makers must audit what the phone links, so its size is a promise. Blank lines and comments count.
// An app links one of three fronts: the root package in Go, the binding in Kotlin, and the C library in Swift.
func TestEachLineThatThePhoneLinksFitsInItsLimit(t *testing.T) {
	const limit = 30_000
	for _, front := range []string{".", "./mobile", "./clients/c"} {
		lines := linkedLines(t, front)
		t.Logf("%q links %d lines of this module", front, lines)
		if lines == 0 || lines >= limit {
			t.Errorf("that must be under %d", limit)
		}
	}
}

func linkedLines(t *testing.T, pkg string) (lines int) {
	t.Helper()
	const files = `{{if and .Module .Module.Main}}{{.ImportPath}}{{range .GoFiles}} {{.}}{{end}}{{range .CgoFiles}} {{.}}{{end}}{{end}}`
	for _, row := range goList(t, "-deps", "-f", files, pkg) {
		folder := row[0]
		if !strings.HasPrefix(folder, ".") {
			folder = filepath.Join("internal", folder)
		}
		for _, name := range row[1:] {
			source, err := os.ReadFile(filepath.Join(folder, name))
			if err != nil {
				t.Fatal(err)
			}
			lines += bytes.Count(source, []byte("\n"))
		}
	}
	return lines
}
