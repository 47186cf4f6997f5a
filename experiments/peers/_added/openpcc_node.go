package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

var (
	tpmLock  sync.Mutex
	tpmNanos atomic.Int64
)

func threadNanos() int64 {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return t.Nano()
}

// holdTPM gives the caller the simulator alone, and counts its CPU apart, since it stands for a chip.
func holdTPM() (release func()) {
	tpmLock.Lock()
	runtime.LockOSThread()
	before := threadNanos()
	return func() {
		tpmNanos.Add(threadNanos() - before)
		runtime.UnlockOSThread()
		tpmLock.Unlock()
	}
}

func serveTPMNanos(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, tpmNanos.Load()) }

// answerTo leaves a failed read to the generator, which finds the answer wrong.
func answerTo(r *http.Request) io.ReadCloser {
	question, _ := io.ReadAll(r.Body)
	return io.NopCloser(bytes.NewReader(answer(question)))
}
