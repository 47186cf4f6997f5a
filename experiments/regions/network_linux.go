package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A globe joins network namespaces, each with the one address 10.9.SITE.1. Site 0 is this process's.
type globe struct {
	enter  [][]string // by site, the start of a command line that runs there
	queues []chan packet
	cut    atomic.Int32 // the site that nothing enters or leaves, or -1
}

type packet struct {
	data []byte
	due  time.Time
}

func hostOf(site int) string { return fmt.Sprintf("10.9.%d.1", site) }

func newGlobe(ctx context.Context, sites int, delay time.Duration) *globe {
	g := &globe{enter: make([][]string, sites), queues: make([]chan packet, sites)}
	g.cut.Store(-1)
	for site := range sites {
		g.queues[site] = make(chan packet, 1<<14)
	}
	for site := range sites {
		name := fmt.Sprint("site", site)
		tun := openTun(name)
		if site > 0 {
			holder := exec.CommandContext(ctx, "sleep", "900")
			holder.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: unix.SIGKILL}
			check(holder.Start())
			pid := strconv.Itoa(holder.Process.Pid)
			g.enter[site] = []string{"nsenter", "--net", "--target", pid}
			check(g.command(ctx, 0, "ip", "link", "set", name, "netns", pid).Run())
		}
		const script = "ip link set lo up && ip addr add $1/16 dev $0 && ip link set $0 mtu 60000 up"
		check(g.command(ctx, site, "sh", "-c", script, name, hostOf(site)).Run())
		go g.carry(site, tun, delay)
		go func() {
			for p := range g.queues[site] {
				time.Sleep(time.Until(p.due))
				_, _ = tun.Write(p.data) // A network may lose a packet.
			}
		}()
	}
	return g
}

func openTun(name string) *os.File {
	fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)), must(unix.NewIfreq(name))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	return os.NewFile(uintptr(fd), name)
}

func (g *globe) carry(from int, tun *os.File, delay time.Duration) {
	const siteOfDestination = 18 // in an IPv4 header
	for buf := make([]byte, 1<<16); ; {
		n := must(tun.Read(buf))
		to, cut := int(buf[siteOfDestination]), int(g.cut.Load())
		if buf[0]>>4 == 4 && to < len(g.queues) && from != cut && to != cut {
			g.queues[to] <- packet{append([]byte(nil), buf[:n]...), time.Now().Add(delay)}
		}
	}
}

func (g *globe) argv(site int, args ...string) []string {
	return append(append([]string(nil), g.enter[site]...), args...)
}

func (g *globe) command(ctx context.Context, site int, args ...string) *exec.Cmd {
	argv := g.argv(site, args...)
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...) //nolint:gosec // Its arguments are this program's.
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd
}
