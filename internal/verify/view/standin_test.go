package view_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
)

// standIn has the next epoch's key take over, while the main field keeps the one that is promised.
func standIn(m *manifest.Manifest) {
	m.TokenAccepted, m.StandIn = []manifest.TokenKey{m.PromisedToken()}, true
	m.Token = manifest.TokenKey{Epoch: m.Token.Epoch + 1, Key: binary.BigEndian.AppendUint32(nil, m.Token.Epoch)}
}

func (p *phone) mustAccept(v *view.View) {
	p.t.Helper()
	if _, err := p.verify(v); err != nil {
		p.t.Fatal(err)
	}
}

func TestAPhoneFollowsThreeStandInsInAKeysFirstHourAndAFourthWaits(t *testing.T) {
	p := newPhone(t)
	p.mustAccept(p.rotateToken(p.now, time.Hour))
	for range 3 {
		p.now = p.now.Add(10 * time.Second)
		p.mustAccept(p.after(standIn))
	}
	if _, err := p.verify(p.after(standIn)); !errors.Is(err, view.KeyLifetime) {
		t.Fatalf("the fourth: %v", err)
	}
	p.now = start.Add(time.Hour)
	p.accept()
	// The promise has run out, and the stand-in moves to the main field. That changes no key, so it is free.
	p.mustAccept(p.after(func(m *manifest.Manifest) {
		m.StandIn, m.TokenAccepted, m.Token.NotBefore, m.Token.KeepUntil = false, nil, p.now, p.now.Add(time.Hour)
	}))
}

// Each change of the key or the epoch that a phone pays with can cost it a day's reserve, or send it to an issuer.
func TestNoOrderOfStandInsAndRotationsChangesThePayingKeyOftenerThanHourly(t *testing.T) {
	const hours = 12
	for seed := range uint64(4) {
		p, random, changes := newPhone(t), rand.New(rand.NewPCG(seed, 0)), 0
		p.mustAccept(p.rotateToken(p.now, time.Hour))
		moves := []func(*manifest.Manifest){
			standIn,
			func(m *manifest.Manifest) { m.Token.Epoch += 14 },
			func(m *manifest.Manifest) { m.Token, m.TokenAccepted, m.StandIn = m.PromisedToken(), nil, false },
			func(m *manifest.Manifest) {
				m.StandIn, m.TokenAccepted, m.Token.NotBefore, m.Token.KeepUntil = false, nil, p.now.Add(-time.Hour), p.now
			},
		}
		for last := p.accept().Manifest(); p.now.Sub(start) < hours*time.Hour; p.now = p.now.Add(5 * time.Minute) {
			v, err := p.verify(p.after(func(m *manifest.Manifest) {
				m.Token, m.TokenAccepted, m.StandIn = last.Token, last.TokenAccepted, last.StandIn
				moves[random.IntN(len(moves))](m)
			}))
			if err != nil {
				continue
			}
			if next := v.Manifest().Token; next.Epoch != last.Token.Epoch || !bytes.Equal(next.Key, last.Token.Key) {
				changes++
			}
			if last = v.Manifest(); changes > manifest.KeysAhead+int((p.now.Sub(start)+view.ClockSlack)/time.Hour) {
				t.Fatalf("seed %d: %d changes in %s", seed, changes, p.now.Sub(start))
			}
		}
		if changes < hours {
			t.Errorf("seed %d: the phone followed only %d changes in %d hours", seed, changes, hours)
		}
	}
}

// The files in testdata/v4 are never made again. That phone has followed a rotation and three stand-ins, and the view shows a fourth.
func TestAMemoryWithAKeyDebtIsStillRead(t *testing.T) {
	stored, _ := os.ReadFile("testdata/v4/memory")
	fourth, _ := os.ReadFile("testdata/v4/view")
	root, err := rootfile.Load("testdata/v4/root.json")
	m, parseErr := view.ParseMemory(stored)
	if err != nil || parseErr != nil || !bytes.Equal(m.Marshal(), stored) {
		t.Fatal(err, parseErr)
	}
	if v, err := m.Resume(root, start); err != nil || !v.Manifest().StandIn {
		t.Error(err)
	}
	if _, err := view.Verify(root, m, fourth, start); !errors.Is(err, view.KeyLifetime) {
		t.Errorf("the debt is forgotten: %v", err)
	}
	if m, err = view.ParseMemory(view.MarshalAs(m, 2)); err == nil {
		_, err = view.Verify(root, m, fourth, start)
	}
	if err != nil {
		t.Errorf("a phone that has just been updated has no debt, and yet: %v", err)
	}
}
