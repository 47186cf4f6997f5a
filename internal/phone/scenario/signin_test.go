package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
)

func TestASilentSignInRaisesNoAlarm(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.opts.AccountToken = func(ctx context.Context) (string, error) {
			<-ctx.Done()
			return "", ctx.Err()
		}
		p.restart()
		for n := range draw.AlarmRun {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err := p.Ask(ctx, fmt.Append(nil, n))
			if cancel(); !strings.Contains(strings.ToLower(fmt.Sprint(err)), "account") {
				t.Errorf("the error does not name the sign-in: %v", err)
			}
		}
		if status, _ := p.Status(); status.SteeringSuspected {
			t.Error("steering is suspected")
		}
	})
}
