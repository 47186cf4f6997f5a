// Package engine is the inference that a drill's nodes run, and the means to check its answers.
//
// A question says how long it takes and how long its answer is. The engine burns CPU on the whole
// body, holds the slot for the rest of the service time, which includes reading what it has not cached,
// and answers with bytes that only that body gives. It notes on disk what it was able to open, but never a byte of a question.
package engine

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/alarm"
)

// Config is the "engine" section of a node's measured configuration.
type Config struct {
	// Release is the workload's name for this configuration, and makes its measurement differ.
	Release string `json:"release"`
	// Notes is the folder, on the node's own machine, that takes its records.
	Notes string `json:"notes"`

	InferenceCPU config.Duration `json:"inference_cpu,omitempty"`
	Fleet        workload.Nodes  `json:"fleet"`
	Seats        int             `json:"seats"`
	Compromised  []int           `json:"compromised,omitempty"`
	Defect       workload.Defect `json:"defect,omitempty"`
	// Load is how long the engine takes to start, as a model does.
	Load config.Duration `json:"load,omitempty"`
	// Simulated says that the node runs on a simulated clock, which the kernel's exact timers do not follow.
	Simulated bool `json:"-"`
}

// An Engine is one node's inference.
type Engine struct {
	release     string
	seat        uint32
	process     uint32
	factor      float64
	cpu         time.Duration
	compromised bool
	defect      workload.Defect
	cache       *cache
	simulated   bool

	notes *os.File
	// unbilled is CPU time spent on notes and not yet written in one.
	unbilled atomic.Int64
}

// notesPattern names the files of nodes' records. Each process has its own.
const notesPattern = "seat-*.history"

// New starts the engine of the given seat.
func New(cfg Config, seat uint32) (*Engine, error) {
	time.Sleep(time.Duration(cfg.Load))
	if err := os.MkdirAll(cfg.Notes, 0o755); err != nil {
		return nil, err
	}
	notes, err := os.CreateTemp(cfg.Notes, strings.Replace(notesPattern, "*", fmt.Sprint(seat, "-*"), 1))
	if err != nil {
		return nil, err
	}
	if _, err := notes.WriteString(record.Header); err != nil {
		return nil, errors.Join(err, notes.Close())
	}
	return &Engine{
		release:     cfg.Release,
		seat:        seat,
		process:     rand.Uint32(),
		factor:      cfg.Fleet.TimeFactor(int(seat), cfg.Seats),
		cpu:         time.Duration(cfg.InferenceCPU),
		compromised: slices.Contains(cfg.Compromised, int(seat)),
		defect:      cfg.Defect,
		cache:       newCache(cfg.Fleet.CacheMiB),
		notes:       notes,
		simulated:   cfg.Simulated,
	}, nil
}

// Notes lists the files that engines have written in a folder. Their times count from the Unix epoch.
func Notes(dir string) ([]record.History, error) {
	names, err := fs.Glob(os.DirFS(dir), notesPattern)
	var files []record.History
	for _, name := range names {
		files = append(files, record.History(filepath.Join(dir, name)))
	}
	return files, err
}

// releaseSlack is how far from its service time a slot may be freed without a note of its own.
// A stream ends on a tick of the node's pace, so most end somewhat late.
const releaseSlack = 250 * time.Millisecond

// Answer implements node.Engine.
func (e *Engine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	e.dieIfDefective()
	start := time.Now()
	job, err := e.infer(q, start)
	if err != nil {
		return err
	}
	spec, w := job.spec, job.flusher
	if q.Path == ChatPath {
		a.WriteHeader(http.StatusOK, http.Header{"Content-Type": {"text/event-stream"}})
	}

	first, service := e.times(spec)
	return e.hold(spec, start.Add(service), func() error {
		if err := sleep(ctx, start.Add(first), e.simulated); err != nil {
			return err
		}
		if e.cache.add(job.prompt); job.whole != nil {
			return a.Finish(restamp(job.whole, time.Now()))
		}
		return a.Pull(func(dst []byte) ([]byte, bool) {
			now, total := time.Now(), int(spec.AnswerBytes)
			done := now.Sub(start)
			if done >= service {
				return w.end(w.flush(dst, total, now)), true
			}
			due := float64(total) * float64(done-first) / float64(service-first)
			return w.flush(dst, min(max(int(due), 1), total), now), false
		})
	})
}

func (e *Engine) dieIfDefective() {
	if e.defect == workload.DiesAtFirstQuestion {
		os.Exit(1)
	}
}

// hold runs answer, and notes when it ended if that was not at the time that the question's first note gave.
func (e *Engine) hold(spec Spec, until time.Time, answer func() error) error {
	// If answer never returns, this note is the last on its slot. A failure to write shows at the next question.
	noted := make(chan struct{})
	overdue := time.AfterFunc(time.Until(until.Add(releaseSlack)), func() {
		_ = e.note(&record.Released{Question: spec.ID, Seat: e.seat, At: record.NotYet})
		close(noted)
	})
	err := answer()
	late := !overdue.Stop()
	if late {
		<-noted
	}
	if err != nil || late {
		released := &record.Released{Question: spec.ID, Seat: e.seat, At: time.Duration(time.Now().UnixNano())}
		err = errors.Join(err, e.note(released))
	}
	return err
}

func sleep(ctx context.Context, until time.Time, simulated bool) error {
	if simulated {
		return timing.Sleep(ctx, until)
	}
	return alarm.Until(ctx, until)
}

func (e *Engine) times(spec Spec) (first, service time.Duration) {
	if spec.Lure && e.compromised {
		return 0, 0
	}
	return spec.Times(e.factor, e.cpu)
}

// A flusher produces an answer in one of its two forms.
type flusher interface {
	// flush appends the text up to the given length, stamped with now.
	flush(dst []byte, upTo int, now time.Time) []byte
	// end appends what follows the text.
	end(dst []byte) []byte
}

// A job is the work on one question.
type job struct {
	spec    Spec   // with the time that reading takes
	prompt  prompt // of a chat
	flusher flusher
	whole   []byte // the answer, if it is plain and not streamed
}

// infer burns the question's CPU time and notes that it was opened. A whole answer is made here too, so that its cost counts as inference.
func (e *Engine) infer(q *node.Question, start time.Time) (j job, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := timing.ThreadCPU()
	var (
		spec      Spec
		digest    [sha256.Size]byte
		read      Reading
		shared    bool
		malformed error
	)
	if q.Path == ChatPath {
		var asked Chat
		var cached int
		asked, spec, malformed = parseChat(q.Body)
		j.prompt = prompt{q.Chat, asked.digests(), asked.Reading(0).Bytes}
		cached, shared = e.cache.look(j.prompt)
		digest, read = j.prompt.digests[len(asked)-1], asked.Reading(cached)
		j.flusher = chatWriter{newWriter(e.seat, digest), cached}
	} else {
		spec, malformed = parseSpec(q.Body)
		digest, read = sha256.Sum256(q.Body), spec.Reading(len(q.Body))
		j.flusher = newWriter(e.seat, digest)
		if !spec.Streamed {
			j.whole = j.flusher.flush(nil, int(spec.AnswerBytes), start)
		}
	}
	j.spec = spec.After(read)
	_, service := e.times(j.spec)
	burnt := timing.ThreadCPU() - began
	for ; burnt < e.cpu; burnt = timing.ThreadCPU() - began {
		for range 32 {
			digest = sha256.Sum256(digest[:])
		}
	}

	opened := &record.Opened{Question: spec.ID, At: time.Duration(start.UnixNano()), ReadBytes: read.Bytes, Service: service, InferenceCPU: burnt}
	if shared {
		opened.Request = "the secret of another chat"
	}
	return j, errors.Join(malformed, e.noteOpened(q, opened))
}

// noteOpened adds to a note what the node knows of itself and of the question, and writes it.
func (e *Engine) noteOpened(q *node.Question, r *record.Opened) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := timing.ThreadCPU()
	var request strings.Builder
	request.WriteString(q.Method + " " + q.Path + "\r\n")
	_ = q.Header.Write(&request)
	r.Seat, r.Release, r.Process, r.Key, r.Token = e.seat, e.release, e.process, binary.BigEndian.Uint64(q.Key[:]), q.Token
	r.Request, r.DrillCPU = request.String()+r.Request, time.Duration(e.unbilled.Swap(0))
	err := e.note(r)
	e.unbilled.Add(int64(timing.ThreadCPU() - began))
	return err
}

// note hands a record to the kernel at once, so that it outlives a crash of the node.
func (e *Engine) note(r record.Record) error {
	return timing.WriteQuietly(e.notes, record.Append(make([]byte, 0, 128), r))
}
