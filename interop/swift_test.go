package interop

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"larchmere.example/blindlot"
)

var withSwift = flag.Bool("swift", false, `test the Swift package, as "make swift-test" does`)

func TestSwift(t *testing.T) {
	if !*withSwift {
		t.Skip(`"make swift-test" runs this`)
	}
	out := t.TempDir()
	check(t, run("..", "make", "c-library", "DIST="+out))
	swift := func(t *testing.T, verb string, args ...string) *exec.Cmd {
		flags := []string{verb, "--package-path", must(filepath.Abs("swift-app")), "--scratch-path", filepath.Join(out, "build")}
		cmd := exec.Command("swift", slices.Concat(flags, args)...)
		cmd.Stderr = t.Output()
		return cmd
	}
	build := swift(t, "build", "--build-tests", "-Xswiftc", "-warnings-as-errors", "-Xlinker", "-L"+filepath.Join(out, "c"))
	if report, err := build.Output(); err != nil {
		t.Fatalf("%v\n%s", err, report)
	}

	t.Run("the table of cases", func(t *testing.T) {
		playCases(t, driverOf{inProcess: true, start: func(t *testing.T) device { return pipeDriver(t, swift(t, "run", "--skip-build", "Driver")) }})
	})
	echo := echoCluster(t)
	t.Run("swift test", func(t *testing.T) {
		runTests(t, swift(t, "test", "--skip-build"), "ECHO="+echo.Device, "STATES="+t.TempDir())
	})
	t.Run("the manual's chat", func(t *testing.T) {
		holdsChat(t, func() *exec.Cmd {
			cmd := swift(t, "run", "--skip-build", "Chat")
			cmd.Dir = t.TempDir()
			check(t, os.Symlink(echo.Device, filepath.Join(cmd.Dir, "device.json")))
			return cmd
		})
	})
}

func TestTheSwiftManualShowsTheChatThatIsTested(t *testing.T) {
	if shown := blockIn(t, "../docs/swift.md", "swift", "readLine"); shown != string(must(os.ReadFile("swift-app/Sources/Chat/main.swift"))) {
		t.Errorf("the manual's chat is not main.swift:\n%s", shown)
	}
}

func TestSwiftNamesEachErrorCode(t *testing.T) {
	codesIn := func(file, pattern string) (codes []blindlot.Code) {
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(must(os.ReadFile(file)), -1) {
			codes = append(codes, blindlot.Code(match[1]))
		}
		return codes
	}
	// A cancelled call throws Swift's own error, and no call returns same-words.
	want := slices.DeleteFunc(codesIn("../internal/phone/call/errors.go", `Code = "(.*)"`), func(code blindlot.Code) bool {
		return code == blindlot.Canceled || code == "same-words"
	})
	got := codesIn("../clients/swift/Sources/Blindlot/Errors.swift", `Code\(rawValue: "(.*)"\)`)
	if slices.Sort(want); len(want) == 0 || !slices.Equal(slices.Sorted(slices.Values(got)), want) {
		t.Errorf("Errors.swift has %q, and the client %q", got, want)
	}
}
