package fleet_test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/builtin"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A countingEngine counts as a model's does. A sick one fails every question of a user.
type countingEngine struct {
	node.Engine
	sick          bool
	whole, failed atomic.Uint64
}

func (e *countingEngine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	if e.sick {
		e.failed.Add(1)
		return problem.New(problem.ModelFailed, "the model failed")
	}
	e.whole.Add(1)
	return e.Engine.Answer(ctx, q, a)
}

func (*countingEngine) Watch(ctx context.Context) error { <-ctx.Done(); return nil }
func (*countingEngine) ServerKilled(bool)               {}

func (e *countingEngine) Health() launch.EngineHealth {
	return launch.EngineHealth{Counts: launch.Counts{Whole: e.whole.Load(), Failed: e.failed.Load()}}
}

// audit returns a function that has one monitor read the log after some time.
func audit(f *fleet.Fleet) func(after time.Duration) *monitor.Report {
	root, err := rootfile.Load(f.Folder.Device())
	f.Must(err)
	m, err := monitor.Open(root, filepath.Join(string(f.Folder), "monitor"), monitor.Options{})
	f.Must(err)
	f.T.Cleanup(func() { m.Close() })
	return func(after time.Duration) *monitor.Report {
		time.Sleep(after)
		f.Must(m.Sync(f.Desk(time.Minute)))
		return m.Report()
	}
}

func TestAFailingTrialShowsInStatusAndLeavesTheMonitorGreen(t *testing.T) {
	if testing.Short() {
		t.Skip("a trial must stand for ten minutes")
	}
	const sickSlots = 7
	fleet.Run(t, fleet.Options{Engine: func(c node.Config, _ launch.Boot) (node.Engine, error) {
		return &countingEngine{Engine: builtin.Engine{Rounds: 1}, sick: c.Slots == sickSlots}, nil
	}}, func(f *fleet.Fleet) {
		read, last := audit(f), f.Status().Current
		read(0)
		roll := func(r api.Rollout) {
			ctx := f.Desk(10 * time.Minute)
			f.Must(f.Operator.Rollout(ctx, r))
			_, err := f.Operator.AwaitRollout(ctx, r, func(api.Status) { read(0) })
			f.Must(err)
		}
		tried, _, err := f.Publish("", []byte(`{"slots": 7}`))
		f.Must(err)
		roll(api.Rollout{Release: tried, Except: []attest.Seat{2, 3, 4, 5}})
		phone, failed := f.NewPhone(fleet.PhoneOptions{}), uint64(0)
		for range 90 {
			if _, err := phone.AskNew(""); err != nil {
				failed++
			}
		}
		f.Leader().Restart()
		if r := read(11 * time.Minute); !r.Summary.Well || !r.Development || r.Releases[0].Trial.Seats.String() != "0-1" {
			f.T.Errorf("during the trial the monitor says %+v, with %v and %+v", r.Summary, r.Alerts, r.Releases[0])
		}
		s := f.Status()
		trial := s.Cohorts[slices.IndexFunc(s.Cohorts, func(c api.Cohort) bool { return c.Newest })]
		if beside, _ := trial.Beside(s.Cohorts); trial.Failed != failed || trial.Sample.Failed != failed || beside.Release != last || !trial.WorseThan(beside) || s.Live != 6 {
			f.T.Errorf("after %d failures, %d seats are live and status has %+v", failed, s.Live, s.Cohorts)
		}
		counted := 0.0
		for _, m := range f.Machines(mtls.Platform) {
			counted += m.Metric("blindlot_model_answers_total")
		}
		if counted < 90 {
			f.T.Errorf("the platforms count %v of 90 questions", counted)
		}
		roll(api.Rollout{Release: last, Back: true})
		if r := read(time.Minute); !r.Summary.Well {
			f.T.Errorf("after the rollback the monitor says %+v, with %v", r.Summary, r.Alerts)
		}
	})
}

func TestTheMonitorNamesTheRoleThatIsFrozen(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays three fleets for minutes")
	}
	for role, want := range map[mtls.Role]monitor.Kind{mtls.Gateway: monitor.KindUnheard, mtls.Witness: monitor.KindWitnesses, mtls.Log: monitor.KindLogDown} {
		fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
			read := audit(f)
			if r := read(0); !r.Summary.Well {
				f.T.Fatalf("at first the monitor says %+v", r.Summary)
			}
			var resumes []func()
			for _, m := range f.Machines(role) {
				resumes = append(resumes, m.Pause())
			}
			if r := read(50 * time.Second); r.Summary.Well {
				f.T.Errorf("50 s after each %s froze, the monitor is green", role)
			}
			if r := read(50 * time.Second); len(r.Alerts) != 1 || r.Alerts[0].Kind != want {
				f.T.Errorf("with each %s frozen, the alerts are %v", role, r.Alerts)
			}
			for _, resume := range resumes {
				resume()
			}
			r := read(time.Minute)
			if !r.Summary.Well || !slices.ContainsFunc(r.History, func(h monitor.Finding) bool { return h.Kind == want }) || !strings.Contains(r.Summary.Confirmed, "one party holds every key") {
				f.T.Errorf("after each %s has resumed, the monitor says %+v, with %v and %v", role, r.Summary, r.Alerts, r.History)
			}
		})
	}
}
