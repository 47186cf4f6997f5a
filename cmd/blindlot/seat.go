package main

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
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
	guard := newGuard(fs, action == api.Retire)
	var now bool
	if action == api.Out {
		fs.BoolVar(&now, "now", false, "skip the drain; phones that have drawn these seats pay for a redraw")
	}
	return func(ctx context.Context, op *api.Operator, args []string) error {
		seats, err := parseSeats(args[0])
		if err != nil {
			return usageError("%v", err)
		}
		order := func(preview bool) (api.Effect, error) {
			return inTime(ctx, op.SetSeats, api.SeatOrder{Action: action, Seats: seats, Now: now, Preview: preview})
		}
		if action == api.Retire {
			return guard.give(ctx, order)
		}
		effect, err := order(guard.preview)
		switch {
		case err != nil:
			return err
		case action == api.Out:
			if printEffect(effect, guard.preview); !guard.preview {
				return awaitOut(ctx, op, seats)
			}
		default:
			fmt.Printf("Seats %s go live once their nodes are ready.\n", formatSeats(seats))
			if guard.preview {
				fmt.Println("Nothing was changed.")
			}
		}
		return nil
	}
}

func awaitOut(ctx context.Context, op *api.Operator, seats []attest.Seat) error {
	fmt.Println("Draining...")
	for {
		status, err := op.Status(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(seats, func(s attest.Seat) bool { return status.NotLive[s] == "" || status.NotLive[s] == api.Draining }) {
			fmt.Printf("Seats %s are out.\n", formatSeats(seats))
			return nil
		}
		time.Sleep(250 * time.Millisecond)
	}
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
