package interop

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// These tests do as a new user does: in a folder outside the checkout, with the manual's own commands.

const sampleQuestion = "Can I take ibuprofen with warfarin?"

// makeRelease runs "make dist images" on the checkout, and returns the folder of what that made.
func makeRelease(t *testing.T, setup string) string {
	dir := t.TempDir()
	shell(t, "..", setup+`make dist images DIST="$OUT" VERSION=v9.9.9 COMMIT=abc SOURCE_DATE_EPOCH=1000000000`, "OUT="+dir)
	return dir
}

func TestARelease(t *testing.T) {
	t.Parallel()
	need(t, "make", "tar")
	dist := makeRelease(t, "")
	t.Run("is reproducible", func(t *testing.T) {
		const sums = "sha256sum *"
		first, second := shell(t, dist, sums), shell(t, makeRelease(t, "umask 077; TZ=Asia/Tokyo "), sums)
		if first != second || strings.Count(first, "\n") != 3 {
			t.Errorf("made\n%sand then\n%s", first, second)
		}
	})
	t.Run("archive", func(t *testing.T) { testArchive(t, dist) })
	t.Run("images", func(t *testing.T) { testImages(t, dist) })
}

func testArchive(t *testing.T, dist string) {
	dir := t.TempDir()
	shell(t, dir, `tar -xzf "$DIST"/*.tar.gz --strip-components 1`, "DIST="+dist)
	checkLinks(t, dir)
	shell(t, dir, "test -x deploy/helm/store-folders.sh && test -x deploy/helm/restart.sh")

	readme := filepath.Join(dir, "README.md")
	server := exec.Command("bash", "-c", "exec "+blockIn(t, readme, "sh", "blindlot up"))
	server.Dir = dir
	end, err := startUp(server)
	defer end()
	check(t, err)
	out := shell(t, dir, blockIn(t, readme, "sh", "blindlot ask"))
	if !strings.Contains(out, builtinAnswer([]byte(sampleQuestion+"\n"))) || !strings.Contains(out, "blindlot v9.9.9 (commit abc,") {
		t.Errorf("the README's commands printed:\n%s", out)
	}
}

var (
	link          = regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`)
	heading       = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnAnchor = regexp.MustCompile(`[^\w -]`)
)

// checkLinks follows every relative link in a folder's pages, to its file and its heading.
func checkLinks(t *testing.T, dir string) {
	followed := 0
	check(t, filepath.WalkDir(dir, func(page string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(page) != ".md" {
			return err
		}
		for _, parts := range link.FindAllStringSubmatch(string(must(os.ReadFile(page))), -1) {
			target := page
			if parts[1] != "" {
				target = filepath.Join(filepath.Dir(page), parts[1])
			}
			if _, err := os.Stat(target); err != nil || parts[2] != "" && !hasHeading(target, parts[2]) {
				t.Errorf("%s has the dead link %s", strings.TrimPrefix(page, dir), parts[0])
			}
			followed++
		}
		return nil
	}))
	if followed < 100 {
		t.Errorf("found only %d links", followed)
	}
}

func hasHeading(page, anchor string) bool {
	for _, parts := range heading.FindAllStringSubmatch(string(must(os.ReadFile(page))), -1) {
		if strings.ReplaceAll(notInAnAnchor.ReplaceAllString(strings.ToLower(parts[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

// No container engine is needed: skopeo checks each digest, umoci unpacks the image, and chroot runs it as its user.
func testImages(t *testing.T, dist string) {
	need(t, "skopeo", "umoci", "chroot")
	if os.Geteuid() != 0 {
		t.Skip("chroot needs root")
	}
	for program, call := range map[string]struct{ arg, want string }{"blindlot": {"version", "blindlot v9.9.9"}, "blindlot-relay": {"--help", "config"}} {
		dir := t.TempDir()
		shell(t, dir, `
			skopeo --insecure-policy copy -q "docker-archive:$IMAGE" dir:as-docker-reads-it
			skopeo --insecure-policy copy -q "oci-archive:$IMAGE:v9.9.9" oci:layout:image
			umoci unpack --image layout:image bundle
			grep -q 'BEGIN CERTIFICATE' bundle/rootfs/etc/ssl/certs/ca-certificates.crt`,
			"IMAGE="+must(filepath.Glob(filepath.Join(dist, program+"-v9*.oci.tar")))[0])
		var config struct {
			Process struct {
				User struct{ UID json.Number }
				Args []string
			}
		}
		check(t, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "bundle", "config.json"))), &config))
		user := config.Process.User.UID.String()
		out, err := exec.Command("chroot", "--userspec="+user+":"+user, filepath.Join(dir, "bundle", "rootfs"), config.Process.Args[0], call.arg).CombinedOutput()
		if user == "0" || !bytes.Contains(out, []byte(call.want)) {
			t.Errorf("%s, as user %s: %v\n%s", program, user, err, out)
		}
	}
}

// The clone holds what is committed, and not the changes in the working tree.
func TestAProgramTakesTheClientFromGit(t *testing.T) {
	t.Parallel()
	need(t, "git")
	if _, err := os.Stat("../.git"); err != nil {
		t.Skip("this is not a git checkout")
	}
	dir, fleet, want := t.TempDir(), runningCluster(t).Dir, builtinAnswer([]byte(sampleQuestion))+"\n"
	check(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(manualBlock(t, "go", "package main")), 0o600))
	check(t, os.Symlink(fleet, filepath.Join(dir, "D")))
	if out := shell(t, dir, "go mod init example.com/app\n"+manualBlock(t, "sh", "git clone"), "BLINDLOT_GIT=file://"+must(filepath.Abs(".."))); out != want {
		t.Fatalf("got %q", out)
	}

	t.Run("examples", func(t *testing.T) {
		source := string(must(os.ReadFile("../example_test.go")))
		calls := strings.Join(regexp.MustCompile(`Example\w*\(\)`).FindAllString(source, -1), "\n")
		program := strings.Replace(source, "package blindlot_test", "package main", 1) + "func main() {\n" + calls + "\n}\n"
		check(t, os.WriteFile(filepath.Join(dir, "examples.go"), []byte(program), 0o600))
		out := shell(t, dir, "ln -s D fleet; go run examples.go; rm examples.go")
		for _, want := range []string{want, builtinAnswer([]byte("What is a normal resting pulse?")), builtinAnswer([]byte("Hello")), "too-large true"} {
			if !strings.Contains(out, want) {
				t.Errorf("%q is not in:\n%s", want, out)
			}
		}
	})
	t.Run("on arm64", func(t *testing.T) {
		need(t, "qemu-aarch64")
		const script = `CGO_ENABLED=0 GOOS=linux GOARCH=arm64 go build -o arm64 . && qemu-aarch64 ./arm64 D/device.json arm64-state "$QUESTION"`
		if out := shell(t, dir, script, "QUESTION="+sampleQuestion); out != want {
			t.Errorf("got %q", out)
		}
	})
}
