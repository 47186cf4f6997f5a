package log

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/mod/sumdb/note"

	ours "larchmere.example/blindlot/internal/audit/witness"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// startWithKeepers starts a log whose first five witnesses run this project's software, and returns their data folders.
// The other two know only C2SP.
func startWithKeepers(t *testing.T) (c *cluster, dirs []string) {
	t.Parallel()
	c = newCluster(t)
	write := func(data []byte) config.Path {
		path := filepath.Join(t.TempDir(), "file")
		ok(t, os.WriteFile(path, data, 0o600))
		return config.Path(path)
	}
	ca, err := authority.New("witnesses")
	ok(t, err)
	cert, key, err := ca.IssuePublic([]string{"127.0.0.1"}, time.Hour)
	ok(t, err)
	text, err := os.ReadFile(string(c.configs[0].SigningKeys[0]))
	ok(t, err)
	signer, err := checkpoint.ParseLogSigner(strings.TrimSpace(string(text)))
	ok(t, err)

	var running sync.WaitGroup
	for i, mock := range c.witnesses[:5] {
		seed := viewtest.Seed()
		cfg := ours.Config{
			Config: serve.Config{Name: fmt.Sprint("keeper-", i), DataDir: config.Path(t.TempDir())},
			Public: serve.PublicTLS{Listen: mtlstest.FreeAddr(t), Cert: write(cert), Key: write(key)},
			Key:    write(hex.AppendEncode(nil, seed[:])), Origin: testOrigin, LogKeys: []checkpoint.LogKey{signer.Key()},
		}
		ok(t, ours.Create(cfg))
		env := serve.NewEnv(cfg.Name)
		env.Log = slog.New(slog.DiscardHandler)
		running.Go(func() {
			if err := ours.Run(t.Context(), cfg, env); err != nil {
				t.Error(err)
			}
		})
		eventually(t, "the witness is ready", func() bool { return env.Readiness() == nil })
		mock.Witness = Witness{URL: "https://" + cfg.Public.Listen, Key: checkpoint.NewWitnessSigner(cfg.Name, seed).Key().String()}
		c.configs[0].Witnesses[i] = mock.Witness // which every config shares
		dirs = append(dirs, string(cfg.DataDir))
	}
	for i := range c.configs {
		c.configs[i].WitnessRoots = write(ca.CertPEM)
	}
	t.Cleanup(func() { c.stop(0, 1, 2); running.Wait() })
	c.start(0, 1, 2)
	return c, dirs
}

// wantAllKept checks the entries and the state, and that the log grows again.
func (c *cluster) wantAllKept() {
	c.t.Helper()
	c.audit(0, 1, 2)
	eventually(c.t, "the App leads with the state of the last entry", func() bool {
		term, _ := c.lead()
		return string(term.State()) == fmt.Sprint(len(c.acked))
	})
	c.add(1)
	c.audit(0, 1, 2)
}

func TestEntriesThatTwoDisksLoseComeBackFromTheWitnesses(t *testing.T) {
	c, _ := startWithKeepers(t)
	c.add(3)
	for _, lost := range []int{1, 251, 600} { // within a bundle, to its end, and over several
		c.loseTwoDisks(lost, 0)
		c.wantAllKept()
	}
}

// addTail gives a stopped replica entries that no other has, as a leader that was cut off has them.
func (c *cluster) addTail(replica, entries int) {
	command, err := machine{}.appendCommand(slices.Repeat([][]byte{[]byte("never committed")}, entries), []byte("its state"))
	ok(c.t, err)
	c.rewrite(replica, func(d *consensus.Disk) {
		last := consensus.PositionOf(d.Snapshot.GetMetadata())
		if len(d.Entries) > 0 {
			last = consensus.PositionOf(d.Entries[len(d.Entries)-1])
		}
		d.Entries = append(d.Entries, &pb.Entry{Term: new(last.Term), Index: new(last.Index + 1), Data: command})
	})
}

// loseTwoDisks has replicas 0 and 1 acknowledge entries and lose them. It returns how to give replica 0 its disk back.
func (c *cluster) loseTwoDisks(lost, tail int) (putBack func()) {
	c.audit(0, 1, 2)
	c.stop(2)
	c.add(lost)
	c.audit(0)
	c.stop(0, 1)
	if tail > 0 {
		c.addTail(2, tail)
	}
	putBack = c.backup(0)
	c.wipe(0)
	c.wipe(1)
	c.start(0, 1, 2)
	return putBack
}

// The two witnesses that know only C2SP fail the test if they are shown a fork.
func TestATailThatTheLostDisksOverwroteIsNeverSigned(t *testing.T) {
	c, _ := startWithKeepers(t)
	c.add(250)
	for _, sizes := range [][2]int{{1, 10}, {2, 2}, {9, 8}} { // the tail is longer and fills a bundle, is as long, and is shorter
		c.loseTwoDisks(sizes[0], sizes[1])
		c.wantAllKept()
	}
}

func TestALostDiskThatTurnsUpAfterAReclaimCountsAsEmpty(t *testing.T) {
	c, _ := startWithKeepers(t)
	c.add(3)
	putBack := c.loseTwoDisks(2, 0)
	c.wantAllKept()
	c.compact() // so that no replica can take back what it has applied
	c.add(1)
	c.audit(0, 1, 2)
	c.stop(0, 1, 2)
	putBack()
	c.rewrite(0, func(d *consensus.Disk) { // as after many more elections
		d.Term += 1 << 20
		d.Entries = append(d.Entries, &pb.Entry{Term: new(d.Term), Index: new(d.Entries[len(d.Entries)-1].GetIndex() + 1)})
	})
	c.start(0, 1, 2)
	c.wantAllKept()
}

func TestARestoreTakesFromTheWitnessesWhatTheArchiveLacks(t *testing.T) {
	c, _ := startWithKeepers(t)
	archive := t.TempDir()
	c.add(200)
	c.pull(archive)
	c.add(100)
	c.stop(0, 1, 2)
	for i := range 3 {
		c.wipe(i)
	}
	ok(t, c.restore(1, archive))
	c.start(0, 1, 2)
	c.wantAllKept()
}

// Two replicas are cut off with an entry that is committed and not cosigned, and the third is restored without it. At the
// heal they reach the witnesses first, who cosign it, and then the restored replica, and give up their disks.
func TestAnEntryThatIsCosignedAfterARestoreIsKept(t *testing.T) {
	c, _ := startWithKeepers(t)
	archive := t.TempDir()
	c.add(3)
	c.pull(archive)
	c.audit(0, 1, 2)
	c.stop(0, 1, 2)
	c.wipe(0)
	ok(t, c.restore(0, archive))

	n, err := newNotary(c.configs[1], serve.NewEnv("cut off"))
	ok(t, err)
	defer n.client.CloseIdleConnections()
	c.acked = append(c.acked, []byte("committed while cut off"))
	_, refusals := n.tryAll(t.Context(), loneStore(t.TempDir()), n.sign(merkle.Tree{}.With(c.acked), 0))
	if len(refusals) > 0 {
		t.Fatal(refusals)
	}
	c.start(0, 1, 2)
	c.wantAllKept()
}

func TestAWitnessThatLacksEntriesIsSentThemAgain(t *testing.T) {
	c, dirs := startWithKeepers(t)
	c.witnesses[5].set(refuse)
	c.witnesses[6].set(refuse)
	// A file stands where the folder must go, so this witness can cosign and cannot keep entries.
	ok(t, os.WriteFile(filepath.Join(dirs[0], "parcels"), nil, 0o600))
	term, _ := c.lead()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if term.Append(ctx, [][]byte{[]byte("entry")}, nil) == nil {
		t.Fatal("an entry was acknowledged that one of the quorum could not keep")
	}
	ok(t, os.Remove(filepath.Join(dirs[0], "parcels")))
	c.acked = [][]byte{[]byte("entry")}
	c.audit(0, 1, 2)
	if _, err := os.Stat(filepath.Join(dirs[0], "parcels/0")); err != nil {
		t.Error(err)
	}
}

func TestOnlyEntriesThatTheLogSignedAreReclaimed(t *testing.T) {
	t.Parallel()
	signers := func() []note.Signer {
		paths, _ := newSigningKey(t)
		signers, err := readSigners(paths, testOrigin)
		ok(t, err)
		return signers
	}
	own, retired := signers(), signers()
	offer := func(signers []note.Signer, text string) []byte {
		var entries [][]byte
		for _, word := range strings.Fields(text) {
			entries = append(entries, []byte(word))
		}
		forger := &notary{origin: testOrigin, signers: signers, allSigners: signers}
		data, err := forger.sign(merkle.Tree{}.With(entries), 0).parcel(t.Context(), loneStore(t.TempDir()), 0, 0)
		ok(t, err)
		return data
	}
	swapped := offer(own, "a b c d")
	swapped[len(swapped)-1] ^= 1
	n := &notary{origin: testOrigin, signers: own, allSigners: append(retired, own...)}
	for _, data := range [][]byte{offer(retired, "a b x y"), offer(own, "z b c d"), swapped, offer(own, "a b c"), offer(own, "a b"), nil} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(data) }))
		defer server.Close()
		n.witnesses = append(n.witnesses, &witness{url: server.URL, direct: http.DefaultClient})
	}
	lost := n.findLoss(t.Context(), merkle.Tree{}.With([][]byte{[]byte("a")}), 1000)
	if got := fmt.Sprintf("%s", lost.entries); got != "[b c]" {
		t.Errorf("it reclaims %s", got)
	}
}

func TestAParcelProvesItsBundleAtEverySize(t *testing.T) {
	t.Parallel()
	paths, _ := newSigningKey(t)
	signers, err := readSigners(paths, testOrigin)
	ok(t, err)
	n, store, tree := &notary{origin: testOrigin, signers: signers, allSigners: signers}, loneStore(t.TempDir()), merkle.Tree{}
	for size := range uint64(800) {
		tree, err = store.Append(tree, [][]byte{fmt.Append(nil, size)})
		ok(t, err)
		for index := range parcel.Count(size + 1) {
			data, err := n.sign(tree, 0).parcel(t.Context(), store, index, index*tiles.Width)
			ok(t, err)
			p, err := parcel.Parse(data)
			ok(t, err)
			_, err = p.Entries()
			ok(t, err)
			p.Bundle[len(p.Bundle)-1] ^= 1
			if _, err := p.Entries(); err == nil {
				t.Fatalf("a changed bundle %d of %d entries passes", index, size+1)
			}
		}
	}
}
