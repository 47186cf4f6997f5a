package model

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A largeSeat has three stand-ins, each of which answers with its own number, and crashes on "poison".
type largeSeat struct {
	*replicas
	t       *testing.T
	servers [3]atomic.Pointer[standIn]
	died    chan error
	late    launch.Servers
}

func (s *largeSeat) launch(i int) *standIn {
	server := newStandIn(s.t)
	server.answer = func(w http.ResponseWriter, r *http.Request, body string) {
		switch {
		case strings.Contains(body, "hang"):
			server.sick.Store(true)
			<-r.Context().Done()
		case strings.Contains(body, "poison"):
			server.http.Close()
		case strings.Contains(body, "halfway"):
			io.WriteString(w, word("half"))
		case server.sick.Load():
			w.WriteHeader(http.StatusInternalServerError)
		default:
			io.WriteString(w, word(fmt.Sprint(i))+ended("stop")+done)
		}
	}
	s.servers[i].Store(server)
	return server
}

func (s *largeSeat) start() (err error) {
	s.replicas, err = connectReplicas(s.t.Context(), make([]string, len(s.servers)), s.late, 24, func(i int) (*Engine, error) {
		return connect(s.t.Context(), &launch.Model{}, 0, func(ctx context.Context, network, address string) (net.Conn, error) {
			return s.servers[i].Load().dial(ctx, network, address)
		})
	})
	if err == nil {
		go func() { s.died <- s.Watch(s.t.Context()) }()
	}
	return err
}

func (s *largeSeat) ask(number int, text string) (string, error) {
	answer := new(recorded)
	err := s.Answer(s.t.Context(), &node.Question{Method: "POST", Path: askPath, Body: []byte(text), Chat: secretOf(number)}, answer)
	return answer.String(), err
}

// want asks in chats 1 to 6, and checks which servers answer, and how many take questions then.
func (s *largeSeat) want(servers string, healthy int) {
	s.t.Helper()
	got := ""
	for number := 1; number <= 6; number++ {
		server, err := s.ask(number, "q")
		if err != nil {
			s.t.Error(err)
		}
		got += server
	}
	synctest.Wait()
	if now, _ := s.Capacity(); got != servers || now != healthy || s.Health().Doubted || len(s.died) > 0 {
		s.t.Errorf("servers %s answered, %d are healthy, and the health is %+v", got, now, s.Health())
	}
}

func simulateSeat(t *testing.T, prepare func(*largeSeat), test func(*testing.T, *largeSeat)) {
	synctest.Test(t, func(t *testing.T) {
		s := &largeSeat{t: t, died: make(chan error, 1)}
		for i := range s.servers {
			s.launch(i)
		}
		if prepare != nil {
			prepare(s)
		}
		if err := s.start(); err != nil {
			s.died <- err
		}
		test(t, s)
	})
}

func TestChatsSpreadOverServersAndOnlyASickOnesMove(t *testing.T) {
	simulateSeat(t, nil, func(t *testing.T, s *largeSeat) {
		s.want("120120", 3)
		s.ask(0, "q")
		s.want("120120", 3)
		s.servers[2].Load().sick.Store(true)
		s.want("100110", 2)
		time.Sleep(relaunchNotice)
		if dead := s.Health().DeadServers; dead != 1<<2 {
			t.Errorf("the dead servers are %b", dead)
		}
		s.launch(2)
		time.Sleep(time.Minute)
		s.want("100110", 3)
		if server, err := s.ask(7, "q"); server != "2" || s.Health().DeadServers != 0 {
			t.Errorf("a new chat went to %q, %v", server, err)
		}
		for i := range s.servers {
			s.servers[i].Load().http.Close()
		}
		if err := <-s.died; !errors.Is(err, faultUnreachable) || !s.Health().Doubted {
			t.Errorf("with no server left: %v", err)
		}
	})
}

func TestAQuestionThatCrashesAServerReachesNoSecondOne(t *testing.T) {
	simulateSeat(t, nil, func(t *testing.T, s *largeSeat) {
		for range 2 {
			if _, err := s.ask(1, "poison"); !errors.Is(err, problem.ModelFailed) {
				t.Error(err)
			}
			time.Sleep(time.Second)
			s.launch(1)
		}
		s.want("120120", 3)
	})
}

// The platform ends whichever launch is running when the node reports a server as dead.
func TestKnownIssueTheLaunchAfterACrashIsEndedInMidLoad(t *testing.T) {
	var dead launch.Servers
	var loading time.Duration
	simulateSeat(t, nil, func(t *testing.T, s *largeSeat) {
		if _, err := s.ask(1, "poison"); !errors.Is(err, problem.ModelFailed) {
			t.Fatal(err)
		}
		next := newStandIn(t)
		next.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"error":{"message":"Loading model"}}`, http.StatusServiceUnavailable)
		})
		s.servers[1].Store(next)
		if s.Health().DeadServers != 0 {
			t.Fatal("the server was reported before its next launch")
		}
		for ; dead == 0 && loading < time.Minute; loading += time.Second {
			time.Sleep(time.Second)
			dead = s.Health().DeadServers
		}
	})
	known.Issue(t, dead.Has(1), "%v into the next launch's loading, the dead servers are %03b", loading, dead)
}

func TestAQuestionThatHangsAServerReachesNoSecondOne(t *testing.T) {
	simulateSeat(t, nil, func(t *testing.T, s *largeSeat) {
		if _, err := s.ask(1, "hang"); !errors.Is(err, problem.EngineFailed) {
			t.Error(err)
		}
		s.want("202020", 2)
	})
}

func TestTwoServersAnswersAreNeverSpliced(t *testing.T) {
	simulateSeat(t, nil, func(t *testing.T, s *largeSeat) {
		if got, err := s.ask(1, "halfway"); got != "half" || !errors.Is(err, problem.EngineFailed) {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestASeatStartsWithoutABadServerButNotWithoutAll(t *testing.T) {
	simulateSeat(t, func(s *largeSeat) {
		s.servers[0].Load().http.Close()
		s.servers[1].Load().sick.Store(true)
	}, func(_ *testing.T, s *largeSeat) {
		for number := 1; number <= 3; number++ {
			s.ask(number, "q")
		}
		s.launch(0)
		s.launch(1)
		time.Sleep(time.Minute)
		s.want("222012", 3)
	})
	simulateSeat(t, func(s *largeSeat) {
		for i := range s.servers {
			s.servers[i].Load().sick.Store(true)
		}
	}, func(t *testing.T, s *largeSeat) {
		if s.replicas != nil || !errors.Is(<-s.died, faultError) {
			t.Error("the node started")
		}
	})
}

func TestANodeRefusesReplicasThatItsPlatformHasNotLaunched(t *testing.T) {
	config := node.Config{Slots: 8, Model: &launch.Model{Replicas: make([]launch.Replica, 2)}}
	if _, err := Start(t.Context(), launch.Boot{ModelSocket: "/a", Development: true}, config); err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Error(err)
	}
}

func TestAServerIsYieldedOnceItsAnswersHaveEndedAndUsedAgainWhenItIsBack(t *testing.T) {
	simulateSeat(t, nil, func(t *testing.T, s *largeSeat) {
		s.want("120120", 3)
		go s.Answer(t.Context(), &node.Question{Method: "POST", Path: askPath, Body: []byte("q"), Chat: secretOf(1)}, &recorded{slow: time.Second})
		synctest.Wait()
		for _, want := range []launch.Servers{0b100, 0b110} {
			if s.Yield(0b110); s.Health().Yielded != want {
				t.Errorf("servers %03b are yielded, want %03b", s.Health().Yielded, want)
			}
			s.want("000000", 1)
			time.Sleep(time.Minute)
		}
		s.servers[1].Load().http.Close()
		s.servers[2].Load().http.Close()
		time.Sleep(time.Hour)
		s.Yield(0)
		time.Sleep(time.Minute)
		s.want("000000", 1)
		s.launch(1)
		s.launch(2)
		time.Sleep(time.Second)
		s.want("000000", 3)
		if h := s.Health(); h.FailedTests > 0 || h.Yielded != 0 {
			t.Errorf("the health is %+v", h)
		}
	})
}

func TestANodeStartsWithoutItsLateServersAndNeverYieldsItsLast(t *testing.T) {
	var began time.Time
	simulateSeat(t, func(s *largeSeat) {
		s.late, began = 0b001, time.Now()
		s.servers[0].Load().http.Close()
	}, func(t *testing.T, s *largeSeat) {
		if s.Yield(0b110); s.Health().Yielded != 0 || s.Health().Needed != 0b110 || time.Since(began) > time.Second {
			t.Errorf("after %v, the health is %+v", time.Since(began), s.Health())
		}
		s.want("121212", 2)
		s.launch(0)
		time.Sleep(time.Second)
		s.want("121212", 3)
	})
}

func TestACrashEndsNoNodeWhoseOtherServerIsFinishingAnAnswer(t *testing.T) {
	simulateSeat(t, nil, func(t *testing.T, s *largeSeat) {
		s.want("120120", 3)
		go s.Answer(t.Context(), &node.Question{Method: "POST", Path: askPath, Body: []byte("q"), Chat: secretOf(1)}, &recorded{slow: 50 * time.Second})
		synctest.Wait()
		s.Yield(0b110)
		s.ask(3, "poison")
		s.ask(3, "q")
		if time.Sleep(40 * time.Second); len(s.died) > 0 {
			t.Errorf("the node has ended: %v", <-s.died)
		}
	})
}
