package blindlot

import (
	"crypto/rand"
	"errors"
	"math/big"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/probe"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/token"
)

// A snapshot is a verified view that the device has stored. It never changes. It is the draw's Lot.
type snapshot struct {
	*view.Verified
	memory      []byte    // as stored
	tokenEpochs []uint32  // spendable; the last is the one to issue under
	fetch       uint64    // the number of the fetch that brought it
	fetched     time.Time // when it came, by the wall clock
}

func newSnapshot(v *view.Verified, memory []byte, fetch uint64, fetched time.Time) *snapshot {
	s := &snapshot{Verified: v, memory: memory, fetch: fetch, fetched: fetched}
	for _, k := range v.Manifest().TokenAccepted {
		s.tokenEpochs = append(s.tokenEpochs, k.Epoch)
	}
	s.tokenEpochs = append(s.tokenEpochs, v.Manifest().Token.Epoch)
	return s
}

func (s *snapshot) Live() int { return s.LiveSeats() }

func (s *snapshot) Pick() uint32 {
	n, _ := rand.Int(rand.Reader, big.NewInt(int64(s.LiveSeats()))) // the system's generator never fails
	return uint32(s.LiveSeat(int(n.Int64())))
}

// allows reports whether a question may be sealed to a seat.
func (s *snapshot) allows(seat uint32) bool {
	state, _ := s.Manifest().Seat(attest.Seat(seat))
	return state != manifest.Out
}

// younger reports whether s was fetched at most d ago. After the clock has gone back, nobody can say.
func (s *snapshot) younger(d time.Duration, now time.Time) bool {
	age := now.Sub(s.fetched)
	return 0 <= age && age <= d
}

var errOvertaken = blamed(blamePath, Unavailable, errors.New("this device has since seen a newer manifest"))

// current fails if the device has accepted a larger checkpoint, in this process or another.
func (s *snapshot) current(st *device.State) error {
	if st.Trust.Size > s.Checkpoint().Size {
		return errOvertaken
	}
	return nil
}

func (s *snapshot) tree() probe.Checkpoint {
	c := s.Checkpoint()
	return probe.Checkpoint{Size: c.Size, Root: c.Root}
}

// toGateway starts a request under the manifest's one gateway key.
func (s *snapshot) toGateway(mode ohttp.Mode) (*ohttp.RequestSealer, error) {
	key, err := ohttp.ParseKeyConfig(s.Manifest().Gateway.Config)
	if err != nil {
		return nil, unusableKey("gateway", s.Manifest().Gateway.Config, err)
	}
	return ohttp.NewRequestSealer(key, mode)
}

// tokenKey returns the manifest's one key to issue under.
func (s *snapshot) tokenKey() (uint32, *token.PublicKey, error) {
	k := s.Manifest().Token
	key, err := token.ParsePublicKey(k.Key)
	if err != nil {
		return 0, nil, unusableKey("token", k.Key, err)
	}
	return k.Epoch, key, nil
}

func unusableKey(name string, key []byte, err error) error {
	if len(key) == 0 {
		return &fault{blame: blamePath, err: errorf(Unavailable, "the manifest has no %s key yet", name)}
	}
	return errorf(UpdateApp, "the manifest's %s key: %w", name, err)
}
