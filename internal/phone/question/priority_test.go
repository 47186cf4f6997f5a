package question

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

func TestARequestsPriorityRisesWithWhatItsRefusalWouldCost(t *testing.T) {
	type priorities struct{ connection, view refusal.Priority }
	var (
		spare   = priorities{refusal.Spare, refusal.Spare}
		fresh   = priorities{refusal.New, refusal.New}
		waiting = priorities{refusal.Waiting, refusal.Waiting}
		begun   = priorities{refusal.Begun, refusal.Begun}
	)
	for name, c := range map[string]struct {
		begin func(*world)
		want  []priorities // of each request, when all are refused
	}{
		"a refresh":              {func(w *world) { w.call.Goal = Refresh }, []priorities{{refusal.Spare, refusal.Unstated}}},
		"a preparation":          {func(w *world) { w.call.Goal = Prepare }, []priorities{spare}},
		"a new question":         {func(*world) {}, []priorities{fresh, fresh, waiting, waiting}},
		"one that drew ahead":    {func(w *world) { w.Seated(Seating{Ahead: true}) }, []priorities{fresh, fresh, waiting}},
		"a later turn of a chat": {func(w *world) { w.Seated(Seating{Later: true}) }, []priorities{{refusal.Begun, refusal.Spare}, begun, begun}},
		"a resume": {func(w *world) {
			w.Seated(Seating{})
			w.seat.held = true
		}, []priorities{begun, begun}},
	} {
		w := newWorld(nil)
		c.begin(w)
		for i, want := range c.want {
			s := w.nextSend(t)
			if got := (priorities{s.Priority, s.ViewPriority}); got != want {
				t.Errorf("%s, request %d: %v, want %v", name, i+1, got, want)
			}
			w.Failed(w.now, w.present(), s.ID, Fault{Cause: Overloaded, Err: ErrSilent, RetryAfter: time.Second})
		}
	}
}

func TestALateCopyHasItsQuestionsPriority(t *testing.T) {
	for want, begin := range map[refusal.Priority]func(*world){
		refusal.New:   func(*world) {},
		refusal.Begun: func(w *world) { w.Seated(Seating{Later: true}) },
	} {
		w := newWorld(nil)
		begin(w)
		w.nextSend(t)
		if early, late := w.nextSend(t), w.nextSend(t); early.Priority != refusal.Early || late.Priority != want || late.ViewPriority != want {
			t.Errorf("want %v, and the copies were %+v and %+v", want, early, late)
		}
	}
}
