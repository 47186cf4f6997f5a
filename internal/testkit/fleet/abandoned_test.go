package fleet_test

import (
	"context"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/wire/launch"
)

// endless thinks until it is stopped.
type endless struct{}

func (endless) Answer(ctx context.Context, _ *node.Question, _ node.Answer) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAStopWaitsForNoNamedAnswerThatNobodyReads(t *testing.T) {
	fleet.Run(t, fleet.Options{Engine: func(node.Config, launch.Boot) (node.Engine, error) { return endless{}, nil }}, func(f *fleet.Fleet) {
		ctx, leave := context.WithTimeout(context.Background(), 5*time.Second)
		defer leave()
		_, _ = f.NewPhone(fleet.PhoneOptions{}).Ask(ctx, client.Question{Body: []byte("q"), AnswerName: "a"})
		began := time.Now()
		for _, platform := range f.Machines(mtls.Platform) {
			platform.Stop()
		}
		// The app gets some time to come back.
		if took := time.Since(began); took < 20*time.Second || took > 3*time.Minute {
			t.Errorf("the platforms took %v to stop", took)
		}
	})
}
