package held

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/timing"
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

func start(t *testing.T, table *Table[int], now time.Time) (*question, *Answer[int]) {
	t.Helper()
	q := &question{secret: envelope.NewSecret()}
	a, _, err := table.Start(q.resume(0), q.secret, 1, now)
	if err != nil {
		t.Fatal(err)
	}
	return q, a
}

func TestEveryReaderGetsTheSameBytes(t *testing.T) {
	_, a := start(t, NewTable[int](1<<20), epoch)
	var live []byte
	var next uint32
	for i, size := range []int{10, 0, 40_000, 3} {
		a.Append(make([]byte, size), i == 3, epoch)
		live, next, _, _ = a.Read(live, next, 1<<20)
	}
	for from := range next {
		again, _, last, err := a.Read(nil, from, 1<<20)
		if err != nil || !last || len(again) == 0 || !bytes.HasSuffix(live, again) {
			t.Errorf("from chunk %d: %d other bytes, %v", from, len(again), err)
		}
	}
	if _, _, _, err := a.Read(nil, next, 1<<20); !errors.Is(err, ErrNotHeld) {
		t.Errorf("past the end: %v", err)
	}
}

func TestMemoryIsBoundedWhenPhonesNeverReturn(t *testing.T) {
	const limit = 1 << 20
	table := NewTable[int](limit)
	var asked []*question
	for i := range 5000 {
		q, a := start(t, table, epoch)
		a.Append(make([]byte, 4000), i%2 == 0, epoch)
		if i%2 == 1 {
			a.Stop(epoch)
		}
		if used := table.Expire(epoch); used > limit {
			t.Fatalf("%d bytes after %d questions", used, i)
		}
		asked = append(asked, q)
	}
	_, _, oldest := table.Obey(asked[0].resume(0), epoch)
	_, _, recent := table.Obey(asked[4900].resume(0), epoch)
	if !errors.Is(oldest, ErrNotHeld) || recent != nil {
		t.Errorf("the oldest answer gives %v, and a recent one %v", oldest, recent)
	}
	if used := table.Expire(epoch.Add(timing.Retention)); used != 0 || len(table.answers) != 0 {
		t.Errorf("%d bytes and %d answers outlast their minute", used, len(table.answers))
	}
}

func TestALongAnswerGivesUpWhatWasReadBeforeShortOnesAreForgotten(t *testing.T) {
	table := NewTable[int](4 << 20)
	short, finished := start(t, table, epoch)
	finished.Append(nil, true, epoch)
	long, a := start(t, table, epoch)
	var next uint32
	for range 500 {
		a.Append(make([]byte, 64<<10), false, epoch)
		_, next, _, _ = a.Read(nil, next, 1<<20)
	}
	_, _, kept := table.Obey(short.resume(0), epoch)
	_, _, near := table.Obey(long.resume(next-64), epoch)
	_, _, far := table.Obey(long.resume(0), epoch)
	if kept != nil || near != nil || !errors.Is(far, ErrNotHeld) || a.Unread() != 0 {
		t.Errorf("the short answer gives %v, the long one's last megabyte %v and its start %v", kept, near, far)
	}
}

func TestForgettingAnAnswerDoesNotCutOffItsReader(t *testing.T) {
	table := NewTable[int](1000)
	_, a := start(t, table, epoch)
	a.Append(make([]byte, 100_000), true, epoch)
	if _, _, last, err := a.Read(nil, 0, 1<<20); !last || err != nil || table.Expire(epoch) != 0 {
		t.Errorf("last: %v, %v", last, err)
	}
}

func TestAResumeMustBelongToItsEnvelope(t *testing.T) {
	q, table := &question{secret: envelope.NewSecret()}, NewTable[int](1<<20)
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
	table := NewTable[int](64 << 20)
	q, a := start(t, table, epoch)
	a.Append(make([]byte, 4<<20), true, epoch)
	a.Read(nil, 0, 8<<20)
	obeyed := 0
	for at := time.Duration(0); at < 20*time.Second; at += timing.ResumeGap {
		if _, _, err := table.Obey(q.resume(0), epoch.Add(at)); err == nil {
			obeyed++
		}
	}
	if obeyed < 5 || obeyed > 6 {
		t.Errorf("it was sent %d times in 20 s", obeyed)
	}
}

// startsDespiteCancel has a cancel overtake its question, with so many forged ones between the two.
func startsDespiteCancel(table *Table[int], forged int) bool {
	q := &question{secret: envelope.NewSecret()}
	first, cancel := q.resume(0), q.resume(0)
	cancel.Kind = envelope.KindCancel
	cancel.Proof = q.secret.Proof(cancel)
	table.Obey(cancel, epoch)
	for i := range forged {
		table.Obey(envelope.Resume{Kind: envelope.KindCancel, Handle: envelope.Handle{byte(i), byte(i >> 8)}}, epoch)
	}
	_, _, err := table.Start(first, q.secret, 1, epoch)
	return !errors.Is(err, ErrOld)
}

func TestKnownIssueAFloodOfForgedCancelsPutsOutATrueOne(t *testing.T) {
	known.Issue(t, startsDespiteCancel(NewTable[int](1<<20), maxEarlyCancels), "the cancelled question started")
}

func TestACancelThatComesFirstOutlastsThousandsOfStrangers(t *testing.T) {
	table := NewTable[int](1 << 20)
	if startsDespiteCancel(table, 60_000) {
		t.Error("the cancelled question started")
	}
	if startsDespiteCancel(table, maxEarlyCancels); len(table.early.queue) > maxEarlyCancels {
		t.Errorf("%d cancels are kept", len(table.early.queue))
	}
	if table.Expire(epoch.Add(earlyCancelLasts)); len(table.early.queue)+len(table.early.counts) > 0 {
		t.Errorf("%d cancels of %d handles outlast their time", len(table.early.queue), len(table.early.counts))
	}
}

func TestPacedChunksShareTheirAllocations(t *testing.T) {
	table := NewTable[int](1 << 20)
	_, a := start(t, table, epoch)
	content, out := make([]byte, 40), make([]byte, 0, 1000)
	var next uint32
	allocations := testing.AllocsPerRun(1000, func() {
		a.Append(content, false, epoch)
		_, next, _, _ = a.Read(out, next, 1<<20)
	})
	if allocations > 0 || next < 1000 { // The average is rounded down.
		t.Errorf("%v allocations for each of %d chunks", allocations, next)
	}
}

func TestALingeringAnswerIsKeptForTwoMinutesUnlessItsRoomIsNeeded(t *testing.T) {
	for _, laterSize := range []int{1 << 10, 40 << 10} {
		table := NewTable[int](64 << 10)
		q, a := start(t, table, epoch)
		a.Linger(timing.MaxLinger)
		a.Append(make([]byte, 40<<10), true, epoch)
		late := epoch.Add(timing.MaxLinger - time.Second)
		other, a := start(t, table, late)
		a.Append(make([]byte, laterSize), true, late)
		_, _, inTime := table.Obey(q.resume(0), late)
		_, _, tooLate := table.Obey(q.resume(0), epoch.Add(timing.MaxLinger))
		_, _, newer := table.Obey(other.resume(0), epoch.Add(timing.MaxLinger))
		if (inTime == nil) != (laterSize == 1<<10) || !errors.Is(tooLate, ErrNotHeld) || newer != nil {
			t.Errorf("beside %d bytes it gives %v and then %v, and the newer answer %v", laterSize, inTime, tooLate, newer)
		}
	}
}

// Copies that share a slow link can keep a phone more than a minute behind its node.
func TestKnownIssueAnAnswerIsForgottenWhileItsPhoneIsStillFetchingIt(t *testing.T) {
	table := NewTable[int](1 << 20)
	q, a := start(t, table, epoch)
	for i := range 10 {
		a.Append(make([]byte, 30<<10), i == 9, epoch)
	}
	var err error
	var chunk uint32
	for ; chunk < 10 && err == nil; chunk++ {
		_, _, err = table.Obey(q.resume(chunk), epoch.Add(time.Duration(chunk)*timing.Retention/8))
	}
	known.Issue(t, errors.Is(err, ErrNotHeld), "a phone that advanced with each resume got %v at chunk %d", err, chunk-1)
}
