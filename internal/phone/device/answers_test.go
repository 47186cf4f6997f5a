package device

import (
	"os"
	"testing"
	"time"
)

func TestNoSenderFillsTheTableOfAnswers(t *testing.T) {
	s, st, now := new(Memory), NewState(), time.Now()
	keep := func(sender byte, n int) bool {
		kept, err := KeepAnswer(t.Context(), s, Answer{Key: st.AnswerKey([32]byte{sender}, [32]byte{byte(n), byte(n >> 8)}), Secret: []byte{1}, Sealed: now, Receipt: []byte{byte(n)}})
		if err != nil {
			t.Fatal(err)
		}
		return kept
	}
	n := 0
	for keep(1, n) {
		n++
	}
	first, err := TakeUpAnswer(t.Context(), s, st.AnswerKey([32]byte{1}, [32]byte{7}), now)
	if n != maxAnswers/2 || !keep(2, 0) || err != nil || string(first.Receipt) != "\x07" {
		t.Errorf("one sender kept %d answers, shut another out, or lost its own: %+v, %v", n, first, err)
	}
}

func TestTheFirstFormatOfAnswersOpens(t *testing.T) {
	record, err := os.ReadFile("testdata/answers-v1")
	if err != nil {
		t.Fatal(err)
	}
	s := &Memory{records: map[string][]byte{answersRecord: record, "answer-00a": []byte("receipt")}}
	const late = 39 * 600 * counterStep
	for _, c := range []struct {
		minute  int
		counter uint32
	}{{0, 65537}, {-1, 65537 + counterStep}, {39, late}, {39, late + counterStep}} {
		a, err := TakeUpAnswer(t.Context(), s, []byte("key"), time.Date(2027, 1, 1, 0, c.minute, 0, 0, time.UTC))
		if err != nil || string(a.Secret) != "secret" || a.Counter != c.counter || string(a.Receipt) != "receipt" {
			t.Errorf("got %+v, %v", a, err)
		}
	}
}
