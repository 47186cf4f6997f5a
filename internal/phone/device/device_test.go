package device

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/wire/problem"
)

func sample() *State {
	at := time.UnixMilli(1_800_000_000_000)
	return &State{
		Key:   [32]byte{1, 2, 3},
		Trust: Trust{Fleet: "fleet", Size: 9, Memory: []byte("view")},
		Draws: draw.State{
			Budget:    70,
			Held:      &draw.Held{Pick: draw.Pick{Seat: 5, Live: 20}, At: at, Pinned: true},
			Questions: []draw.Question{{Digest: draw.Digest{7}, Pick: draw.Pick{Seat: 6, Live: 19}, Expiry: at, Counted: true}},
			Clock:     at,
			Alarm:     draw.Alarm{Run: 3, Score: 6, Doublings: 1, LastDraw: at},
		},
		Wallet: Wallet{Used: 11, Tokens: []Token{{4, []byte("token")}}},
	}
}

func TestVersion1StillOpens(t *testing.T) {
	data, err := os.ReadFile("testdata/state-v1")
	if err != nil {
		t.Fatal(err)
	}
	got, err := Parse(data)
	if err != nil || !reflect.DeepEqual(got, sample()) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func sealed(body []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(body), crc32.Checksum(body, castagnoli))
}

func FuzzParse(f *testing.F) {
	data := sample().Marshal()
	f.Add(data[:len(data)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		data := sealed(body)
		if s, err := Parse(data); err == nil && !bytes.Equal(s.Marshal(), data) {
			t.Fatal("a state has two encodings")
		}
	})
}

func TestOnlyANewDeviceGetsABudget(t *testing.T) {
	for name, damage := range map[string]func(path string, data []byte) error{
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
		"emptied":   func(path string, _ []byte) error { return os.WriteFile(path, nil, 0o600) },
		"cut short": func(path string, data []byte) error { return os.WriteFile(path, data[:40], 0o600) },
		"flipped":   func(path string, data []byte) error { data[9] ^= 1; return os.WriteFile(path, data, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s, err := OpenDir(dir)
			if err != nil {
				t.Fatal(err)
			}
			st, err := Read(s)
			if err != nil || st.Draws.Budget != draw.MaxBudget {
				t.Fatalf("new device: %+v, %v", st, err)
			}
			if err := damage(filepath.Join(dir, StateRecord), st.Marshal()); err != nil {
				t.Fatal(err)
			}
			if st, err = Read(s); err != nil || st.Draws.Budget != 0 {
				t.Fatalf("after the damage: %+v, %v", st, err)
			}
		})
	}
}

func TestNewerStateIsLeftAlone(t *testing.T) {
	newer := sealed([]byte{version + 1})
	m := &Memory{records: []record{{StateRecord, newer}}}
	if _, err := Read(m); !errors.Is(err, problem.UpdateApp) || !bytes.Equal(m.records[0].data, newer) {
		t.Fatalf("got %v", err)
	}
}

func TestBatchFollowsUse(t *testing.T) {
	var w Wallet
	for range 200 {
		if w.Low() {
			w.Add(make([]Token, w.Batch())...)
		}
		if _, ok := w.Take(); !ok {
			t.Fatal("the wallet ran dry")
		}
	}
	if w.Batch() != maxBatch {
		t.Errorf("a keen user's batch is %d", w.Batch())
	}
	if w.Keep([]uint32{1}); len(w.Tokens) != 0 || w.Batch() != firstBatch {
		t.Errorf("after expiry: %d tokens, batch %d", len(w.Tokens), w.Batch())
	}
}

// Processes count in one state until they are killed. No number is handed out twice, and none is lost.
func TestProcessesShareAStateAndDieAtAnyMoment(t *testing.T) {
	if dir := os.Getenv("DEVICE_TEST_DIR"); dir != "" {
		count(t, dir)
	}
	dir := t.TempDir()
	counted := make(chan []string)
	const processes = 6
	for i := range processes {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "DEVICE_TEST_DIR="+dir)
		out, err := cmd.StdoutPipe()
		if err == nil {
			err = cmd.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			var lines []string
			for s := bufio.NewScanner(out); s.Scan(); {
				if lines = append(lines, s.Text()); len(lines) == 10+3*i {
					_ = cmd.Process.Kill()
				}
			}
			_ = cmd.Wait()
			counted <- lines
		}()
	}
	seen := map[string]bool{}
	for range processes {
		for _, n := range <-counted {
			if seen[n] {
				t.Errorf("%q was handed out twice", n)
			}
			seen[n] = true
		}
	}
	s, _ := OpenDir(dir)
	if files, _ := os.ReadDir(dir); len(files) != 3 {
		t.Errorf("the folder holds %v", files)
	}
	st, err := Read(s)
	if err != nil || len(seen) < 10*processes || st.Trust.Size < uint64(len(seen)) || st.Draws.Budget != draw.MaxBudget {
		t.Fatalf("%d numbers handed out; state %+v, %v", len(seen), st, err)
	}
}

func count(t *testing.T, dir string) {
	s, err := OpenDir(dir)
	for err == nil {
		var n uint64
		if err = Update(s, func(st *State) error { st.Trust.Size++; n = st.Trust.Size; return nil }); err == nil {
			fmt.Println(n)
		}
	}
	t.Fatal(err)
}
