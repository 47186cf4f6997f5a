package deploy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/serve"
)

// A kubelet stands in for every node's kubelet, and for balancers and DNS. It knows only what the API server tells it.
// All pods share the test's loopback.
type kubelet struct {
	*site
	processes map[string]*process // By the pod's UID.
	routes    string              // The rules in force.
}

type process struct {
	cmd      *exec.Cmd
	ended    context.Context
	stopping bool
	ready    bool
	reported string
}

func (s *site) startKubelet() {
	// The pods' user must reach its programs and volumes.
	s.must(errors.Join(os.Chmod(s.root, 0o755), os.Chmod(filepath.Dir(s.root), 0o755)))
	k := &kubelet{site: s, processes: map[string]*process{}}
	var loop sync.WaitGroup
	s.Cleanup(func() {
		loop.Wait()
		for _, proc := range k.processes {
			for proc.ended.Err() == nil {
				signalChild(proc.cmd.Process.Pid, syscall.SIGKILL)
				sleep.For(proc.ended, 100*time.Millisecond)
			}
		}
	})
	loop.Go(func() {
		var last string
		for sleep.For(s.Context(), 200*time.Millisecond) == nil {
			// A pod may go between two calls, so an error only means another round.
			if err := k.sync(); err != nil && err.Error() != last {
				last = err.Error()
				s.Log("kubelet:", err)
			}
		}
	})
}

func (k *kubelet) sync() error {
	pods, err := list[pod]("pods?fieldSelector=spec.nodeName!=")
	if err != nil {
		return err
	}
	secrets, err := list[secret]("secrets?labelSelector=owner!=helm")
	if err != nil {
		return err
	}
	err = k.route(pods)
	for _, p := range pods {
		err = errors.Join(err, k.syncPod(p, secrets))
	}
	return err
}

func (k *kubelet) syncPod(p pod, secrets []secret) error {
	uid, url := p.Metadata.UID, "namespaces/"+p.Metadata.Namespace+"/pods/"+p.Metadata.Name
	if err := k.project(p, secrets); err != nil {
		return err
	}
	if k.processes[uid] == nil {
		return k.run(p)
	}
	proc, phase := k.processes[uid], "Running"
	switch ended, deleted := proc.ended.Err() != nil, p.Metadata.DeletionTimestamp != ""; {
	case ended && deleted:
		return callAPI(http.MethodDelete, url, fmt.Sprintf(`{"gracePeriodSeconds": 0, "preconditions": {"uid": %q}}`, uid), nil)
	case ended && p.Spec.RestartPolicy == "Always":
		return fmt.Errorf("%s has ended by itself: %v", p.Metadata.Name, proc.cmd.ProcessState)
	case ended && proc.cmd.ProcessState.Success():
		phase = "Succeeded"
	case ended:
		phase = "Failed"
	case deleted && !proc.stopping:
		if err := signalChild(proc.cmd.Process.Pid, syscall.SIGTERM); err != nil {
			return err
		}
		proc.stopping = true
	}
	c := p.Spec.Containers[0]
	proc.ready = p.Metadata.Annotations[failProbes] == "" && k.passes(c, c.ReadinessProbe) &&
		(proc.ready || k.passes(c, c.StartupProbe) && k.passes(c, c.LivenessProbe))
	status := fmt.Sprintf(`{"metadata": {"uid": %q}, "status": {"phase": %q, "podIP": "127.0.0.1", "conditions": [{"type": "Ready", "status": %q}]}}`,
		uid, phase, map[bool]string{true: "True", false: "False"}[proc.ready])
	if status != proc.reported {
		if err := callAPI(http.MethodPatch, url+"/status", status, nil); err != nil {
			return err
		}
		proc.reported = status
	}
	return nil
}

// failProbes is an annotation by which a test has a pod reported as not ready.
const failProbes = "fail-probes"

func (k *kubelet) passes(c container, p probe) bool {
	_, err := serve.Get(k.Context(), http.DefaultClient, fmt.Sprint("http://127.0.0.1:", c.port(p.HTTPGet.Port, "TCP"), p.HTTPGet.Path))
	return err == nil
}

// signalChild signals the program that a bubblewrap process runs.
func signalChild(pid int, signal syscall.Signal) error {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	child, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return err
	}
	return syscall.Kill(child, signal)
}

// run starts a pod's command as its user. The root holds only its volumes, and the program for which its image is named.
func (k *kubelet) run(p pod) error {
	c, user := p.Spec.Containers[0], p.Spec.SecurityContext
	program, _, _ := strings.Cut(path.Base(c.Image), ":")
	args := []string{"--proc", "/proc", "--dev", "/dev", "--ro-bind", "/etc/hosts", "/etc/hosts", "--ro-bind", k.path("bin", program), "/usr/local/bin/" + program}
	for _, mount := range c.VolumeMounts {
		v := p.Spec.Volumes[slices.IndexFunc(p.Spec.Volumes, func(v volume) bool { return v.Name == mount.Name })]
		if v.Secret.SecretName != "" {
			args = append(args, "--ro-bind", k.path("pods", p.Metadata.UID, v.Name), mount.MountPath)
			continue
		}
		var claim struct{ Spec struct{ VolumeName string } }
		if err := callAPI(http.MethodGet, "namespaces/"+p.Metadata.Namespace+"/persistentvolumeclaims/"+v.PersistentVolumeClaim.ClaimName, "", &claim); err != nil {
			return err
		}
		disk := k.path("disks", claim.Spec.VolumeName)
		if err := errors.Join(os.MkdirAll(disk+"/lost+found", 0o755), os.Chown(disk, 0, user.FSGroup), os.Chmod(disk, 0o775|os.ModeSetgid)); err != nil {
			return err
		}
		args = append(args, "--bind", disk, mount.MountPath)
	}
	log, err := os.Create(k.path(p.Metadata.Name + ".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("bwrap", slices.Concat(args, []string{"--remount-ro", "/", "--die-with-parent"}, c.Command, c.Args)...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = "/", []string{}, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Credential: &syscall.Credential{Uid: uint32(user.RunAsUser), Gid: uint32(user.RunAsGroup), Groups: []uint32{uint32(user.FSGroup)}},
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	ended, end := context.WithCancel(context.Background())
	go func() { cmd.Wait(); end() }()
	k.processes[p.Metadata.UID] = &process{cmd: cmd, ended: ended}
	return nil
}

// project writes a pod's Secrets as the kubelet does: each file is a link through "..data", which one rename leads to a new version.
func (k *kubelet) project(p pod, secrets []secret) (err error) {
	for _, v := range p.Spec.Volumes {
		for _, s := range secrets {
			if s.Metadata.Namespace != p.Metadata.Namespace || s.Metadata.Name != v.Secret.SecretName {
				continue
			}
			dir, version := k.path("pods", p.Metadata.UID, v.Name)+"/", ".."+s.Metadata.ResourceVersion
			if current, _ := os.Readlink(dir + "..data"); current == version {
				continue
			}
			err = errors.Join(err, os.MkdirAll(dir+version, 0o755))
			for name, data := range s.Data {
				file := dir + version + "/" + name
				err = errors.Join(err, os.WriteFile(file, data, v.Secret.DefaultMode), os.Chown(file, 0, p.Spec.SecurityContext.FSGroup))
				os.Symlink("..data/"+name, dir+name) // An earlier version may have made it.
			}
			err = errors.Join(err, os.Symlink(version, dir+"..new"), os.Rename(dir+"..new", dir+"..data"))
		}
	}
	return err
}

// route gives each Service's DNS name an address, from which only its ports lead to the pod that it selects.
func (k *kubelet) route(pods []pod) error {
	services, err := list[service]("services?fieldSelector=metadata.namespace!=default")
	if err != nil {
		return err
	}
	hosts, err := os.ReadFile("/etc/hosts")
	if err != nil {
		return err
	}
	known := len(hosts)
	routes := "add table ip services; flush table ip services; add chain ip services out { type nat hook output priority -100; }\n"
	for _, s := range services {
		addr := strings.NewReplacer("10.99.", "127.99.", "None", "127.0.0.1").Replace(s.Spec.ClusterIP)
		if line := addr + " " + s.Metadata.Annotations["external-dns.alpha.kubernetes.io/hostname"] + "\n"; !strings.Contains(string(hosts), line) {
			hosts = append(hosts, line...)
		}
		for _, p := range pods {
			proc := k.processes[p.Metadata.UID]
			for _, port := range s.Spec.Ports {
				target := p.Spec.Containers[0].port(port.TargetPort, port.Protocol)
				if target != 0 && s.selects(p) && (s.Spec.PublishNotReadyAddresses || proc != nil && proc.ready) {
					routes += fmt.Sprintf("add rule ip services out ip daddr %s %s dport %d dnat to 127.0.0.1:%d\n", addr, strings.ToLower(port.Protocol), port.Port, target)
				}
			}
		}
	}
	// Nothing listens on port 1, so every other port is refused.
	routes += "add rule ip services out ip daddr 127.99.0.0/24 meta l4proto { tcp, udp } dnat to 127.0.0.1:1\n"
	if routes != k.routes {
		if out, err := exec.Command("nft", routes).CombinedOutput(); err != nil {
			return fmt.Errorf("nft: %w: %s", err, out)
		}
		k.routes = routes
	}
	// Names are only appended, so that no server reads a file that is half written.
	file, err := os.OpenFile("/etc/hosts", os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(hosts[known:])
	return errors.Join(err, file.Close())
}
