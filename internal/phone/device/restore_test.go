package device

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
)

func TestARestoredBackupKeepsAllButItsBudget(t *testing.T) {
	folder, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	open := func(change func(*State)) (got State) {
		s, err := OpenDir(folder)
		if err != nil {
			t.Fatal(err)
		}
		err = Update(t.Context(), s, func(st *State) error {
			change(st)
			got = *st
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return got
	}
	open(func(st *State) { st.Trust.Memory = []byte("view") })
	if err := os.CopyFS(backup, os.DirFS(folder)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(1100 * time.Millisecond) // some file systems keep whole seconds
	if st := open(func(*State) {}); st.Draws.Budget != draw.MaxBudget {
		t.Fatalf("making a backup left a budget of %d", st.Draws.Budget)
	}
	if err := os.RemoveAll(folder); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(folder, os.DirFS(backup)); err != nil {
		t.Fatal(err)
	}
	if st := open(func(st *State) { st.Draws.Budget++ }); st.Draws.Budget != 1 || !bytes.Equal(st.Trust.Memory, []byte("view")) {
		t.Errorf("the restored state is %+v", st)
	}
	if st := open(func(*State) {}); st.Draws.Budget != 1 {
		t.Errorf("it kept %d of what it earned afterwards", st.Draws.Budget)
	}
}

func TestARestoreOfTheStateAloneRefillsNoRedraws(t *testing.T) {
	s, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	update := func(change func(*State)) *State {
		t.Helper()
		err := Update(t.Context(), s, func(st *State) error {
			change(st)
			return nil
		})
		st, readErr := Read(t.Context(), s)
		if err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		return st
	}
	restore := func(backup *State) int {
		t.Helper()
		if err := s.Save(StateRecord, backup.Marshal()); err != nil {
			t.Fatal(err)
		}
		return update(func(*State) {}).Draws.Budget
	}
	backup := update(func(*State) {})
	update(func(st *State) { st.Draws.Budget, st.Draws.Aside = draw.MaxBudget-draw.Unit, 1 })
	if budget := restore(backup); budget != draw.MaxBudget {
		t.Errorf("nothing had been spent, and a restore left %d", budget)
	}
	if st := update(func(st *State) { st.Draws.Budget -= draw.Unit }); st.Draws.Budget != draw.MaxBudget-draw.Unit {
		t.Errorf("one redraw left %d", st.Draws.Budget)
	}
	if budget := restore(backup); budget != 0 {
		t.Errorf("a restore gave a budget of %d", budget)
	}
	backup.Stamp = 0
	if budget := restore(backup); budget != 0 {
		t.Errorf("a restore of an older version's state gave a budget of %d", budget)
	}
}
