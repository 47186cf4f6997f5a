package e2e

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"testing"
)

// wantUnstoppable waits until status, in both its forms, tells the operator not to stop just those replicas.
func (f *fleet) wantUnstoppable(want ...string) {
	f.t.Helper()
	eventually(f.t, func() error {
		var status struct {
			Ledger []struct {
				Name    string
				CanStop *bool `json:"can_stop"`
			}
		}
		ok(f.t, json.Unmarshal([]byte(succeed(f.t, "status", "--dir", f.dir, "--json")), &status))
		text := run("status", "--dir", f.dir).stdout // which exits 1 while no shard has a quorum
		var got []string
		for _, replica := range status.Ledger {
			if replica.CanStop == nil {
				f.t.Fatalf("%s has no can_stop", replica.Name)
			}
			advice := "safe to stop"
			if !*replica.CanStop {
				got, advice = append(got, replica.Name), "do not stop"
			}
			if !regexp.MustCompile(replica.Name + " +" + advice).MatchString(text) {
				return fmt.Errorf("the text does not say %q of %s:\n%s", advice, replica.Name, text)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			return fmt.Errorf("status says not to stop %v, want %v", got, want)
		}
		return nil
	})
}

func TestStatusSaysWhichLedgerReplicasCanBeStopped(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	f.wantUnstoppable()
	f.kill("ledger-0a")
	f.wantUnstoppable("ledger-0b", "ledger-0c")
	f.phone().ask()
	f.kill("ledger-0b")
	f.wantUnstoppable("ledger-0a", "ledger-0b", "ledger-0c")
	f.restart("ledger-0a", "ledger-0b")
	f.wantUnstoppable()
}
