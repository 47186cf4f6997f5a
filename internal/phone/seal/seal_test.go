package seal

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node/held"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/token"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	nodeKey = must(envelope.GenerateKey())
	askHead = &bhttp.Request{Method: "POST", Path: "/v1/ask"}
)

func recipient() *view.Recipient {
	return viewtest.NewFleet(2, time.Now()).Recipient(0, nodeKey.Public(), time.Now())
}

func contentOf(request []byte) []byte {
	_, content, err := bhttp.ParseRequest(request)
	return must(content, err)
}

// open returns what a node finds in an envelope.
func open(sealed []byte) (*envelope.RequestOpener, []byte) {
	opener := nodeKey.Open(0, token.Token{}.Digest())
	return opener, contentOf(must(opener.Append(nil, sealed, true)))
}

func TestAnAnswerIsTakenUpFromEveryChunk(t *testing.T) {
	q, table, now := NewQuestion(0), held.NewTable[int](held.Limits{Base: held.Promised}), time.Now()
	must(q.Seal(recipient(), token.Token{}, Request{Head: askHead, Body: []byte("question")}, now))
	m := q.Ask(false)
	content := contentOf(m.Bytes())
	opener, body := open(content[envelope.ResumeSize:])
	answer, _, err := table.Start(must(envelope.ParseResume(content)), opener.Preamble().Secret, 0, now)
	if err != nil || string(body) != "question" {
		t.Fatalf("the node read %q, %v", body, err)
	}
	flushes := []string{"", "one ", "", "two ", "three"}
	for i, flush := range flushes {
		answer.Append([]byte(flush), i == len(flushes)-1, now)
	}

	var got []byte
	for {
		sealed, _, last, err := answer.Read(answer.Head(nil), m.Offset, 1, now)
		chunks := must(m.Opener().Open(must(sealed, err), last))
		if len(chunks) != 1 || !q.Take(chunks[0]) || q.Take(chunks[0]) || q.Believes(m) {
			t.Fatalf("chunk %d was not taken exactly once", m.Offset)
		}
		got = append(got, chunks[0].Content...)
		if chunks[0].Last {
			break
		}
		m = q.Ask(false)
		content = contentOf(m.Bytes())
		if _, _, err := table.Obey(must(envelope.ParseResume(content)), now); err != nil || m.Paying || len(content) != envelope.ResumeSize {
			t.Fatalf("a resume of %d bytes got %v", len(content), err)
		}
	}
	if string(got) != "one two three" {
		t.Errorf("the phone read %q", got)
	}
}

func TestAPartIsLeftOutOfTheEnvelopeAndPutBackByTheNode(t *testing.T) {
	photo := make([]byte, 300_000)
	rand.Read(photo)
	body := slices.Concat([]byte("before"), photo, []byte("after"))
	q, part := NewQuestion(0), must(NewPart(0, photo))
	if !must(q.Seal(recipient(), token.Token{}, Request{Head: askHead, Body: body, Part: part}, time.Now())) {
		t.Fatal("the part was not used")
	}
	m, upload := q.Ask(false), contentOf(part.Bytes())
	header, chunks := must(unpack.ParsePartHeader(upload)), upload[envelope.PartHeaderSize:]
	if len(m.Bytes()) > 4<<10 || len(part.Bytes()) > len(photo)*107/100 || header.Size != len(chunks) || header.ID != sha256.Sum256(chunks) {
		t.Errorf("a message of %d bytes, and a part of %d with the header %v", len(m.Bytes()), len(part.Bytes()), header)
	}
	opener, rest := open(contentOf(m.Bytes())[envelope.ResumeSize:])
	if key := opener.Preamble().Part; key.ID != header.ID || !bytes.Equal(must(unpack.Insert(rest, unpack.Part{PartKey: key, Chunks: [][]byte{chunks}})), body) {
		t.Error("the node made another question of it")
	}

	for name, r := range map[string]Request{
		"another seat's": {Head: askHead, Body: body, Part: must(NewPart(1, photo))},
		"another body's": {Head: askHead, Body: body[:100], Part: part},
	} {
		if must(q.Seal(recipient(), token.Token{}, r, time.Now())) {
			t.Errorf("the key of %s part was released", name)
		}
	}
}

func TestNothingIsSealedToAnUnverifiedOrLapsedRecipient(t *testing.T) {
	for name, c := range map[string]struct {
		q   *Question
		to  *view.Recipient
		now time.Time
	}{
		"nil":          {NewQuestion(0), nil, time.Now()},
		"zero":         {NewQuestion(0), &view.Recipient{}, time.Now()},
		"lapsed":       {NewQuestion(0), recipient(), time.Now().Add(time.Hour)},
		"another seat": {NewQuestion(1), recipient(), time.Now()},
	} {
		if _, err := c.q.Seal(c.to, token.Token{}, Request{Head: askHead}, c.now); err == nil || c.q.Ask(false).Paying {
			t.Errorf("%s: a question was sealed", name)
		}
	}
}

func TestAFailureEndsAnAnswerAndIsNeverItsContent(t *testing.T) {
	q, now := NewQuestion(0), time.Now()
	m := q.Resume()
	answer, _, err := held.NewTable[int](held.Limits{Base: held.Promised}).Start(must(envelope.ParseResume(contentOf(m.Bytes()))), q.secret, 0, now)
	must(answer, err).Append([]byte("half"), false, now)
	answer.Fail("truncated", now)
	sealed, _, last, err := answer.Read(answer.Head(nil), 0, 1<<20, now)
	chunks := must(m.Opener().Open(must(sealed, err), last))
	if end := chunks[1]; string(chunks[0].Content) != "half" || end.Last || len(end.Content) > 0 || end.Failure.Code != "truncated" {
		t.Errorf("got %v", chunks)
	}
}
