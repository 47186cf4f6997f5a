package canary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/serve"
)

// CanaryUnanswered fires once some kind has had no answer for a minute.
func TestASlowKindOfQuestionDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probes []Probe
		asked := [6]int{}
		for i := range asked {
			probes = append(probes, Probe{Ask: func(ctx context.Context, _ *blindlot.Client, _ string) error {
				asked[i]++
				return sleep.For(ctx, min(time.Duration(i), 1)*15*time.Second)
			}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 59*time.Second)
		defer cancel()
		if Run(ctx, nil, probes, 10*time.Second, serve.NewEnv("canary")); asked != [6]int{6, 4, 4, 4, 4, 4} {
			t.Errorf("the kinds were asked %v times", asked)
		}
	})
}
