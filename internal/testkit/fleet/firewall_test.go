package fleet_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A slowEngine answers with one byte of the question at each tick of the node's pace.
type slowEngine struct{}

func (slowEngine) Answer(_ context.Context, q *node.Question, a node.Answer) error {
	rest := q.Body
	return a.Pull(func(dst []byte) ([]byte, bool) {
		dst, rest = append(dst, rest[0]), rest[1:]
		return dst, len(rest) == 0
	})
}

// lastSilence plays a fault 3 s into a stream of long answers. It returns how long after the fault the last wait
// of over half a second ended, for the next byte of an open answer and for the first of a new one. Every answer must come whole.
func lastSilence(t *testing.T, fault func(f *fleet.Fleet, servers []string)) (open, first time.Duration) {
	opts := fleet.Options{Engine: func(node.Config, launch.Boot) (node.Engine, error) { return slowEngine{}, nil }}
	fleet.Run(t, opts, func(f *fleet.Fleet) {
		var mu sync.Mutex
		var struck time.Time
		ask := func(p *fleet.Phone, question string) error {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			last := time.Now()
			stream, err := p.Stream(ctx, client.Question{Body: []byte(question), Raw: true})
			if err != nil {
				return err
			}
			defer stream.Close()
			for got, buf := "", make([]byte, 100); ; last = time.Now() {
				n, err := stream.Read(buf)
				mu.Lock()
				if waited := !struck.IsZero() && time.Since(last) > time.Second/2; waited && got != "" {
					open = time.Since(struck)
				} else if waited {
					first = time.Since(struck)
				}
				got += string(buf[:n])
				mu.Unlock()
				if err == io.EOF && got == question { //nolint:errorlint // Only a bare io.EOF says that the answer is whole.
					return nil
				} else if err != nil {
					return fmt.Errorf("after %q: %w", got, err)
				}
			}
		}
		phones := make([]*fleet.Phone, 30)
		for i := range phones {
			phones[i] = f.NewPhone(fleet.PhoneOptions{})
			f.Must(ask(phones[i], "a"))
		}
		var servers []string
		for _, m := range f.Machines() {
			servers = append(servers, m.Name)
		}
		time.Sleep(15 * time.Second)
		var asking sync.WaitGroup
		for i, p := range phones {
			if i == len(phones)/2 {
				mu.Lock()
				struck = time.Now()
				mu.Unlock()
				fault(f, servers)
			}
			asking.Go(func() {
				if err := ask(p, strings.Repeat(fmt.Sprintf("%02d", i), 30)); err != nil {
					t.Errorf("question %d: %v", i, err)
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		asking.Wait()
	})
	return open, first
}

func TestAnswersFlowWithinTwoSecondsOfAFirewallDroppingEveryConnection(t *testing.T) {
	open, first := lastSilence(t, func(f *fleet.Fleet, servers []string) { f.Net.DropStreams(servers...) })
	if t.Logf("open answers flowed after %v, and new ones after %v", open, first); open > 2*time.Second || first > 2*time.Second {
		t.Fail()
	}
}

func TestNoAnswerBreaksWhileServersPauseForSixSeconds(t *testing.T) {
	for _, role := range []mtls.Role{mtls.Relay, mtls.Gateway, mtls.Platform, mtls.Ledger} {
		t.Run(string(role), func(t *testing.T) {
			open, first := lastSilence(t, func(f *fleet.Fleet, _ []string) {
				for _, m := range f.Machines(role) {
					time.AfterFunc(6*time.Second, m.Pause())
				}
			})
			if ended := max(open, first); ended < 5*time.Second {
				t.Errorf("nobody met the pause: the last silence ended after %v", ended)
			}
		})
	}
}
