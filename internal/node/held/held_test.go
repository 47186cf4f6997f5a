package held

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

var epoch = time.Unix(1_800_000_000, 0)

// A question makes resumes as a phone does.
type question struct {
	secret  envelope.Secret
	counter uint32
}

func (q *question) resume(offset uint32) envelope.Resume {
	q.counter++
	r := envelope.Resume{Handle: q.secret.Handle(), Counter: q.counter, Offset: offset}
	r.Proof = q.secret.Proof(r)
	return r
}

func newTable(baseMiB, extraMiB int) *Table[int] {
	return NewTable[int](Limits{Base: baseMiB << 20, Extra: extraMiB << 20})
}

// start begins an answer and gives it a slot.
func start(t *testing.T, table *Table[int], now time.Time) (*question, *Answer[int]) {
	t.Helper()
	q := &question{secret: envelope.NewSecret()}
	a, _, err := table.Start(q.resume(0), q.secret, 1, now)
	if err == nil {
		err = a.Reserve(now)
	}
	if err != nil {
		t.Fatal(err)
	}
	return q, a
}

func TestEveryReaderGetsTheSameBytes(t *testing.T) {
	_, a := start(t, newTable(1, 0), epoch)
	var live []byte
	var next uint32
	for i, size := range []int{10, 0, 40_000, 3} {
		a.Append(make([]byte, size), i == 3, epoch)
		live, next, _, _ = a.Read(live, next, 1<<20, epoch)
	}
	for from := range next {
		again, _, last, err := a.Read(nil, from, 1<<20, epoch)
		if err != nil || !last || len(again) == 0 || !bytes.HasSuffix(live, again) {
			t.Errorf("from chunk %d: %d other bytes, %v", from, len(again), err)
		}
	}
	if _, _, _, err := a.Read(nil, next, 1<<20, epoch); !errors.Is(err, ErrNotHeld) {
		t.Errorf("past the end: %v", err)
	}
}

func TestAResumeMustBelongToItsEnvelope(t *testing.T) {
	q, table := &question{secret: envelope.NewSecret()}, newTable(1, 0)
	for name, c := range map[string]struct {
		resume envelope.Resume
		secret envelope.Secret
	}{"another secret": {q.resume(0), envelope.NewSecret()}, "a later chunk": {q.resume(1), q.secret}} {
		if _, _, err := table.Start(c.resume, c.secret, 1, epoch); err == nil {
			t.Errorf("an answer began for a resume of %s", name)
		}
	}
}

func TestALargeAnswerCannotBeFetchedOverAndOver(t *testing.T) {
	table := newTable(1, 64)
	q, a := start(t, table, epoch)
	a.Append(make([]byte, 4<<20), true, epoch)
	a.Read(nil, 0, 8<<20, epoch)
	obeyed := 0
	for at := time.Duration(0); at < 20*time.Second; at += servertiming.ResumeGap {
		if _, _, err := table.Obey(q.resume(0), epoch.Add(at)); err == nil {
			obeyed++
		}
	}
	if obeyed < 5 || obeyed > 6 {
		t.Errorf("it was sent %d times in 20 s", obeyed)
	}
}

func forgeCancels(table *Table[int], n int) {
	for i := range n {
		table.Obey(envelope.Resume{Kind: envelope.KindCancel, Handle: envelope.Handle{byte(i), byte(i >> 8)}}, epoch)
	}
}

// cancelFirst has a cancel overtake its question, with so many forged ones between the two.
func cancelFirst(table *Table[int], forged int) (reply error, started bool) {
	q := &question{secret: envelope.NewSecret()}
	first, cancel := q.resume(0), q.resume(0)
	cancel.Kind = envelope.KindCancel
	cancel.Proof = q.secret.Proof(cancel)
	_, _, reply = table.Obey(cancel, epoch)
	forgeCancels(table, forged)
	_, _, err := table.Start(first, q.secret, 1, epoch)
	return reply, !errors.Is(err, ErrOld)
}

func TestNoFloodPutsOutACancelThatWasAccepted(t *testing.T) {
	table := newTable(1, 0)
	if reply, started := cancelFirst(table, 3*maxEarlyCancels); started || !errors.Is(reply, ErrNotHeld) {
		t.Errorf("the cancel got %v, and its question started: %v", reply, started)
	}
	// A cancel in mid-flood is told to come again, and still outlasts thousands of strangers.
	if reply, started := cancelFirst(table, 60_000); started || !errors.Is(reply, problem.Overloaded) {
		t.Errorf("in mid-flood the cancel got %v, and its question started: %v", reply, started)
	}
	kept := func() (n int) {
		for _, q := range []cancelQueue{table.early.promised, table.early.overflow} {
			n += max(len(q.queue), len(q.counts))
		}
		return n
	}
	if kept() > 2*maxEarlyCancels {
		t.Errorf("%d cancels are kept", kept())
	}
	if table.Expire(epoch.Add(earlyCancelLasts)); kept() > 0 {
		t.Errorf("%d cancels outlast their time", kept())
	}
}

func TestPacedChunksShareTheirAllocations(t *testing.T) {
	table := newTable(1, 0)
	_, a := start(t, table, epoch)
	content, out := make([]byte, 40), make([]byte, 0, 1000)
	var next uint32
	allocations := testing.AllocsPerRun(1000, func() {
		a.Append(content, false, epoch)
		_, next, _, _ = a.Read(out, next, 1<<20, epoch)
	})
	if allocations > 0 || next < 1000 { // The average is rounded down.
		t.Errorf("%v allocations for each of %d chunks", allocations, next)
	}
}
