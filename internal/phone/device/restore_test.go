package device

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/phone/draw"
)

// masked stands for an app's Storage that encrypts the records of another.
type masked struct{ Storage }

func mask(data []byte) []byte {
	data = bytes.Clone(data)
	for i := range data {
		data[i] ^= 0x5a
	}
	return data
}

func (m masked) Save(name string, data []byte) error { return m.Storage.Save(name, mask(data)) }

func (m masked) Load(name string) ([]byte, error) {
	data, err := m.Storage.Load(name)
	return mask(data), err
}

func TestARestoredBackupKeepsAllButItsBudget(t *testing.T) {
	t.Run("a folder", func(t *testing.T) { testRestore(t, func(s Storage) Storage { return s }) })
	t.Run("a folder that the app encrypts", func(t *testing.T) { testRestore(t, func(s Storage) Storage { return masked{s} }) })
}

func testRestore(t *testing.T, wrap func(Storage) Storage) {
	t.Parallel()
	folder, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	open := func(change func(*State)) (got State) {
		s, err := OpenDir(folder)
		if err != nil {
			t.Fatal(err)
		}
		err = Update(t.Context(), wrap(s), func(st *State) error {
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
	dir, err := OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Run("a folder", func(t *testing.T) { testRestoreOfTheState(t, dir) })
	t.Run("the app's own storage", func(t *testing.T) { testRestoreOfTheState(t, new(Memory)) })
}

// Windows has such a Dir.
func TestAStampInMemoryLetsNoRestoreRefillRedraws(t *testing.T) {
	folder := t.TempDir()
	open := func() *Dir {
		dir, err := OpenDir(folder)
		if err != nil {
			t.Fatal(err)
		}
		dir.stampInMemory = true
		return dir
	}
	budget := func(dir *Dir) (had int) {
		err := Update(t.Context(), dir, func(st *State) error {
			had, st.Draws.Budget = st.Draws.Budget, draw.MaxBudget
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return had
	}
	first := open()
	testRestoreOfTheState(t, first)
	budget(first)
	if kept, restarted := budget(first), budget(open()); kept != draw.MaxBudget || restarted != 0 {
		t.Errorf("the budget is %d, and after a restart %d", kept, restarted)
	}
}

func testRestoreOfTheState(t *testing.T, s Storage) {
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

func TestARestoreOfTheChangedFilesRefillsNoRedraws(t *testing.T) {
	folder, backup := t.TempDir(), map[string][]byte{StateRecord: nil, stampRecord: nil}
	s, err := OpenDir(folder)
	_, readErr := Read(t.Context(), s)
	err = errors.Join(err, readErr)
	for name := range backup {
		backup[name], readErr = os.ReadFile(filepath.Join(folder, name))
		err = errors.Join(err, readErr)
	}
	err = errors.Join(err, Update(t.Context(), s, func(st *State) error { st.Draws.Budget -= draw.Unit; return nil }))
	for name, data := range backup {
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, name), data, 0o600))
	}
	st, readErr := Read(t.Context(), s)
	if err != nil || readErr != nil || st.Draws.Budget != 0 {
		t.Fatalf("got %+v, %v, %v", st, err, readErr)
	}
}

func TestAnOlderVersionsStateKeepsItsBudget(t *testing.T) {
	data, err := os.ReadFile("testdata/state-v1")
	s := &Memory{records: map[string][]byte{StateRecord: data}}
	for range 2 {
		if st, readErr := Read(t.Context(), s); err != nil || readErr != nil || st.Draws.Budget != sampleOfVersion1().Draws.Budget {
			t.Fatalf("got %+v, %v, %v", st, err, readErr)
		}
	}
}

// version3 returns the record of a new device as version 3 stamped it in a folder.
func version3(t *testing.T, folder string) []byte {
	var lock unix.Stat_t
	if err := unix.Stat(filepath.Join(folder, "lock"), &lock); err != nil {
		t.Fatal(err)
	}
	// The fields of version 2 are those of a new device: no view, a key, a full budget, and no alarm, held draw, tie or token.
	b := cryptobyte.NewBuilder([]byte{3})
	b.AddBytes(make([]byte, 4+8+4+2*8+32))
	b.AddUint16(draw.MaxBudget)
	b.AddBytes(make([]byte, 1+8+3+8+1+8+4+2+4))
	b.AddUint64(uint64(lock.Ctim.Nano() + lock.Size))
	data := b.BytesOrPanic()
	return sealed(append(data, make([]byte, 1+2*4)...))
}

func TestAnOlderVersionsFolderKeepsItsBudgetUnlessItIsRestored(t *testing.T) {
	version1, err := os.ReadFile("testdata/state-v1")
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		version3, spentSince bool
		want                 int
	}{
		"version 1":           {false, false, sampleOfVersion1().Draws.Budget},
		"version 3":           {true, false, draw.MaxBudget},
		"version 1, restored": {false, true, 0},
		"version 3, restored": {true, true, 0},
	} {
		folder, state := t.TempDir(), version1
		s, err := OpenDir(folder)
		if c.version3 {
			state = version3(t, folder)
		}
		if err := errors.Join(err, s.Save(StateRecord, state)); err != nil {
			t.Fatal(err)
		}
		if c.spentSince {
			err = Update(t.Context(), s, func(st *State) error { st.Draws.Budget = 0; return nil })
			err = errors.Join(err, os.Remove(filepath.Join(folder, stampRecord)), s.Save(StateRecord, state))
		}
		for range 2 {
			if st, readErr := Read(t.Context(), s); err != nil || readErr != nil || st.Draws.Budget != c.want {
				t.Errorf("%s: got %+v, %v, %v", name, st, err, readErr)
			}
		}
	}
}

func TestVersion1OfTheStampStillOpens(t *testing.T) {
	st := NewState()
	st.Stamp = 0x0102
	s := &Memory{records: map[string][]byte{StateRecord: st.Marshal(), stampRecord: {1, 0, 0, 0, 0, 0, 0, 1, 2}}}
	if got, err := Read(t.Context(), s); err != nil || got.Draws.Budget != draw.MaxBudget {
		t.Fatalf("got %+v, %v", got, err)
	}
}

// dying fails every save after the first few, as if its process had been killed there.
type dying struct {
	Storage
	saves int
}

func (d *dying) Save(name string, data []byte) error {
	if d.saves--; d.saves < 0 {
		return errors.New("killed")
	}
	return d.Storage.Save(name, data)
}

func TestACrashWhileARedrawIsSavedCostsNoOther(t *testing.T) {
	for saves := range 4 {
		s, err := OpenDir(t.TempDir())
		if _, readErr := Read(t.Context(), s); err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		want := draw.MaxBudget
		if Update(t.Context(), &dying{s, saves}, func(st *State) error { st.Draws.Budget -= draw.Unit; return nil }) == nil {
			want -= draw.Unit
		}
		for range 2 {
			if st, err := Read(t.Context(), s); err != nil || st.Draws.Budget != want || st.Stamp == stampDue {
				t.Fatalf("after %d saves, got %+v, %v", saves, st, err)
			}
		}
	}
}
