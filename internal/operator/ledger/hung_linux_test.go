package ledger_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

// hungAdmin makes the test's own binary a replica, with this address for its health port.
const hungAdmin = "BLINDLOT_TEST_HUNG_ADMIN"

// hangSyncs makes every later fdatasync of this process wait for a supervisor that never answers.
func hangSyncs() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH | unix.SECCOMP_FILTER_FLAG_NEW_LISTENER
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

// serveWithHungDisk runs a replica as its own program does, hangs its disk, and ends with its standard input.
func serveWithHungDisk(t *testing.T, admin string) {
	r := start(t, 1)
	a, env := r.replicas[0], serve.NewEnv("ledger")
	a.Stop()
	go ledger.ServeAlone(t.Context(), a.Config, env, r.log)
	go serve.Admin(t.Context(), admin, env)
	r.eventually("became ready", func() bool { return env.Readiness() == nil })
	fmt.Println("hung:", hangSyncs())
	r.log.Publish(listing(second))
	io.Copy(io.Discard, os.Stdin)
	unix.Exit(0) // A replica whose disk hangs cannot be stopped.
}

func TestAHungDiskLeavesTheHealthPortAnswering(t *testing.T) {
	if admin := os.Getenv(hungAdmin); admin != "" {
		serveWithHungDisk(t, admin)
	}
	t.Parallel()
	r, admin := &rig{T: t}, mtlstest.FreeAddr(t)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), hungAdmin+"="+admin, "TMPDIR="+t.TempDir())
	_, err := child.StdinPipe()
	r.must(err)
	out, err := child.StdoutPipe()
	r.must(err)
	r.must(child.Start())
	t.Cleanup(func() { child.Wait() })
	said, err := bufio.NewReader(out).ReadString('\n')
	if err != nil || !strings.HasPrefix(said, "hung:") {
		t.Fatalf("the replica said %q: %v", said, err)
	}
	if said != "hung: <nil>\n" {
		t.Skipf("this kernel cannot make a sync hang: %s", said)
	}
	client := http.Client{Timeout: 5 * time.Second}
	for _, c := range [][2]string{{"/readyz", "has hung"}, {"/healthz", "ok"}, {"/metrics", "blindlot_ready 0"}} {
		r.eventually(fmt.Sprintf("said %q at %s", c[1], c[0]), func() bool {
			resp, err := client.Get("http://" + admin + c[0])
			if err != nil {
				return false
			}
			defer resp.Body.Close()
			body, _ := io.ReadAll(resp.Body)
			return strings.Contains(string(body), c[1])
		})
	}
}
