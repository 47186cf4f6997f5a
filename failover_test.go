package blindlot

import (
	"fmt"
	"testing"
)

func TestPhonesThatLeaveARelaySpreadAndVisitAll(t *testing.T) {
	for n, least := range map[int]int{2: 1, 3: 2, 21: 10, 84: 16} {
		urls, next := make([]string, n), map[string]bool{}
		for i := range urls {
			urls[i] = fmt.Sprint(i)
		}
		for range 2000 {
			var r rotation
			r.start()
			r.startAt(0, n)
			visited := map[string]bool{}
			for i := range n {
				s := r.current(urls)
				if visited[s.url] = true; i == 1 {
					next[s.url] = true
				}
				r.leave(s)
			}
			if len(visited) != n {
				t.Fatalf("a step of %d visits %d of %d relays", r.step.Load(), len(visited), n)
			}
		}
		if len(next) < least {
			t.Errorf("phones that left one of %d relays went to only %d others", n, len(next))
		}
	}
}
