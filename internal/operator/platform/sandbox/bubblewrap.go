package sandbox

import (
	"debug/elf"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// systemFiles belong to the machine, as its kernel and the platform do. /usr/local is not among them: what the
// operator has installed there must be measured like anything else.
var systemFiles = []string{
	"/usr/bin", "/usr/sbin", "/usr/lib", "/usr/lib64", "/usr/libexec", "/usr/share", "/usr/include", "/bin", "/sbin", "/lib", "/lib64",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/ld.so.conf", "/etc/ld.so.conf.d", "/etc/os-release",
	"/etc/localtime", "/etc/passwd", "/etc/group", "/etc/nsswitch.conf", "/etc/hosts",
	"/sys/devices/system/cpu", "/sys/devices/system/node",
}

// The device files of NVIDIA's, AMD's and others' GPUs, and what their libraries read to find them.
var (
	gpuDevices = []string{"/dev/nvidia*", "/dev/kfd", "/dev/dri", "/dev/accel"}
	gpuFiles   = []string{"/sys", "/etc/vulkan", "/etc/OpenCL"}
)

// checkGPUs fails if NVIDIA's driver, under a root folder, has yet to make its device files. It makes them at their first use,
// which a confined program cannot do. That program would fail, or serve on the CPU in silence.
func checkGPUs(root string) error {
	exists := func(path string) bool {
		_, err := os.Stat(filepath.Join(root, path))
		return err == nil
	}
	if exists("proc/driver/nvidia") && (!exists("dev/nvidiactl") || !exists("dev/nvidia-uvm")) {
		return errors.New(`NVIDIA's driver has not made its device files: run "nvidia-smi && nvidia-modprobe -u -c 0" as root after each boot`)
	}
	return nil
}

// Home is a folder in memory that a confined program with Writes has to itself, and that ends with it.
const Home = "/run/blindlot-home"

// IsSystemFile reports whether every confined program can read the file at a real path.
func IsSystemFile(path string) bool { return inAny(path, systemFiles) }

func inAny(path string, trees []string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(path+"/", tree+"/") })
}

// bubblewrap returns the command line that confines a program. File 3 takes the program's process ID, and file 4 is its Image.
func bubblewrap(spec Spec) []string {
	args := []string{
		"bwrap", "--unshare-user", "--unshare-pid", "--unshare-ipc", "--cap-drop", "ALL",
		"--as-pid-1", "--die-with-parent", "--new-session", "--info-fd", "3", "--proc", "/proc",
	}
	if !spec.Network {
		args = append(args, "--unshare-net")
	}
	if spec.Writes != "" {
		args = append(args, "--dev", "/dev", "--tmpfs", "/tmp", "--tmpfs", Home, "--bind", spec.Writes, spec.Writes)
	}
	system := systemFiles
	if isStatic(spec.Image) {
		system = nil // each mount also slows the launch
	}
	if spec.GPU {
		system = slices.Concat(gpuFiles, systemFiles)
		for _, pattern := range gpuDevices {
			devices, _ := filepath.Glob(pattern) // the patterns are well formed
			for _, device := range devices {
				args = append(args, "--dev-bind", device, device)
			}
		}
	}
	args = append(args, mounts(slices.Concat(system, spec.Reads))...)
	for _, variable := range spec.Env {
		name, value, _ := strings.Cut(variable, "=")
		args = append(args, "--setenv", name, value)
	}
	program := spec.Path
	if spec.Image != nil {
		program = "/" + spec.Args[0]
		args = append(args, "--symlink", "/proc/self/fd/4", program)
	}
	args = append(args, "--remount-ro", "/", "--chdir", spec.Dir, "--", program)
	return append(args, spec.Args[1:]...)
}

// isStatic reports whether a program needs no interpreter and no library, as a node built without cgo does not.
func isStatic(image *os.File) bool {
	if image == nil {
		return false
	}
	program, err := elf.NewFile(image)
	return err == nil && !slices.ContainsFunc(program.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP })
}

// mounts returns the arguments that show each path that exists. Files appear at their real paths,
// where they find their libraries and neighbours, and a link leads there from the path that was given.
func mounts(paths []string) []string {
	targets := map[string]string{}
	for _, path := range paths {
		if target, err := filepath.EvalSymlinks(path); err == nil {
			targets[filepath.Clean(path)], targets[target] = target, target
		}
	}
	var args, shown []string
	for _, path := range slices.Sorted(maps.Keys(targets)) { // a folder sorts before what it holds
		switch {
		case inAny(path, shown):
			continue
		case targets[path] == path:
			args = append(args, "--ro-bind", path, path)
		default:
			args = append(args, "--symlink", targets[path], path)
		}
		shown = append(shown, path)
	}
	return args
}
