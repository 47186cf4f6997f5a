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
