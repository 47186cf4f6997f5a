package log

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/operator/log/wal"
)

// testdata/v1 is a replica's data folder, with full tiles, a snapshot, and each
// kind of command after it. Every later release must read it.
func TestTheFirstDiskFormatOpens(t *testing.T) {
	cfg := newCluster(t).configs[0]
	cfg.DataDir = config.Path(t.TempDir())
	ok(t, os.CopyFS(string(cfg.DataDir), os.DirFS("testdata/v1")))
	ok(t, withDisk(cfg, func(file *wal.File, disk consensus.Disk) error {
		store := &merkle.Store{Dir: string(cfg.DataDir)}
		m, err := parseMachine(disk.Snapshot.GetData())
		ok(t, err)
		for _, e := range disk.Entries {
			m, err = m.apply(store, e.GetData())
			ok(t, err)
		}
		if file.Dropped != 0 || disk.Generations[0] != 3 || m.tree.Size() != 262 || m.cosigned != 262 ||
			string(m.state) != "last state" || len(timestamps(m.checkpoint)) < 5 {
			t.Errorf("read %+v, %d entries, %d cosigned, state %q", disk.Promise, m.tree.Size(), m.cosigned, m.state)
		}
		for i := range uint64(262) {
			if e, err := store.Entry(t.Context(), m.tree, i); err != nil || string(e) != fmt.Sprint("entry ", i) {
				t.Errorf("entry %d is %q, %v", i, e, err)
			}
		}
		return nil
	}))
}

func FuzzMachine(f *testing.F) {
	command, _ := machine{}.appendCommand([][]byte{[]byte("entry")}, []byte("state"), false)
	f.Add(machine{state: []byte("old")}.marshal(), command)
	store := &merkle.Store{Dir: f.TempDir()}
	f.Fuzz(func(t *testing.T, snapshot, command []byte) {
		m, err := parseMachine(snapshot)
		if err == nil {
			m, err = m.apply(store, command)
		}
		if err != nil {
			return
		}
		if again, err := parseMachine(m.marshal()); err != nil || !bytes.Equal(again.marshal(), m.marshal()) {
			t.Errorf("a snapshot does not survive a round trip: %v", err)
		}
	})
}
