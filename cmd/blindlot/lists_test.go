package main

import (
	"fmt"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/api"
)

func TestListsOfSeatsAndModelsAddUp(t *testing.T) {
	var order api.Rollout
	var edit approvalEdit
	var hardware hardwareEdit
	rollout, draft := newFlags("release rollout"), newFlags("approval draft")
	declareRollout(rollout, &order)
	edit.declare(draft)
	hardware.declare(draft)
	twice := func(names ...string) (args []string) {
		for _, name := range names {
			args = append(args, name, "0", name, "2")
		}
		return args
	}
	if rollout.Parse(twice("--except")) != nil || draft.Parse(twice("--models", "--add-seats", "--drop-seats", "--despite")) != nil {
		t.Fatal("a repeated flag was refused")
	}
	p := edit.pools[0]
	if got := fmt.Sprintln(order.Except, p.models, p.addSeats, p.dropSeats, hardware.despite); strings.TrimSpace(got) != "[0 2] [0 2] 0,2 0,2 0,2" {
		t.Errorf("got %s", got)
	}
}
