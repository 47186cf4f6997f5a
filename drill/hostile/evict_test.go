package hostile

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

func TestAnAttackThatLapsesOrIsRefusedFails(t *testing.T) {
	slow := context.DeadlineExceeded
	for name, tc := range map[string]struct {
		rounds []error
		fails  bool
	}{
		"two slow rounds at a time":  {[]error{slow, slow, nil, slow, slow, nil}, false},
		"three slow rounds, then on": {[]error{slow, slow, slow, nil, nil}, true},
		"a refusal":                  {[]error{nil, problem.Forbidden, nil}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			left := tc.rounds
			err := repeatRounds(ctx, func() (err error) {
				if err, left = left[0], left[1:]; len(left) == 0 {
					stop()
				}
				if err == slow { //nolint:errorlint // the table's own value
					time.Sleep(roundTime)
				}
				return err
			})
			if (err != nil) != tc.fails || len(left) > 0 {
				t.Errorf("%s: got %v, with %d rounds unplayed", name, err, len(left))
			}
		})
	}
}
