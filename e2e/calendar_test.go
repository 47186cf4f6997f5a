package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// A calendar is a build of the product whose clocks the test can put forward, all at once.
//
// The product has no such switch, and TLS would not obey one. So the build overlays
// package time, which then adds the number in a shared file to every reading. Timers
// keep to real time. To each process, a jump looks like a long pause of the whole fleet.
type calendar struct {
	bin  string
	file *os.File
	// mu lets other goroutines than the test's call now.
	mu    sync.Mutex
	ahead time.Duration
}

const shiftSource = `

// shiftFile is set at link time, so that the packages compile only once.
var shiftFile string

var shift = func() *[8]byte {
	fd, err := syscall.Open(shiftFile, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	shared, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	syscall.Close(fd)
	return (*[8]byte)(shared)
}()

func shiftSeconds() int64 { return atomic.LoadInt64((*int64)(unsafe.Pointer(shift))) }

func shiftedNano() int64 { return runtimeNano() + shiftSeconds()*1e9 }

func shiftedNow() (int64, int32, int64) {
	sec, nsec, mono := runtimeNow()
	by := shiftSeconds()
	return sec + by, nsec, mono + by*1e9
}
`

func newCalendar(t *testing.T) *calendar {
	dir := t.TempDir()
	c := &calendar{bin: filepath.Join(dir, "bin"), file: must(os.Create(filepath.Join(dir, "seconds")))}
	t.Cleanup(func() { c.file.Close() })
	c.advance(0)

	original := filepath.Join(strings.TrimSpace(string(must(exec.Command("go", "env", "GOROOT").Output()))), "src", "time", "time.go")
	source := string(must(os.ReadFile(original)))
	for old, changed := range map[string]string{
		"sec, nsec, mono := runtimeNow()": "sec, nsec, mono := shiftedNow()",
		"runtimeNano()-startNano":         "shiftedNano()-startNano",
		`_ "unsafe"`:                      `"sync/atomic"; "syscall"; "unsafe"`,
	} {
		if !strings.Contains(source, old) {
			t.Fatalf("this Go's package time has no %q", old)
		}
		source = strings.ReplaceAll(source, old, changed)
	}
	source += shiftSource
	overlay := must(json.Marshal(map[string]any{"Replace": map[string]string{original: writeTemp(t, []byte(source))}}))
	build := exec.Command("go", "build", "-overlay", writeTemp(t, overlay), "-ldflags", fmt.Sprintf("-X 'time.shiftFile=%s'", c.file.Name()),
		"-o", c.bin+"/", "../cmd/blindlot", "../cmd/blindlot-node")
	if out, err := build.CombinedOutput(); err != nil && strings.Contains(string(out), "GOMODCACHE") {
		t.Skip("a toolchain in the module cache cannot be overlaid")
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return c
}

func (c *calendar) advance(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ahead += d
	must(c.file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(c.ahead/time.Second)), 0))
}

func (c *calendar) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Add(c.ahead)
}

// command has no PATH, so nodes run unconfined, and can read the shared file.
func (c *calendar) command(args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(c.bin, "blindlot"), args...)
	cmd.Env = []string{"PATH="}
	return cmd
}
