package model

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A slotTable decides which chat owns each of llama.cpp's slots. That server has no salt: it goes on from whatever a slot holds,
// unless it is told not to. So the node names the slot of each request, and allows reuse only where the slot is known to hold
// nothing but that chat's words and public ones. Any doubt makes the server read the prompt again, which costs only time.
type slotTable struct {
	server *server
	idle   time.Duration
	prefix string
	// saved holds the chats that have lost their slots. It is nil if the server cannot save a slot.
	saved *savedChats
	// taken has an item for each slot in use, so that requests wait for one in their order of arrival.
	taken chan struct{}
	// rewinds says that any prompt may reuse a slot, whatever its extent.
	rewinds bool
	// delivering counts the requests that wait for their phones to read.
	delivering atomic.Int64
	// turns counts the requests that have had a slot.
	turns atomic.Uint64

	mu    sync.Mutex
	slots []*slot
}

// A slot's fields belong to the request that uses it, and otherwise to the table.
type slot struct {
	id    int
	inUse bool
	// tenancy says whose words the slot holds. If it names no chat they may be anybody's.
	tenancy
	// cleared says that it has had no request since its checkpoints were dropped.
	cleared bool
}

// A tenancy is a chat, and the end of its last turn.
type tenancy struct {
	owner  salt
	usedAt time.Time
	turn   uint64 // by the table's count
	extent extent // unless the server rewinds
}

func (t tenancy) current(idle time.Duration) bool {
	return t.owner.isChat() && time.Since(t.usedAt) < idle
}

func newSlotTable(ctx context.Context, s *server, config *launch.Model, count int) (*slotTable, error) {
	rewinds, err := s.rewinds(ctx)
	if err != nil {
		return nil, err
	}
	t := &slotTable{server: s, rewinds: rewinds, idle: config.Cache.IdleTime(), prefix: config.Cache.PublicPrefix, taken: make(chan struct{}, count)}
	for id := range count {
		t.slots = append(t.slots, &slot{id: id})
	}
	t.saved, err = newSavedChats(ctx, s, config)
	return t, err
}

// complete is server.complete for a turn of the given chat, or of none.
func (t *slotTable) complete(ctx context.Context, owner salt, r chat.Request, each func(*chat.Completion) error) (err error) {
	next := tenancy{owner: owner}
	if owner.isChat() && !t.rewinds {
		if next.extent, err = t.server.extentOf(ctx, &r); err != nil {
			return err
		}
	}
	s, err := t.await(ctx, owner)
	if err != nil {
		return err
	}
	return t.completeIn(ctx, t.server, s, next, r, func(event *chat.Completion) error {
		t.delivering.Add(1)
		defer t.delivering.Add(-1)
		return each(event)
	})
}

// test is server.complete for the node's own question. It waits its turn for as long as the server works, so that the chat whose slot it takes is saved.
func (t *slotTable) test(ctx context.Context, via *server, r chat.Request, each func(*chat.Completion) error) error {
	waiting, stop := context.WithCancelCause(ctx)
	go func() { stop(t.watchQueue(waiting)) }()
	s, err := t.take(waiting, salt{})
	if stop(nil); err != nil {
		return err
	}
	return t.completeIn(ctx, via, s, tenancy{}, r, each)
}

// watchQueue returns once no answer has made progress for the server's stall time. Phones that read slowly can hold
// every slot after the server has done with it, and the server then counts as working.
func (t *slotTable) watchQueue(ctx context.Context) error {
	for steps, steppedAt := t.server.steps.Load(), time.Now(); time.Since(steppedAt) < t.server.stall; {
		if err := sleep.For(ctx, testPause); err != nil {
			return err
		}
		heldByPhones := t.delivering.Load() == int64(cap(t.taken))
		if heldByPhones {
			t.server.progress.worked.mark()
		}
		if now := t.server.steps.Load(); now != steps || heldByPhones {
			steps, steppedAt = now, time.Now()
		}
	}
	return faultStalled
}

// use calls work with a slot that was chosen for it, and releases the slot once the server has done with all of work's requests.
// work may return more to do in the slot, for which the caller does not wait.
func (t *slotTable) use(ctx context.Context, s *slot, work func(context.Context) (afterwards func(), _ error)) error {
	var open sync.WaitGroup
	afterwards, err := work(lingerIn(ctx, &open))
	if afterwards == nil && !errors.Is(err, faultStalled) {
		t.release(s)
		return err
	}
	go func() {
		if afterwards != nil {
			afterwards()
		}
		open.Wait()
		t.release(s)
	}()
	return err
}

func (t *slotTable) completeIn(ctx context.Context, via *server, s *slot, next tenancy, r chat.Request, each func(*chat.Completion) error) error {
	return t.use(ctx, s, func(ctx context.Context) (func(), error) {
		was, err := t.handOver(ctx, s, next.owner, t.beginsWithPrefix(&r))
		if err != nil {
			return nil, err
		}
		at := placement{Slot: &s.id, Reuse: s.owner.isChat() && (t.rewinds || !s.extent.covers(next.extent.prompt))}
		s.extent.upTo = max(s.extent.upTo, next.extent.upTo)
		begun := false
		err = via.completeAndStay(ctx, at, r, func(event *chat.Completion) error {
			next.extent.note(event)
			// A request that is refused or cancelled sooner may leave the former chat's words in the slot.
			if begun = begun || hasTokens(event) || finishReason(event) != ""; begun {
				s.tenancy = next
			}
			return each(event)
		})
		s.usedAt, s.turn = time.Now(), t.turns.Add(1)
		// A chat that has seen every slot change hands between two of its turns will probably lose this one too.
		if err == nil && was.owner.isChat() && s.turn-was.turn > uint64(cap(t.taken)) {
			return t.vacate(context.WithoutCancel(ctx), s, was.size), nil
		}
		return nil, err
	})
}

// vacate returns the work of saving a slot's chat and clearing the slot, which the next chat there would otherwise wait for.
// It returns nil if that could push another chat out of the files. size is what the chat took when it was last saved.
func (t *slotTable) vacate(ctx context.Context, s *slot, size int64) func() {
	t.server.recount(ctx, s.id, &s.extent)
	save := t.saved.saveEarly(s.tenancy, size)
	if save == nil {
		return nil
	}
	return func() {
		if save(ctx, s.id) == nil {
			s.tenancy = tenancy{}
			s.cleared = t.saved.clear(ctx, s.id) == nil
		}
	}
}

// handOver leaves a slot either to the given chat, with what there is for it to reuse, or to none. It saves the chat that was there.
// If it has taken the chat from a file, it returns what that held.
func (t *slotTable) handOver(ctx context.Context, s *slot, owner salt, public bool) (contents, error) {
	t.server.recount(ctx, s.id, &s.extent)
	former, cleared := s.tenancy, s.cleared
	s.cleared = false
	if former.current(t.idle) && former.owner == owner {
		return contents{}, nil
	}
	s.tenancy = tenancy{}
	if t.saved == nil {
		return contents{}, nil
	}
	restored, err := t.saved.swap(ctx, s.id, former, cleared, owner, public)
	if restored == nil {
		return contents{}, err
	}
	s.owner, s.extent = owner, restored.extent
	return *restored, err
}

func (t *slotTable) await(ctx context.Context, owner salt) (*slot, error) {
	patience, cancel := context.WithTimeoutCause(ctx, t.server.stall, errTaken)
	defer cancel()
	return t.take(patience, owner)
}

func (t *slotTable) take(ctx context.Context, owner salt) (*slot, error) {
	select {
	case t.taken <- struct{}{}:
		return t.choose(owner), nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// choose takes the chat's own slot, or else a vacant one, or else the one whose chat has been idle longest. The caller has added to t.taken.
func (t *slotTable) choose(owner salt) *slot {
	const own, vacant, another = 0, 1, 2
	rank := func(s *slot) int {
		switch {
		case !s.current(t.idle):
			return vacant
		case s.owner == owner:
			return own
		default:
			return another
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var best *slot
	for _, s := range t.slots {
		if !s.inUse && (best == nil || rank(s) < rank(best)) {
			best = s
		}
	}
	best.inUse = true
	return best
}

// release moves a slot to the end of t.slots, which so stays in the order of last use.
func (t *slotTable) release(s *slot) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.slots = slices.DeleteFunc(t.slots, func(other *slot) bool { return other == s })
	for _, other := range t.slots {
		if !other.inUse && other.owner == s.owner { // two turns of one chat have run at once
			other.tenancy = tenancy{}
		}
	}
	t.slots, s.inUse = append(t.slots, s), false
	<-t.taken
}

func (t *slotTable) beginsWithPrefix(r *chat.Request) bool {
	return t.prefix != "" && strings.HasPrefix(string(r.Messages[0].Content.Append(nil)), t.prefix)
}

// readPublicPrefix has the server read the release's public prefix, and saves that for new chats to start from.
func (t *slotTable) readPublicPrefix(ctx context.Context) error {
	if t.prefix == "" || t.saved == nil || t.saved.public.Load() != nil {
		return nil
	}
	s, err := t.await(ctx, salt{})
	if err != nil {
		return err
	}
	r := oneToken(chat.Message{Role: chat.System, Content: &chat.Content{Text: t.prefix}}, chat.Message{Role: chat.User, Content: &chat.Content{Text: "."}})
	err = t.use(ctx, s, func(ctx context.Context) (func(), error) {
		if _, err := t.handOver(ctx, s, salt{}, false); err != nil {
			return nil, err
		}
		if err := t.server.completeAndStay(ctx, placement{Slot: &s.id}, r, func(*chat.Completion) error { return nil }); err != nil {
			return nil, err
		}
		held, err := t.server.extentOf(ctx, &r)
		if err != nil {
			return nil, err
		}
		return nil, t.saved.savePublic(context.WithoutCancel(ctx), s.id, held)
	})
	if err != nil {
		return fmt.Errorf(`reading "model.cache.public_prefix" as a system message: %w`, err)
	}
	return nil
}

// tidy erases the saved chats that have been idle for too long, until ctx ends. While questions come, each swap does that too.
// It also reads the public prefix again for a server that was restarted.
func (t *slotTable) tidy(ctx context.Context) {
	for t.saved != nil && sleep.For(ctx, max(t.idle/10, time.Second)) == nil {
		// The next round tries again after any failure.
		_ = t.readPublicPrefix(ctx)
		if !t.saved.hasExpired() {
			continue
		}
		if s, err := t.await(ctx, salt{}); err == nil {
			_ = t.use(ctx, s, func(ctx context.Context) (func(), error) {
				_, err := t.handOver(ctx, s, salt{}, false)
				return nil, err
			})
		}
	}
}

func (s *server) countSlots(ctx context.Context) (int, error) {
	var props struct {
		Slots int `json:"total_slots"`
	}
	if err := s.fetch(ctx, "/props", nil, &props); err != nil || props.Slots <= 0 {
		return 0, fmt.Errorf("it does not say how many slots it has: %w", faultError)
	}
	return props.Slots, nil
}

// oneLetter is a grammar for a prompt that is only to be read. llama.cpp samples a token all the same, and fails if that is not UTF-8.
const oneLetter = "root ::= [a-z]"

// overwriteSlot replaces the prompt in one of llama.cpp's slots. It waits if that is still at work.
func (s *server) overwriteSlot(ctx context.Context, slot int) error {
	return s.fetch(ctx, "/completion", fmt.Appendf(nil, `{"prompt":".","n_predict":0,"grammar":%q,"cache_prompt":false,"id_slot":%d}`, oneLetter, slot), new(struct{}))
}
