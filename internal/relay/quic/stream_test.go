package quic

import (
	"fmt"
	"testing"
	"time"
)

func TestAHeldStreamGetsOneWindowAndTheWriterPauses(t *testing.T) {
	s := newSim(t, nil)
	s.serve = func(stream *tap) { stream.Hold() }
	client, server := s.connect()
	upload := client.start()
	if upload.Write(noise(fullBuffer)) || !upload.Write(noise(2*window)) {
		t.Error("Write is wrong about a full buffer")
	}
	upload.Close()
	s.run(5 * time.Second)
	got := server.taps[0]
	if len(got.got) != window || upload.Buffered() != window+fullBuffer || upload.drained != 0 {
		t.Fatalf("%d bytes came, and %d wait", len(got.got), upload.Buffered())
	}
	got.Release()
	if s.await("end", func() bool { return got.fin }); upload.drained != 1 {
		t.Errorf("drained %d times", upload.drained)
	}
}

func TestAServerCanAnswerAnUploadThatItWillNotRead(t *testing.T) {
	s := newSim(t, nil)
	s.serve = func(stream *tap) {
		stream.StopSending(1)
		stream.Write([]byte("too long"))
		stream.Close()
	}
	client, server := s.connect()
	for range 40 { // what was not read must not use up the connection's window or its streams
		upload := client.ask(noise(100_000))
		s.await("end", func() bool { return upload.fin && client.Streams()+server.Streams() == 0 })
		if string(upload.got) != "too long" || upload.aborted != Writing {
			t.Fatalf("got %q, and lost %b", upload.got, upload.aborted)
		}
	}
}

func TestAShortStreamDoesNotWaitForALongOne(t *testing.T) {
	s := newSim(t, nil)
	client, _ := s.connect()
	client.ask(noise(1 << 20))
	if took := client.roundTrip(100); took != trip {
		t.Errorf("it took %v", took)
	}
}

func TestAPostponedBurstLeavesInOrderAndHoldsUpNothingNewer(t *testing.T) {
	s := newSim(t, nil)
	var streams, answers []*tap
	s.serve = func(stream *tap) { streams = append(streams, stream) }
	for range 4 {
		client, _ := s.connect()
		answers = append(answers, client.ask(nil))
	}
	s.run(5 * trip)
	expect := func(want string) {
		t.Helper()
		s.run(trip)
		if got := fmt.Sprintf("%s,%s,%s,%s", answers[0].got, answers[1].got, answers[2].got, answers[3].got); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	for _, stream := range streams {
		stream.Write([]byte("a"))
	}
	s.server.Postpone()
	streams[3].Write([]byte("b"))
	expect(",,,ab")
	s.server.Resume(2)
	expect("a,a,,ab")
	s.server.Resume(2)
	if expect("a,a,a,ab"); s.server.Postponed() {
		t.Error("a connection is still postponed")
	}

	// A first byte may come in the midst of a burst.
	for _, stream := range streams {
		stream.Write([]byte("c"))
	}
	streams[2].Hurry()
	s.server.Postpone()
	expect("a,a,ac,ab")
	s.server.Resume(3)
	expect("ac,ac,ac,abc")
}
