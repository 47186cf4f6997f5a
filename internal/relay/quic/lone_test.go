package quic

import "testing"

func TestEachPacedChunkIsAcknowledgedAtOnce(t *testing.T) {
	s := newSim(t, nil)
	var reply *tap
	s.serve = func(stream *tap) { reply = stream }
	client, server := s.connect()
	answer := client.ask(nil)
	for chunk := 1; chunk <= 50; chunk++ {
		s.run(5 * trip)
		reply.Write(noise(300))
		s.await("the chunk", func() bool { return len(answer.got) == 300*chunk })
		if took := s.await("its acknowledgement", func() bool { return len(server.app.flight) == 0 }); took != oneWay {
			t.Fatalf("chunk %d was acknowledged after %v", chunk, took)
		}
	}
}
