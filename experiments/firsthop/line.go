//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const relayEnd, phoneEnd = 1, 2

// bitsPerSecond are those of mobile.json's cellular link, up and down. Each local port has a link of its own.
var bitsPerSecond = [2]float64{8e6, 30e6}

func lineAddress(end int) string { return fmt.Sprintf("10.%d.%d.%d", *port>>8, *port&0xff, end) }
func device(end int) string      { return fmt.Sprintf("line%d-%d", *port, end) }

func ip(args string) {
	check(exec.CommandContext(context.Background(), "ip", strings.Fields(args)...).Run())
}

// raiseLine waits for this end's device, and gives it its address.
func raiseLine(end int) {
	for _, err := net.InterfaceByName(device(end)); err != nil; _, err = net.InterfaceByName(device(end)) {
		time.Sleep(10 * time.Millisecond)
	}
	check(os.WriteFile("/proc/sys/net/ipv4/conf/"+device(end)+"/route_localnet", []byte("1"), 0o600))
	ip("addr add " + lineAddress(end) + "/24 dev " + device(end))
	ip("link set " + device(end) + " up txqueuelen 10000")
}

// A line delays, paces and loses IP packets between two TUN devices.
type line struct {
	began time.Time
	bytes [2]atomic.Int64
}

func openTUN(end int) *os.File {
	fd := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0))
	request := must(unix.NewIfreq(device(end)))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	return os.NewFile(uintptr(fd), device(end))
}

func joinByLine(phones int) *line {
	near, far := openTUN(relayEnd), openTUN(phoneEnd)
	raiseLine(relayEnd)
	ip("link set " + device(phoneEnd) + " netns " + strconv.Itoa(phones))
	l := &line{began: time.Now()}
	go l.carry(0, far, near)
	go l.carry(1, near, far)
	return l
}

// kilobytes returns what went one way for each question, headers included.
func (l *line) kilobytes(way int) float64 {
	return float64(l.bytes[way].Load()) / 1e3 / (*rate * (time.Since(l.began) - warmUp).Seconds())
}

type packet struct {
	due  time.Time
	data []byte
}

type phoneLink struct {
	free  time.Time
	queue chan packet
}

func (l *line) carry(way int, from, to *os.File) {
	const protocolAt, portsAt, udp = 9, 20, 17
	links := map[string]*phoneLink{}
	for {
		data := make([]byte, 1600)
		data = data[:must(from.Read(data))]
		if len(data) < portsAt+4 || data[0]>>4 != 4 {
			continue
		}
		if time.Since(l.began) > warmUp {
			l.bytes[way].Add(int64(len(data)))
		}
		if rand.Float64() < *loss || *blockUDP && data[protocolAt] == udp {
			continue
		}
		ports := string(data[portsAt : portsAt+4])
		k := links[ports]
		if k == nil {
			k = &phoneLink{queue: make(chan packet, 512)}
			links[ports] = k
			go k.deliver(to)
		}
		if now := time.Now(); k.free.Before(now) {
			k.free = now
		}
		k.free = k.free.Add(time.Duration(float64(8*len(data)) / bitsPerSecond[way] * 1e9))
		k.queue <- packet{k.free.Add(*rtt / 2), data}
	}
}

func (k *phoneLink) deliver(to *os.File) {
	for p := range k.queue {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.data) // the other end may have gone
	}
}
