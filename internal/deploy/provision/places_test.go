package provision

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/deploy/topology"
)

func machineIn(top *topology.Topology, name string) *topology.Machine {
	return &top.Machines[slices.IndexFunc(top.Machines, func(m topology.Machine) bool { return m.Name == name })]
}

// asOfV07 returns a copy of a folder that has no record of places.
func asOfV07(t *testing.T, f Folder, p Party) Folder {
	old := copyOf(t, f)
	must(t, os.Remove(old.Path(publicFile(p, placesFile))))
	return old
}

func TestAMachineMovesOnlyWithANewGeneration(t *testing.T) {
	for _, name := range []string{"ledger-0b", "log-2", "gateway-3", "issuer-3", "relay-3"} {
		synctest.Test(t, func(t *testing.T) {
			f, top := provisioned(t)
			m, left := machineIn(top, name), identity(t, f, name)
			m.Host = "127.0.0.9"
			desks := []Folder{f, restoredFrom(t, f), asOfV07(t, f, partyOf(*m))}
			if name == "ledger-0b" || name == "log-2" {
				desks = append(desks, restoredFrom(t, desks[2]))
			}
			for _, desk := range desks {
				refuses(t, desk, "topology replace --host 127.0.0.9 "+name, func() error { return Machines(desk, top, partyOf(*m), Options{}) })
			}
			must(t, top.Replace(name, "127.0.0.9"))
			must(t, All(f, top, Options{}))
			if peer := identity(t, f, "log-1"); admits(peer, left) || !admits(peer, identity(t, f, name)) {
				t.Errorf("a server admits the old %s, or refuses the new", name)
			}
		})
	}
}

func TestAPlatformsNameGoesToNoOtherSeats(t *testing.T) {
	f, top := provisioned(t)
	m := machineIn(top, "platform-3")
	m.Host = "127.0.0.9"
	must(t, All(f, top, Options{}))
	m.Seats = topology.Seats{4}
	must(t, Machines(f, top, Hardware, Options{}))
	for _, desk := range []Folder{f, restoredFrom(t, f), asOfV07(t, f, Operator)} {
		refuses(t, desk, "platform-3 has none of the seats", func() error { return Machines(desk, top, Operator, Options{}) })
	}
}

func TestTheFirstFormatOfPlacesIsStillRead(t *testing.T) {
	f, top := provisioned(t)
	must(t, os.WriteFile(f.Path("public/operator/places.json"), []byte(`{"gateway-1": {"host": "a"}, "platform-1": {"host": "b", "seats": "0"}}`), 0o600))
	refuses(t, f, "gateway-1 has moved from a ", func() error { return Machines(f, top, Operator, Options{}) })
}

func TestANewMachineGetsNoNameThatWasEverCertified(t *testing.T) {
	for name, want := range map[string]string{"gateway-3": "gateway-4", "issuer-3": "issuer-4", "relay-3": "relay-4", "platform-4": "platform-5"} {
		f, all := provisioned(t)
		taken, err := RegisteredNames(restoredFrom(t, f))
		must(t, err)
		role := machineIn(all, name).Role
		added, err := without(name).Grow(topology.Growth{Role: role, Hosts: []topology.Host{{Name: "127.0.0.9"}}, SeatsEach: 1, FirstSeat: 4, Taken: taken})
		if err != nil || added[0].Name != want {
			t.Errorf("after %s came %+v: %v", name, added, err)
		}
	}
}

func TestPhonesMustKnowATLSAuthorityBeforeServersUseIt(t *testing.T) {
	for _, p := range []Party{Operator, Relays} {
		f, top := provisioned(t)
		unpublished := following(t, f)
		must(t, Advance(f, top, p, TLSAuthority, Introduce, unpublished))
		refuses(t, f, "lack the new authority", func() error { return Advance(f, top, p, TLSAuthority, Activate, unpublished) })
		published := following(t, f)
		must(t, Advance(f, top, p, TLSAuthority, Activate, published))
		refuses(t, f, "lack the new authority", func() error { return Advance(f, top, p, TLSAuthority, Retire, unpublished) })
		must(t, Advance(f, top, p, TLSAuthority, Retire, published))
	}
}

func TestMakingKeysRemovesAndPlacesNoMachine(t *testing.T) {
	f, top := provisioned(t)
	before := files(t, f)
	for _, p := range []Party{Operator, Relays} {
		must(t, errors.Join(Keys(f, without("gateway-3"), p, Options{}), Keys(f, without("relay-3"), p, Options{}), Keys(f, replacing(t, "ledger-0b"), p, Options{})))
	}
	if paths := changed(before, files(t, f)); paths != nil {
		t.Errorf("it changed %v", paths)
	}
	// A host may be corrected until the machine has a folder.
	f = Folder(t.TempDir())
	must(t, Keys(f, top, Operator, Options{}))
	machineIn(top, "gateway-1").Host = "127.0.0.9"
	must(t, All(f, top, Options{}))
}
