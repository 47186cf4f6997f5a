package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func init() {
	for action, summary := range map[api.SeatAction]string{
		api.Add:    "Bring newly certified seats into the fleet",
		api.Out:    "Drain seats for maintenance, and wait until they are out",
		api.In:     "Return seats from maintenance",
		api.Retire: "Take stolen or scrapped seats out at once and for good",
	} {
		registerOperator("seat "+string(action), "[--preview]", "SEATS", summary, func(fs *flag.FlagSet) operatorFunc {
			return seatCommand(fs, action)
		})
	}
}

func seatCommand(fs *flag.FlagSet, action api.SeatAction) operatorFunc {
	guard := newGuard(fs, action == api.Retire || action == api.Out)
	var now bool
	var pool string
	if action == api.Add {
		fs.StringVar(&pool, "pool", "", "the `name` of the pool that they join, if the fleet has several")
	}
	if action == api.Out {
		fs.BoolVar(&now, "now", false, "skip the drain; phones that have drawn these seats pay for a redraw")
	}
	return func(ctx context.Context, op *api.Operator, args []string) error {
		seats, err := parseSeats(args[0])
		if err != nil {
			return usageError("%v", err)
		}
		order := func(g api.Guard) (api.Effect, error) {
			return inTime(ctx, op.SetSeats, api.SeatOrder{Action: action, Seats: seats, Pool: pool, Now: now, Guard: g})
		}
		if action == api.Retire {
			return guard.give(ctx, order)
		}
		effect, err := order(api.Guard{Preview: guard.preview})
		switch {
		case err != nil:
			return err
		case action == api.Out:
			printEffect(effect, guard.preview)
			if !guard.preview {
				return awaitOut(ctx, op, seats)
			}
		default:
			fmt.Printf("Seats %s go live once their nodes are ready.\n", formatSeats(seats))
			if guard.preview {
				fmt.Println("Nothing was changed.")
			} else if action == api.Add {
				return enrol(ctx, op, pool, seats)
			}
		}
		return nil
	}
}

// enrol puts new seats in the approval's roster, or says who can.
func enrol(ctx context.Context, op *api.Operator, pool string, seats []attest.Seat) error {
	const patience = 15 * time.Second
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	for began := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		switch err := op.Amend(ctx, api.AddSeats(pool, seats).Apply); {
		case errors.Is(err, api.ErrNoOfflineKeys):
			fmt.Printf("Phones draw them once the app team has approved them: blindlot approval draft%s --add-seats %s\n", poolFlag(pool), formatSeats(seats))
			return nil
		case !errors.Is(err, problem.Conflict):
			return err
		case time.Since(began) > patience:
			fmt.Printf("They are not in the roster yet (%v). Start their platforms, and run this command again.\n", err)
			return nil
		}
	}
}

func awaitOut(ctx context.Context, op *api.Operator, seats []attest.Seat) error {
	fmt.Println("Draining...")
	var left, returned []attest.Seat
	told := false
	err := op.Await(ctx, func(s api.Status) bool {
		left = slices.DeleteFunc(slices.Clone(seats), func(n attest.Seat) bool { return s.NotLive[n] == api.HeldOut || s.NotLive[n] == api.Retired })
		returned = slices.DeleteFunc(slices.Clone(left), func(n attest.Seat) bool { return slices.Contains(s.Leaving, n) })
		kept := slices.DeleteFunc(slices.Clone(left), func(n attest.Seat) bool { return s.NotLive[n] != "" })
		if pools := s.Approved(); len(kept) > 0 && pools != nil {
			s = s.In(pools[pools.Of(kept[0])].Name)
		}
		if len(kept) > 0 && len(returned) == 0 && s.Live-len(s.Failing) <= s.Floor && !told {
			fmt.Printf("Seats %s stay live until the floor of %d can spare them.\n", formatSeats(kept), s.Floor)
			told = true
		}
		return len(left) == 0 || len(returned) > 0
	})
	switch {
	case ctx.Err() != nil:
		return errors.New(`stopped watching; the seats go on leaving, unless "seat in" returns them`)
	case err != nil:
		return err
	case len(returned) > 0:
		return fmt.Errorf("another order has returned seats %s", formatSeats(returned))
	}
	fmt.Printf("Seats %s are out.\n", formatSeats(seats))
	return nil
}

// parseSeats reads a list such as "3,10-19".
func parseSeats(list string) (seats []attest.Seat, err error) {
	var numbers topology.Seats
	if err := numbers.UnmarshalText([]byte(list)); err != nil {
		return nil, err
	}
	for _, n := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		seats = append(seats, attest.Seat(n))
	}
	return seats, nil
}

// formatSeats is the inverse of parseSeats. It writes no spaces, so that a list can be pasted as one argument.
func formatSeats(seats []attest.Seat) string {
	var numbers topology.Seats
	for _, s := range seats {
		numbers = append(numbers, uint32(s))
	}
	text, _ := numbers.MarshalText() // it cannot fail
	return strings.ReplaceAll(string(text), " ", "")
}

// poolFlag returns the flag that names a pool in a suggested command.
func poolFlag(name string) string {
	if name == "" {
		return ""
	}
	return " --pool " + name
}
