package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestASilentFirstNameserverOnlyDelaysTheFirstDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer, failure := netip.MustParseAddr("127.0.0.1"), error(nil)
		r := &resolver{hosts: map[string]*host{}, lookup: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			addrs, err := []netip.Addr{answer}, failure
			select {
			case <-time.After(5 * time.Second): // the usual wait for one nameserver
				return addrs, err
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}}
		resolves := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			addrs, _ := r.resolve(ctx, "log-1.test")
			return slices.Contains(addrs, answer)
		}
		if got := []bool{resolves(), resolves(), resolves()}; !slices.Equal(got, []bool{false, false, true}) {
			t.Errorf("three dials of 2 s resolved the name: %v", got)
		}

		synctest.Wait()
		answer = netip.MustParseAddr("127.0.0.2")
		resolves()
		time.Sleep(6 * time.Second)
		synctest.Wait()
		failure = errors.New("every nameserver is down")
		for range 3 {
			if !resolves() {
				t.Error("the name's new address is not used")
			}
			time.Sleep(6 * time.Second)
		}
	})
}

func TestEveryAddressIsTried(t *testing.T) {
	// The dial of the first address fails before any packet is sent.
	d := net.Dialer{Timeout: time.Minute, Control: func(network, _ string, _ syscall.RawConn) error {
		if network == "tcp6" {
			return errors.New("unreachable")
		}
		return nil
	}}
	dialPast(t, d)
}

// dialPast dials a name whose first address is IPv6, and whose second listens.
func dialPast(t *testing.T, d net.Dialer) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	_, port, _ := net.SplitHostPort(l.Addr().String())
	r := &resolver{hosts: map[string]*host{}, lookup: func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("127.0.0.1")}, nil
	}}
	conn, err := r.dial(t.Context(), d, "log-1.test:"+port)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestASilentAddressHidesNoOtherFromADialWithNoDeadline(t *testing.T) {
	// The dial of the first address hangs before any packet is sent.
	dialPast(t, net.Dialer{ControlContext: func(ctx context.Context, network, _ string, _ syscall.RawConn) error {
		if network != "tcp6" {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(20 * time.Second):
			t.Error("the second address waits for the first")
		}
		return errors.New("silent")
	}})
}
