//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// An app is one "blindlot proxy", with the real client in it, and the chat that its user has open.
type app struct {
	state string
	addr  string
	cmd   *exec.Cmd
	chat  []map[string]string
}

func (a *app) start() {
	a.cmd = exec.CommandContext(context.Background(), *proxyCmd, "proxy", "--config", filepath.Join(*dir, "device.json"), "--state", a.state, "--listen", a.addr)
	a.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out := must(a.cmd.StdoutPipe())
	check(a.cmd.Start())
	must(bufio.NewReader(out).ReadString('\n'))
}

func (a *app) restart() {
	check(a.cmd.Process.Signal(syscall.SIGTERM))
	_ = a.cmd.Wait() // however it ended
	a.start()
}

// say sends the chat's next turn, and returns the wait for the answer.
func (a *app) say(newChat bool) time.Duration {
	text := "And then?"
	if newChat {
		a.chat = nil
		text = rand.Text() + strings.Repeat(" a", *size/2)
	}
	a.chat = append(a.chat, map[string]string{"role": "user", "content": text})
	body := must(json.Marshal(map[string]any{"model": "blindlot", "messages": a.chat}))
	req := must(http.NewRequestWithContext(context.Background(), http.MethodPost, "http://"+a.addr+"/v1/chat/completions", bytes.NewReader(body)))
	req.Header.Set("Content-Type", "application/json")
	began := time.Now()
	resp := must(http.DefaultClient.Do(req)) //nolint:bodyclose // on the next line
	defer resp.Body.Close()
	answer := must(io.ReadAll(resp.Body))
	wait := time.Since(began)
	var completion struct {
		Choices []struct{ Message struct{ Content string } }
	}
	if json.Unmarshal(answer, &completion) != nil || len(completion.Choices) == 0 {
		check(fmt.Errorf("status %d: %s", resp.StatusCode, answer))
	}
	a.chat = append(a.chat, map[string]string{"role": "assistant", "content": completion.Choices[0].Message.Content})
	return wait
}

// lineBytes returns what this end of the line has sent and received.
func lineBytes() (up, down float64) {
	for line := range strings.Lines(string(must(os.ReadFile("/proc/self/net/dev")))) {
		if name, rest, _ := strings.Cut(strings.TrimSpace(line), ":"); name == device(phoneEnd) {
			fields := strings.Fields(rest)
			return must(strconv.ParseFloat(fields[8], 64)), must(strconv.ParseFloat(fields[0], 64))
		}
	}
	return 0, 0
}

// runProxies takes many proxies through each state of a device, against the cluster's own relays and nodes.
func runProxies() {
	raiseLine(phoneEnd)
	// The cluster's loopback address lies across the line, and the proxies listen on another.
	ip("link set lo up")
	ip("addr del 127.0.0.1/8 dev lo")
	ip("addr add 127.0.0.2/32 dev lo")
	ip("route add 127.0.0.1/32 dev " + device(phoneEnd))
	states := must(os.MkdirTemp("", "proxies"))
	defer os.RemoveAll(states)
	apps := make([]*app, *apps)
	for i := range apps {
		apps[i] = &app{state: filepath.Join(states, strconv.Itoa(i)), addr: "127.0.0.2:" + strconv.Itoa(10000+i)}
		apps[i].start()
	}
	const hangUp = 32 * time.Second // by when every connection has been closed
	measure(apps, "first contact", 0, true)
	for _, a := range apps {
		a.restart()
	}
	measure(apps, "restarted, so no ticket", 0, true)
	measure(apps, "later turn, no connection", hangUp, false)
	measure(apps, "later turn, connected", 0, false)
	measure(apps, "new chat, no connection", hangUp, true)
	measure(apps, "new chat, connected", 0, true)
}

func measure(apps []*app, state string, pause time.Duration, newChat bool) {
	time.Sleep(pause)
	upBefore, downBefore := lineBytes()
	waits := make([]float64, len(apps))
	var asking sync.WaitGroup
	for i, a := range apps {
		asking.Go(func() { waits[i] = a.say(newChat).Seconds() * 1e3 })
		time.Sleep(6 * time.Second / time.Duration(len(apps))) // so that each one's view is over 5 s old by the next state
	}
	asking.Wait()
	time.Sleep(time.Second)
	up, down := lineBytes()
	slices.Sort(waits)
	n := float64(len(apps))
	fmt.Printf("\n%-26s p50 %.0f ms, p90 %.0f, p99 %.0f; %.1f KB up, %.1f down", state,
		waits[int(.5*n)], waits[int(.9*n)], waits[int(.99*n)], (up-upBefore)/n/1e3, (down-downBefore)/n/1e3)
}
