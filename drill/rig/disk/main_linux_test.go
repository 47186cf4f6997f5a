package disk

import (
	"log"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// TestMain runs the tests again in a mount namespace of their own. A namespace that any other program made
// meanwhile would keep a copy of a volume's mount, and the volume would then not come back from a power loss.
func TestMain(m *testing.M) {
	const inside = "DISK_TEST_NAMESPACE"
	if os.Geteuid() != 0 || os.Getenv(inside) != "" {
		os.Exit(m.Run())
	}
	again := exec.Command("/proc/self/exe", os.Args[1:]...)
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), inside+"=1"), os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := again.Run(); err != nil {
		log.Fatal(err)
	}
}
