package held

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

const flushSize = 16 << 10 // which makes one chunk

// write adds so many flushes to an answer, and has a reader take each.
func write(a *Answer[int], flushes int, last bool, now time.Time) {
	for i := range flushes {
		a.Append(make([]byte, flushSize), last && i == flushes-1, now)
		a.Read(nil, a.read, 1<<30, now)
	}
}

// fill has one user take all that the table gives, with answers of so many flushes, and returns how many it got.
func fill(t *testing.T, table *Table[int], flushes int, linger time.Duration, now time.Time) (n int) {
	for ; !table.Full(now); n++ {
		_, a := start(t, table, now)
		if linger > 0 {
			a.Linger(linger, false)
		}
		write(a, flushes, true, now)
	}
	q := &question{secret: envelope.NewSecret()}
	if _, _, err := table.Start(q.resume(0), q.secret, 1, now); !errors.Is(err, ErrFull) {
		t.Errorf("a full table gave a new answer %v", err)
	}
	return n
}

// answerEachSecond has n questions answered and read, from the epoch on, each in so many flushes.
func answerEachSecond(t *testing.T, table *Table[int], n, flushes int) (asked []*question) {
	for i := range n {
		at := epoch.Add(time.Duration(i) * time.Second)
		q, a := start(t, table, at)
		write(a, flushes, true, at)
		asked = append(asked, q)
	}
	return asked
}

func resumes(table *Table[int], q *question, offset uint32, now time.Time) bool {
	_, _, err := table.Obey(q.resume(offset), now)
	return err == nil
}

func TestAFullTableKeepsWhatItPromised(t *testing.T) {
	for name, c := range map[string]struct {
		linger, away time.Duration
		read, ended  bool
	}{
		"an open answer":            {read: true, away: timing.ReaderWait},
		"one that was sent":         {read: true, ended: true, away: servertiming.LateReaderWait},
		"one that nobody has read":  {ended: true, away: timing.Retention - time.Second},
		"one whose phone may sleep": {read: true, ended: true, linger: timing.MaxLinger, away: timing.MaxLinger - time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			table := newTable(4, 4)
			q, a := start(t, table, epoch)
			if c.linger > 0 && !a.Linger(c.linger, false) {
				t.Fatal("an empty table refused a linger")
			}
			if c.read {
				write(a, 50, c.ended, epoch)
			} else {
				a.Append(make([]byte, 10*flushSize), true, epoch)
			}
			for at := time.Duration(0); at <= c.away; at += time.Second {
				fill(t, table, []int{1, 200}[at/time.Second%2], timing.MaxLinger*(at/time.Second%3/2), epoch.Add(at))
				if used := table.Expire(epoch.Add(at)); used > 8<<20 {
					t.Fatalf("%d bytes are in use", used)
				}
			}
			if !resumes(table, q, 0, epoch.Add(c.away)) {
				t.Error("it was dropped")
			}
		})
	}
}

func TestWhatWasReadGoesFirstAndOnlyWhenItsRoomIsNeeded(t *testing.T) {
	table := newTable(4, 0)
	unread, a := start(t, table, epoch)
	a.Append(make([]byte, flushSize), true, epoch)
	read, a := start(t, table, epoch)
	write(a, 55, true, epoch)
	late := epoch.Add(timing.Retention / 2)
	if !resumes(table, read, 0, late) {
		t.Error("an answer was forgotten with room to spare")
	}
	if n := fill(t, table, 55, 0, late); n != 4 || resumes(table, read, 0, late) || !resumes(table, unread, 0, late) {
		t.Errorf("%d new answers fitted, or the wrong one made room for them", n)
	}
	if used := table.Expire(late.Add(timing.Retention)); used != 0 || len(table.answers) != 0 {
		t.Errorf("%d bytes and %d answers outlast their minute", used, len(table.answers))
	}
}

func TestMemoryIsBoundedWhenPhonesNeverReturn(t *testing.T) {
	const limit = 4 << 20
	table, now := newTable(3, 1), epoch
	var asked []*question
	for i := range 5000 {
		for table.Full(now) {
			now = now.Add(time.Second)
		}
		q, a := start(t, table, now)
		if a.Append(make([]byte, 4000), i%2 == 0, now); i%2 == 1 {
			a.Stop(now)
		}
		if used := table.Expire(now); used > limit {
			t.Fatalf("%d bytes after %d questions", used, i)
		}
		asked = append(asked, q)
	}
	if resumes(table, asked[0], 0, now) || !resumes(table, asked[4998], 0, now) {
		t.Error("the oldest answer is kept, or the newest is not")
	}
	if used := table.Expire(now.Add(timing.Retention)); used != 0 || len(table.answers) != 0 {
		t.Errorf("%d bytes and %d answers outlast their minute", used, len(table.answers))
	}
}

func TestTheAnswerWhosePromiseEndedFirstIsForgottenFirst(t *testing.T) {
	table := newTable(3, 0)
	asked := answerEachSecond(t, table, 3, 55)
	late := epoch.Add(timing.Retention / 2)
	start(t, table, late)
	if resumes(table, asked[0], 0, late) || !resumes(table, asked[1], 0, late) || !resumes(table, asked[2], 0, late) {
		t.Error("another than the oldest made room")
	}
}

func TestALongAnswerGivesUpWhatWasReadBeforeShortOnesAreForgotten(t *testing.T) {
	// It keeps what the extra budget has room for, up to maxKept.
	for extraMiB, kept := range map[int]uint32{2: 128, 64: 500} {
		table := newTable(2, extraMiB)
		short, finished := start(t, table, epoch)
		finished.Append(nil, true, epoch)
		long, a := start(t, table, epoch)
		write(a, 2000, false, epoch)
		if !resumes(table, short, 0, epoch) || resumes(table, long, 2000-maxKept/flushSize, epoch) || !resumes(table, long, 2000-kept, epoch) {
			t.Errorf("with %d MiB extra the short answer went, or the long one keeps %d chunks", extraMiB, len(a.chunks))
		}
	}
}

func TestDeliveredAnswersLeaveALargeOneItsChunks(t *testing.T) {
	table := newTable(144, 256) // a default node's
	for range 160 {
		_, a := start(t, table, epoch)
		write(a, 16, true, epoch)
	}
	q, a := start(t, table, epoch)
	if write(a, 180, true, epoch); !resumes(table, q, 0, epoch.Add(timing.LongestPause)) {
		t.Error("an answer of 2.8 MB cannot be resumed from its start")
	}
}

func TestLongStreamsLeaveRoomForAnswersThatAreOnTheirWay(t *testing.T) {
	table, now := newTable(16, 16), epoch
	var streams []*Answer[int]
	for range 8 {
		_, a := start(t, table, now)
		streams = append(streams, a)
	}
	for range 400 {
		now = now.Add(time.Second / 2)
		for _, a := range streams {
			write(a, 1, false, now)
		}
	}
	q, a := start(t, table, now)
	if write(a, 400, true, now); !resumes(table, q, 0, now) {
		t.Error("chunks that arrived minutes ago crowded out new ones")
	}
}

func TestAFullExtraBudgetRefusesTheExtrasAndStillAnswers(t *testing.T) {
	table := newTable(4, 2)
	for i := range 3 {
		if _, a := start(t, table, epoch); a.Linger(timing.MaxLinger, false) != (i < 2) {
			t.Errorf("linger %d was wrongly granted or refused", i)
		}
	}
	q, a := start(t, table, epoch)
	write(a, 256, true, epoch)
	if a.read != 256 || resumes(table, q, 0, epoch) || !resumes(table, q, 256-60, epoch) {
		t.Error("a large answer was not read whole, or kept more or less than its promised size")
	}
}

func TestAQuestionReservesItsSizeOnlyWithItsSlot(t *testing.T) {
	table := newTable(2, 0)
	var waiting []*Answer[int]
	for range 20 {
		q := &question{secret: envelope.NewSecret()}
		table.Obey(q.resume(0), epoch) // An unpaid message takes nothing.
		a, _, err := table.Start(q.resume(0), q.secret, 1, epoch)
		if err != nil {
			t.Fatal(err)
		}
		waiting = append(waiting, a)
	}
	if first, second := waiting[0].Reserve(epoch), waiting[1].Reserve(epoch); first != nil || !errors.Is(second, ErrFull) {
		t.Errorf("the reservations gave %v and %v", first, second)
	}
}

func TestChunksThatAResumeAskedForAreNotTrimmed(t *testing.T) {
	table := newTable(1, 0)
	q, a := start(t, table, epoch)
	write(a, 62, false, epoch)
	resumes(table, q, 0, epoch)
	a.Read(nil, 61, 1<<30, epoch) // The former reader has yet to be dismissed.
	a.Append(make([]byte, 4*flushSize), false, epoch)
	if _, next, _, err := a.Read(nil, 0, 1<<30, epoch); err != nil || next != 66 || a.Unread() != 0 {
		t.Errorf("the new reader got %d chunks, and %v", next, err)
	}
}

func TestForgettingAnAnswerDoesNotCutOffItsReader(t *testing.T) {
	table := newTable(1, 0)
	_, a := start(t, table, epoch)
	a.Append(make([]byte, 100_000), true, epoch)
	late := epoch.Add(timing.Retention)
	used := table.Expire(late)
	if _, _, last, err := a.Read(nil, 0, 1<<20, late); !last || err != nil || used+table.Expire(late) != 0 {
		t.Errorf("last: %v, %v", last, err)
	}
}

func TestALingeringAnswerIsKeptForTwoMinutes(t *testing.T) {
	table := newTable(1, 1)
	q, a := start(t, table, epoch)
	a.Linger(timing.Retention+time.Second, false)
	write(a, 3, true, epoch)
	if !resumes(table, q, 0, epoch.Add(timing.MaxLinger-time.Second)) || resumes(table, q, 0, epoch.Add(timing.MaxLinger)) {
		t.Error("it was kept for another time")
	}
}

// Copies that share a slow link can keep a phone more than a minute behind its node.
func TestAnAnswerIsKeptWhileItsPhoneIsStillFetchingIt(t *testing.T) {
	table := newTable(1, 0)
	q, a := start(t, table, epoch)
	write(a, 50, true, epoch)
	const gap = timing.Retention - time.Second
	for chunk := range uint32(50) {
		at := time.Duration(chunk) * gap
		if kept := resumes(table, q, chunk, epoch.Add(at)); kept != (at < maxFetching+gap) {
			t.Fatalf("after %v it is kept: %v", at, kept)
		}
		if at > timing.Retention && table.Full(epoch.Add(at)) {
			t.Fatalf("after %v it still keeps new answers out", at)
		}
	}
}

func TestTheBooksBalanceWhateverHappens(t *testing.T) {
	dice, table, now := rand.New(rand.NewPCG(1, 2)), newTable(6, 3), epoch
	type run struct {
		*question
		*Answer[int]
	}
	var runs []run
	for range 30_000 {
		now = now.Add(time.Duration(dice.IntN(300)) * time.Millisecond)
		if len(runs) == 0 || dice.IntN(20) == 0 {
			if !table.Full(now) {
				q, a := start(t, table, now)
				if runs = append(runs, run{q, a}); dice.IntN(4) == 0 {
					a.Linger(90*time.Second, false)
				}
			}
			continue
		}
		i := dice.IntN(len(runs))
		switch r := runs[i]; dice.IntN(30) {
		case 0:
			r.Stop(now)
			runs = slices.Delete(runs, i, i+1)
		case 1, 2:
			resumes(table, r.question, uint32(dice.IntN(int(r.sent)+1)), now)
		default:
			if r.Unread() < Promised/4 {
				r.Append(make([]byte, dice.IntN(128<<10)), dice.IntN(40) == 0, now)
			}
			if r.stopped || dice.IntN(3) == 0 {
				break
			}
			r.Read(nil, r.read, 1<<30, now)
		}
		// An answer may add to a full budget what it may not trim.
		if used := table.Expire(now); used > 10<<20 {
			t.Fatalf("%d bytes are in use", used)
		}
	}
	for _, r := range runs {
		r.Stop(now)
	}
	table.Expire(now.Add(time.Hour))
	if table.base.used != 0 || table.extra.used != 0 || table.cached != 0 || len(table.answers)+len(table.ended)+table.cache.Len() > 0 {
		t.Errorf("left over: %+v", table.memory)
	}
}

func TestAHandOverThatCannotNameEveryAnswerNamesTheOpenOnesFirst(t *testing.T) {
	table := newTable(4, 0)
	finished := answerEachSecond(t, table, 5, 1)
	open, _ := start(t, table, epoch.Add(5*time.Second))
	if got := table.Handles(epoch, 2); !slices.Equal(got, []envelope.Handle{open.secret.Handle(), finished[4].secret.Handle()}) {
		t.Errorf("got %x", got)
	}
}
