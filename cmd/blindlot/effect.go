package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/wire/problem"
)

// describeOutage says what follows from an order that takes the fleet under its floor.
func describeOutage(e api.Effect) string {
	refusal := "phones refuse every question" + e.Where() + " until enough seats are live again"
	switch {
	case !e.Shift.IsZero():
		return refusal + ". Before then, put seats back or drop them from the roster"
	case e.LiveAfter+e.Restarting < e.Floor:
		return refusal + `. Too few restart by themselves: that needs "release revoke --then", a rollout, or more seats`
	case e.Restart > 0:
		return fmt.Sprintf("%s. %d restart at once, which has lately taken %v", refusal, e.Restarting, time.Duration(e.Restart).Round(time.Second))
	}
	return fmt.Sprintf("%s. %d restart at once", refusal, e.Restarting)
}

// A guard stands before an order that may take the fleet under its floor.
type guard struct{ preview, keepFloor bool }

func newGuard(fs *flag.FlagSet, canPassFloor bool) *guard {
	g := &guard{}
	fs.BoolVar(&g.preview, "preview", false, "show the effect and change nothing")
	if canPassFloor {
		fs.BoolVar(&g.keepFloor, "keep-floor", false, "fail, and change nothing, if too few seats would stay live")
	}
	return g
}

// give previews an order, and then gives it. Before one that takes the fleet under its floor it asks
// at a terminal. A script is warned and goes on: to stop serving is safer than to serve on bad seats.
func (g *guard) give(ctx context.Context, order func(api.Guard) (api.Effect, error)) error {
	for try := 1; ; try++ {
		e, err := order(api.Guard{Preview: true})
		allowed := err == nil && e.BreaksFloor()
		if allowed {
			err = g.allow(ctx, e)
		}
		if err == nil && !g.preview {
			e, err = order(api.Guard{KeepFloor: !allowed})
			// Another order may have come between the two. The next preview shows what this one does now.
			if errors.Is(err, problem.Conflict) && try < 3 {
				continue
			}
		}
		if err == nil {
			printEffect(e, g.preview)
		}
		return err
	}
}

func (g *guard) allow(ctx context.Context, e api.Effect) error {
	outcome := e.Breach()
	switch {
	case g.keepFloor:
		return fmt.Errorf("%s; nothing was changed", outcome)
	case g.preview:
		return nil
	}
	fmt.Fprintf(os.Stderr, "Warning: %s: %s.\n", outcome, describeOutage(e))
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	fmt.Fprint(os.Stderr, "Go on? [y/N] ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // no answer is a no
		typed <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-typed:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was changed")
}

func printEffect(e api.Effect, preview bool) {
	verb := "go"
	if preview {
		verb = "would go"
	}
	fmt.Printf("Live seats%s %s from %d to %d. The floor is %d.\n", e.Where(), verb, e.LiveBefore, e.LiveAfter, e.Floor)
	if e.LiveAfter < e.Floor {
		fmt.Printf("That is under the floor: %s.\n", describeOutage(e))
	} else if e.Restarting > 0 {
		fmt.Printf("Seats that restart at once on another release: %d.\n", e.Restarting)
	}
	if preview {
		fmt.Println("Nothing was changed.")
	}
}
