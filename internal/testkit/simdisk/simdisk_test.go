package simdisk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/base/durable"
)

func ok(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func mount(t *testing.T) (d *Disk, file string) {
	d, err := Mount(t.TempDir())
	ok(t, err)
	t.Cleanup(d.Close)
	return d, filepath.Join(d.Dir(), "file")
}

var old, fresh = bytes.Repeat([]byte("o"), 8*sector), bytes.Repeat([]byte("n"), 8*sector)

func state(file string) string {
	switch data, err := os.ReadFile(file); {
	case err != nil:
		return "missing"
	case bytes.Equal(data, old):
		return "old"
	case bytes.Equal(data, fresh):
		return "new"
	default:
		return "torn"
	}
}

func TestWhatAPowerLossLeaves(t *testing.T) {
	for name, c := range map[string]struct {
		write func(d *Disk, file string) error
		want  []string
	}{
		"a durable write":       {func(_ *Disk, file string) error { return durable.WriteFile(file, fresh, 0o600) }, []string{"new"}},
		"an unsynced overwrite": {func(_ *Disk, file string) error { return os.WriteFile(file, fresh, 0o600) }, []string{"old", "new", "torn"}},
		"an unsynced removal":   {func(_ *Disk, file string) error { return os.Remove(file) }, []string{"old", "missing"}},
		"a rename with no sync": {func(_ *Disk, file string) error {
			return errors.Join(os.WriteFile(file+"~", fresh, 0o600), os.Rename(file+"~", file))
		}, []string{"old", "new", "torn"}},
		"a write, and then a kill": {func(d *Disk, file string) error {
			return errors.Join(os.WriteFile(file, fresh, 0o600), d.Freeze(), d.Thaw())
		}, []string{"old", "new", "torn"}},
		"a durable write cut off before its folder's sync": {func(d *Disk, file string) error {
			d.Trap(func() { d.Trap(func() { d.Freeze() }) })
			if err := durable.WriteFile(file, fresh, 0o600); !errors.Is(err, syscall.EIO) {
				return errors.Join(errors.New("the dead process's sync did not fail"), err)
			}
			return nil
		}, []string{"old", "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			d, file := mount(t)
			seen := map[string]bool{}
			for seed := range uint64(60) {
				ok(t, durable.WriteFile(file, old, 0o600), c.write(d, file), d.LosePower(rand.New(rand.NewPCG(seed, 0))), d.Thaw())
				seen[state(file)] = true
			}
			for _, want := range c.want {
				if !seen[want] || len(seen) != len(c.want) {
					t.Fatalf("the file was %v, and should have been each of %v", seen, c.want)
				}
			}
		})
	}
}

func TestAKillKeepsEarlierWritesAndDropsLaterOnes(t *testing.T) {
	d, file := mount(t)
	ok(t, os.WriteFile(file, old, 0o600), d.Freeze(), os.WriteFile(file, fresh, 0o600), d.Thaw())
	if got := state(file); got != "old" {
		t.Error("the file is", got)
	}
}

func TestADiskGoesBack(t *testing.T) {
	d, file := mount(t)
	ok(t, durable.WriteFile(file, old, 0o600))
	backup, err := d.Snapshot()
	for want, image := range map[string]*Image{"old": backup, "missing": {}} {
		ok(t, err, durable.WriteFile(file, fresh, 0o600))
		d.Restore(image)
		if ok(t, d.Thaw()); state(file) != want {
			t.Errorf("the file is %s, not %s", state(file), want)
		}
	}
}

func TestAFullDiskRefusesGrowthAndAHungOneWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, file := mount(t)
		heal := d.Fill()
		if err := durable.WriteFile(file, old, 0o600); !errors.Is(err, syscall.ENOSPC) || state(file) != "missing" {
			t.Errorf("on a full disk the file is %s: %v", state(file), err)
		}
		heal()
		heal = d.Hang()
		written := make(chan error, 1)
		go func() { written <- durable.WriteFile(file, old, 0o600) }()
		if synctest.Wait(); len(written) > 0 {
			t.Error("a write to a hung disk returned")
		}
		heal()
		ok(t, <-written)
	})
}
