package log

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

func tempFile(t *testing.T, data []byte) config.Path {
	path := filepath.Join(t.TempDir(), "file")
	ok(t, os.WriteFile(path, data, 0o600))
	return config.Path(path)
}

// startKeeper runs one of this project's witnesses, with no peers, until the test ends.
func startKeeper(t *testing.T, name string, seed [32]byte, dir string, ca *authority.Authority, log checkpoint.LogKey, now func() time.Time, quorum ours.Quorum) Witness {
	cert, key, err := ca.IssuePublic([]string{"127.0.0.1"}, time.Hour)
	ok(t, err)
	cfg := ours.Config{
		Config: serve.Config{Name: name, DataDir: config.Path(dir)},
		Public: serve.PublicTLS{Listen: mtlstest.FreeAddr(t), Cert: tempFile(t, cert), Key: tempFile(t, key)},
		Key:    tempFile(t, hex.AppendEncode(nil, seed[:])), Origin: log.Name(), LogKeys: []checkpoint.LogKey{log}, Quorum: quorum,
	}
	ok(t, ours.Create(simhost.Context(t), cfg))
	env := simhost.NewEnv(t, name)
	env.Log, env.Now = slog.New(slog.DiscardHandler), now
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := ours.Run(simhost.Context(t), cfg, env); err != nil {
			t.Error(err)
		}
	})
	eventually(t, "the witness is ready", func() bool { return env.Readiness() == nil })
	return Witness{URL: "https://" + cfg.Public.Listen, Key: notesign.NewWitnessSigner(name, seed).Key().String()}
}

// startWithKeepers starts a log whose first five witnesses run this project's software, and returns their data folders.
// The other two know only C2SP.
// Each request of the log's to one of the five passes through front, if there is one.
func startWithKeepers(t *testing.T, front ...func(keeper int, next http.Handler) http.Handler) (c *cluster, dirs []string) {
	c = newCluster(t)
	ca, err := authority.New("witnesses")
	ok(t, err)
	text, err := os.ReadFile(string(c.configs[0].SigningKeys[0]))
	ok(t, err)
	signer, err := notesign.ParseLogSigner(strings.TrimSpace(string(text)))
	ok(t, err)

	now := func() time.Time { return time.Now().Add(time.Duration(c.ahead.Load())) }
	quorum, seeds := ours.Quorum{Size: 5, Witnesses: make([]checkpoint.WitnessKey, 7)}, make([][32]byte, 5)
	for i, mock := range c.witnesses {
		ok(t, quorum.Witnesses[i].UnmarshalText([]byte(mock.Key)))
		if i < len(seeds) {
			seeds[i] = viewtest.Seed()
			quorum.Witnesses[i] = notesign.NewWitnessSigner(fmt.Sprint("keeper-", i), seeds[i]).Key()
		}
	}
	for i, mock := range c.witnesses[:5] {
		dirs = append(dirs, t.TempDir())
		mock.Witness = startKeeper(t, fmt.Sprint("keeper-", i), seeds[i], dirs[i], ca, signer.Key(), now, quorum)
		listen := strings.TrimPrefix(mock.URL, "https://")
		for _, front := range front {
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: listen})
			roots := x509.NewCertPool()
			roots.AppendCertsFromPEM(ca.CertPEM)
			proxy.Transport = &http.Transport{DialContext: simhost.Dialer(t), TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
			proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
			server := simhost.NewServer(t, front(i, proxy))
			t.Cleanup(server.Close)
			mock.URL = server.URL
		}
		c.configs[0].Witnesses[i] = mock.Witness // which every config shares
	}
	for i := range c.configs {
		c.configs[i].WitnessRoots = tempFile(t, ca.CertPEM)
	}
	t.Cleanup(func() { c.stop(0, 1, 2) })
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
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.add(3)
		for _, lost := range []int{1, 251, 600} { // within a bundle, to its end, and over several
			c.loseTwoDisks(lost, 0)
			c.wantAllKept()
		}
	})
}

// addTail gives a stopped replica entries that no other has, as a leader that was cut off has them.
func (c *cluster) addTail(replica, entries int) {
	command, err := machine{}.appendCommand(slices.Repeat([][]byte{[]byte("never committed")}, entries), []byte("its state"), false)
	ok(c.t, err)
	c.rewrite(replica, func(d *consensus.Disk) {
		last := lastOn(d)
		d.Entries = append(d.Entries, &pb.Entry{Term: new(last.Term), Index: new(last.Index + 1), Data: command})
	})
}

func lastOn(d *consensus.Disk) consensus.Position {
	if len(d.Entries) == 0 {
		return consensus.PositionOf(d.Snapshot.GetMetadata())
	}
	return consensus.PositionOf(d.Entries[len(d.Entries)-1])
}

// addSharedTail gives three stopped replicas one more entry. A leader that stopped last may be ahead, so the others
// first get what they lack: no Raft log has different entries at one index and term.
func (c *cluster) addSharedTail() {
	known := map[uint64]*pb.Entry{}
	for i := range 3 {
		c.rewrite(i, func(d *consensus.Disk) {
			for _, e := range d.Entries {
				known[e.GetIndex()] = e
			}
		})
	}
	for i := range 3 {
		c.rewrite(i, func(d *consensus.Disk) {
			for next := lastOn(d).Index + 1; known[next] != nil; next++ {
				d.Entries = append(d.Entries, known[next])
			}
		})
		c.addTail(i, 1)
	}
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
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.add(250)
		for _, sizes := range [][2]int{{1, 10}, {2, 2}, {9, 8}} { // the tail is longer and fills a bundle, is as long, and is shorter
			c.loseTwoDisks(sizes[0], sizes[1])
			c.wantAllKept()
		}
	})
}

func TestALostDiskThatTurnsUpAfterAReclaimCountsAsEmpty(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.add(3)
		putBack := c.loseTwoDisks(2, 0)
		c.wantAllKept()
		c.compact() // so that no replica can take back what it has applied
		c.add(1)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		putBack()
		c.raiseTerm(0, 1<<20)
		c.start(0, 1, 2)
		c.wantAllKept()
	})
}

// startArchived is startWithKeepers for a log of so many entries, which are archived.
func startArchived(t *testing.T, entries int) (c *cluster, archive string) {
	c, _ = startWithKeepers(t)
	archive = t.TempDir()
	c.add(entries)
	c.pull(archive)
	return c, archive
}

func TestARestoreTakesFromTheWitnessesWhatTheArchiveLacks(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, archive := startArchived(t, 200)
		c.add(100)
		c.stop(0, 1, 2)
		for i := range 3 {
			c.wipe(i)
		}
		ok(t, c.restore(1, archive))
		c.start(0, 1, 2)
		c.wantAllKept()
	})
}

// Two replicas are cut off with an entry that is committed and not cosigned, and the third is restored without it. At the
// heal they reach the witnesses first, who cosign it, and then the restored replica, and give up their disks.
func TestAnEntryThatIsCosignedAfterARestoreIsKept(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, archive := startArchived(t, 3)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		c.wipe(0)
		ok(t, c.restore(0, archive))

		n, err := newNotary(c.configs[1], simhost.NewEnv(t, "cut off"))
		ok(t, err)
		defer n.client.CloseIdleConnections()
		c.acked = append(c.acked, []byte("committed while cut off"))
		_, refusals := n.tryAll(simhost.Context(t), n.sign(loneStore(t.TempDir()), merkle.Tree{}.With(c.acked), 0, unsettled))
		if len(refusals) > 0 {
			t.Fatal(refusals)
		}
		c.start(0, 1, 2)
		c.wantAllKept()
	})
}

func TestAWitnessThatLacksEntriesIsSentThemAgain(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, dirs := startWithKeepers(t)
		c.witnesses[5].set(refuse)
		c.witnesses[6].set(refuse)
		// A file stands where the folder must go, so this witness can cosign and cannot keep entries.
		ok(t, os.WriteFile(filepath.Join(dirs[0], "parcels"), nil, 0o600))
		term, _ := c.lead()
		ctx, cancel := context.WithTimeout(simhost.Context(t), time.Second)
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
	})
}

func newSigners(t *testing.T) []note.Signer {
	paths, _ := newSigningKey(t)
	signers, err := readSigners(paths, testOrigin)
	ok(t, err)
	return signers
}

// parcelsOf returns the parcels of a log of these words.
func parcelsOf(t *testing.T, signers []note.Signer, words string) (parcels [][]byte) {
	store := loneStore(t.TempDir())
	tree, err := store.Append(merkle.Tree{}, bytes.Fields([]byte(words)))
	ok(t, err)
	req := (&notary{origin: testOrigin, signers: signers, allSigners: signers}).sign(store, tree, 0, unsettled)
	for index := range parcel.Count(uint64(tree.Size())) {
		data, err := req.parcel(simhost.Context(t), index, index*tiles.Width)
		ok(t, err)
		parcels = append(parcels, data)
	}
	return parcels
}

// reclaimAfterA returns what follows the entry "a", by witnesses that have these parcels.
func reclaimAfterA(t *testing.T, n *notary, upTo uint64, shelves ...[][]byte) [][]byte {
	n.witnesses, n.quorum = nil, len(shelves)
	for _, parcels := range shelves {
		mux := http.NewServeMux()
		for index, data := range parcels {
			mux.HandleFunc(fmt.Sprint("/parcel/", index), func(w http.ResponseWriter, _ *http.Request) { w.Write(data) })
		}
		server := simhost.NewServer(t, mux)
		defer server.Close()
		n.witnesses = append(n.witnesses, &witness{url: server.URL, direct: server.Client()})
	}
	return n.findLoss(simhost.Context(t), merkle.Tree{}.With([][]byte{[]byte("a")}), upTo).entries
}

func TestOnlyEntriesThatTheLogSignedAreReclaimed(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		own, retired := newSigners(t), newSigners(t)
		swapped := parcelsOf(t, own, "a b c d")
		swapped[0][len(swapped[0])-1] ^= 1
		n := &notary{origin: testOrigin, signers: own, allSigners: append(retired, own...)}
		lost := reclaimAfterA(t, n, 1000, parcelsOf(t, retired, "a b x y"), parcelsOf(t, own, "z b c d"), swapped, parcelsOf(t, own, "a b c"), parcelsOf(t, own, "a b"), nil)
		if got := fmt.Sprintf("%s", lost); got != "[b c]" {
			t.Errorf("it reclaims %s", got)
		}
	})
}

func TestBundlesUnderARetiredKeyAreReclaimedIfAPresentOneEndsThem(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		own, retired, words := newSigners(t), newSigners(t), "a"+strings.Repeat(" b", 600)
		n, old := &notary{origin: testOrigin, signers: own}, parcelsOf(t, retired, words)
		kept, forged := append(old[:2:2], parcelsOf(t, own, words)[2]), parcelsOf(t, retired, "a"+strings.Repeat(" x", 800))
		if lost := reclaimAfterA(t, n, 1000, forged, kept, kept); len(lost) != 600 {
			t.Errorf("it reclaims %d entries", len(lost))
		}
		if lost := reclaimAfterA(t, n, 1000, forged, old); len(lost) != 0 {
			t.Errorf("it reclaims %d entries that no present key has signed", len(lost))
		}
	})
}

func TestAParcelProvesItsBundleAtEverySize(t *testing.T) {
	t.Parallel()
	signers := newSigners(t)
	var err error
	n, store, tree := &notary{origin: testOrigin, signers: signers, allSigners: signers}, loneStore(t.TempDir()), merkle.Tree{}
	for size := range uint64(800) {
		tree, err = store.Append(tree, [][]byte{fmt.Append(nil, size)})
		ok(t, err)
		for index := range parcel.Count(size + 1) {
			data, err := n.sign(store, tree, 0, unsettled).parcel(simhost.Context(t), index, index*tiles.Width)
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

// No witness here keeps entries or shows its checkpoint, so the tail looks like that of any crash.
func TestKnownIssueATailIsSignedIfNoWitnessShowsWhatWasLost(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		c.loseTwoDisks(1, 1)
		eventually(t, "the known issue shows: a witness is shown a fork", func() bool {
			return slices.ContainsFunc(c.witnesses, func(w *mockWitness) bool { w.mu.Lock(); defer w.mu.Unlock(); return w.conflict })
		})
		c.expectFork()
		t.Skip("expected to fail: an acknowledged entry is lost, and the log has signed another in its place")
	})
}

func TestALogThatIsCreatedAgainByMistakeSignsNoFork(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.add(3)
		c.stop(0, 1, 2)
		for i, cfg := range c.configs {
			c.wipe(i)
			ok(t, Create(cfg))
		}
		c.start(0, 1, 2)
		c.wantAllKept()
	})
}

// Only two witnesses have the lost entry. The other five agree with the survivor, and three of them then refuse the entry for a while.
func TestAReclaimThatFailsIsTriedAgain(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var refusing atomic.Bool
		var refused atomic.Int64
		c, _ := startWithKeepers(t, func(keeper int, next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				r.Body = io.NopCloser(bytes.NewReader(body))
				if keeper >= 2 && refusing.Load() && bytes.Contains(body, []byte(testOrigin+"\n2\n")) {
					refused.Add(1)
					refuse(w, r)
					return
				}
				next.ServeHTTP(w, r)
			})
		})
		c.add(1)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		c.cosignAside("lost", 0, 2)
		c.acked = append(c.acked, []byte("lost"))

		// The survey has its quorum only once these two answer, which they do after the leader has seen the loss.
		c.witnesses[5].set(refuse)
		c.witnesses[6].set(refuse)
		refusing.Store(true)
		c.start(0, 1, 2)
		eventually(t, "the leader has offered the entry", func() bool { return refused.Load() >= 3 })
		c.witnesses[5].set(nil)
		c.witnesses[6].set(nil)
		eventually(t, "it has offered it twice more", func() bool { return refused.Load() >= 9 })
		c.wantStopped(1, "")
		refusing.Store(false)
		c.wantAllKept()
	})
}

// A quorum answers at once that it keeps nothing.
func TestTheOnlyKeeperIsGivenTimeForItsSlowLink(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		signers := newSigners(t)
		data := parcelsOf(t, signers, "a"+strings.Repeat(" "+strings.Repeat("b", 60_000), 20))[0]
		slow := simhost.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Write(data[:len(data)-1])
			w.(http.Flusher).Flush()
			time.Sleep(witnessTimeout + time.Second)
			w.Write(data[len(data)-1:])
		}))
		defer slow.Close()
		n := &notary{origin: testOrigin, signers: signers, quorum: 2, witnesses: []*witness{{limited: true}, {limited: true}, {url: slow.URL, direct: slow.Client()}}}
		if lost := n.findLoss(simhost.Context(t), merkle.Tree{}.With([][]byte{[]byte("a")}), 21); len(lost.entries) != 20 {
			t.Errorf("it reclaims %d entries", len(lost.entries))
		}
	})
}
