package platform

import (
	"bytes"
	"context"
	"errors"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A standby is the launch of a seat's next node, while the last one still serves. The node loads and tests its
// model, and then waits. It has no address and no quote until it takes the seat, so no question can reach it.
type standby struct {
	image  *Image
	cancel context.CancelFunc
	// If the machine has no room for both nodes, the last one first yields some servers, and this one starts its others late.
	yielded, late launch.Servers
	// wanted is closed when the seat takes the node. done is closed once nothing else uses the node, or it has ended.
	wanted, done chan struct{}
	node         *node // set before done is closed, if it still runs
}

func sameImage(a, b *Image) bool {
	return a != nil && b != nil && a.Binary == b.Binary && bytes.Equal(a.Config, b.Config)
}

// leavesRoom reports whether a release takes no more than half of its machine. The platform cannot tell that of a model.
func leavesRoom(image *Image) bool {
	model := launch.ModelOf(image.Config)
	return model == nil || model.Overlap
}

// tendStandby starts or ends the launch of the node that is to follow the running one. Only the seat's goroutine calls it.
func (s *seat) tendStandby(ctx context.Context, running *node) {
	s.mu.Lock()
	wanted, next := s.wanted, s.next
	s.mu.Unlock()
	if b := s.standby; b != nil && !sameImage(b.image, next) && !sameImage(b.image, wanted) {
		s.dropStandby()
	}
	if s.standby != nil || next == nil || sameImage(next, running.image) {
		return
	}
	b, roomFreed := &standby{image: next, wanted: make(chan struct{}), done: make(chan struct{})}, s.roomFreed
	if !leavesRoom(running.image) || !leavesRoom(next) {
		if b.yielded, b.late = splitServers(running.image, next); b.yielded == 0 {
			return
		}
	}
	waiting, cancel := context.WithCancel(ctx)
	b.cancel = cancel
	s.standby = b
	s.update(func(h *api.SeatHealth) { h.Standby = api.Loading })
	go func() {
		defer close(b.done)
		defer s.update(func(h *api.SeatHealth) { h.Standby, h.RoomWait = "", 0 })
		defer func() {
			if b.node == nil && !isClosed(b.wanted) {
				running.reclaim(b.yielded)
			}
		}()
		began := time.Now()
		hasRoom := func() bool {
			s.update(func(h *api.SeatHealth) { h.RoomWait = uint32(time.Since(began) / time.Second) })
			return isClosed(roomFreed) && running.yield(b.yielded)
		}
		if !b.await(waiting, hasRoom, func() bool { return running.halves.needed.Load() != 0 }) {
			return
		}
		var err error
		if b.node, err = s.standBy(ctx, waiting, b); err != nil && waiting.Err() == nil {
			// The cause may be lack of room, so the release gets its ordinary try once the seat is out.
			s.env.Log.Warn("the next node could not start beside the last", "seat", s.number, "error", err)
		}
	}()
}

// await reports whether there was room for b's node before the seat wanted it, or gave it up. The order can come before the controller
// has heard of b, as after a slow download. So servers that are being yielded get yieldGrace more, which is ample for idle ones.
// A node that has needed those servers for as long will make no room, so its seat restarts in the plain way.
func (b *standby) await(waiting context.Context, hasRoom, needed func() bool) bool {
	spared := time.Now()
	for wanted, late := b.wanted, (<-chan time.Time)(nil); !hasRoom(); {
		if !needed() {
			spared = time.Now()
		} else if time.Since(spared) >= yieldGrace {
			return false
		}
		select {
		case <-time.After(startingPollEvery):
		case <-wanted:
			if b.yielded == 0 {
				return false
			}
			wanted, late = nil, time.After(yieldGrace)
		case <-late:
			return false
		case <-waiting.Done():
			return false
		}
	}
	return true
}

// standBy launches b's node, and returns it once the seat wants it.
func (s *seat) standBy(ctx, waiting context.Context, b *standby) (*node, error) {
	n, err := s.launch(ctx, b.image, b)
	if err != nil {
		return nil, err
	}
	for loaded := n.loaded; err == nil; {
		select {
		case <-loaded:
			loaded = nil
			s.update(func(h *api.SeatHealth) { h.Standby = api.Loaded })
		case <-b.wanted:
			return n, nil
		case <-waiting.Done():
			err = waiting.Err()
		case err = <-n.refused:
		case <-n.exited:
			err = n.exitCause()
		case <-n.model.exited:
			err = errors.New("its model server ended" + n.model.output.quote())
		}
	}
	n.discard()
	return nil, err
}

// takeStandby returns the node that was launched from image ahead of time, or nil.
func (s *seat) takeStandby(image *Image) *node {
	b := s.standby
	if b == nil || !sameImage(b.image, image) {
		s.dropStandby()
		return nil
	}
	s.standby = nil
	defer b.cancel()
	close(b.wanted)
	<-b.done
	return b.node
}

func (s *seat) dropStandby() {
	if b := s.standby; b != nil {
		s.standby = nil
		b.cancel()
		// A launch may take minutes to hash its files, and meanwhile the running node must be polled.
		s.roomFreed = afterBoth(s.roomFreed, b.done)
	}
}

// afterBoth returns a channel that is closed once a and b are.
func afterBoth(a, b <-chan struct{}) <-chan struct{} {
	both := make(chan struct{})
	go func() {
		<-a
		<-b
		close(both)
	}()
	return both
}
