package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/launch"
)

// savedChats are those that llama.cpp keeps outside its slots. It saves each to a file in its working folder, which is in memory,
// ends with the server, and is hidden from the node too. So the node erases a file by having an empty slot saved over it,
// and then uses its name again.
type savedChats struct {
	server *server
	idle   time.Duration
	// limit bounds the bytes of all files, but for those that have only just been saved.
	limit int64
	// checkpoints says that the server's arguments let it keep any.
	checkpoints bool
	// public is set while publicFile holds the public prefix.
	public atomic.Pointer[contents]
	// swaps has an item for each that is running.
	swaps chan struct{}

	mu    sync.Mutex
	files []*savedFile
}

// maxSwaps bounds how far the files may pass their limit. With one swap at a time, each waits behind the reading of the last one's prompt.
const maxSwaps = 4

type savedFile struct {
	name string
	// claimed is set while one swap has the file to itself, from its choice until the server has done with it, and is then closed.
	claimed chan struct{}
	contents
}

type contents struct {
	// erased says that the file holds nothing. Otherwise tenancy says whose words it holds, if they may be used.
	erased bool
	tenancy
	size int64
	// abandonedAt is when the node gave up on a request that the server may yet carry out. The file is left alone meanwhile.
	abandonedAt time.Time
}

func (f *savedFile) free() bool { return f.claimed == nil && time.Since(f.abandonedAt) >= abandonedFor }

// newSavedChats returns nil for a server that does not save slots. llama.cpp does not if it has a projector.
func newSavedChats(ctx context.Context, s *server, config *launch.Model) (*savedChats, error) {
	c := &savedChats{server: s, idle: config.Cache.IdleTime(), limit: config.Cache.Bytes(), swaps: make(chan struct{}, maxSwaps)}
	c.checkpoints = config.KeepsCheckpoints()
	err := c.erase(ctx, 0, []*savedFile{c.claimFor(tenancy{})})
	if declined(err) {
		return nil, nil
	}
	return c, err
}

// swap saves a slot's former chat, and puts in what was saved of the next, or else the public prefix if that is wanted.
// It returns what it has put in, or nil. A step that fails costs only a chat's entry, so the only errors are a stall and ctx's end.
func (c *savedChats) swap(ctx context.Context, slot int, former tenancy, cleared bool, next salt, public bool) (restored *contents, err error) {
	select {
	case c.swaps <- struct{}{}:
		defer func() { <-c.swaps }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// The server would carry out a request that was given up at some later time, on whatever the slot then holds.
	ctx = context.WithoutCancel(ctx)
	own := c.claimOwn(next)
	if former.current(c.idle) {
		err = c.write(ctx, slot, c.claimFor(former), contents{tenancy: former})
	}
	if !errors.Is(err, faultStalled) {
		err = c.erase(ctx, slot, c.claimSurplus())
	}
	switch prefix := c.public.Load(); {
	case errors.Is(err, faultStalled):
	case own != nil:
		if err = c.restore(ctx, slot, cleared, own.name); err == nil {
			restored = new(own.contents)
		}
	case next.isChat() && public && prefix != nil:
		if err = c.restore(ctx, slot, cleared, publicFile); err == nil {
			restored = prefix
		}
		c.public.Store(restored)
	}
	if own != nil {
		c.release(own, contents{size: own.size}, err) // so the next save takes its place
	}
	if errors.Is(err, faultStalled) {
		return nil, err
	}
	return restored, nil
}

// saveEarly claims a file for a chat, so that its next turn waits for it, and returns the work of saving it there, which the caller must do.
// It returns nil unless a swap could begin at once, and the files have room for twice the chat's last size.
func (c *savedChats) saveEarly(chat tenancy, size int64) func(ctx context.Context, slot int) error {
	if !chat.current(c.idle) || c.used()+2*size > c.limit {
		return nil
	}
	select {
	case c.swaps <- struct{}{}:
	default:
		return nil
	}
	f := c.claimFor(chat)
	return func(ctx context.Context, slot int) error {
		defer func() { <-c.swaps }()
		if err := c.write(ctx, slot, f, contents{tenancy: chat}); err != nil {
			return err
		}
		_ = c.erase(ctx, slot, c.claimSurplus()) // The next swap tries again.
		return nil
	}
}

// used returns the bytes of the files that hold a chat.
func (c *savedChats) used() (bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		if f.current(c.idle) {
			bytes += f.size
		}
	}
	return bytes
}

func (c *savedChats) find(match func(*savedFile) bool) *savedFile {
	if i := slices.IndexFunc(c.files, match); i >= 0 {
		return c.files[i]
	}
	return nil
}

// claimOwn returns a chat's file, or nil. It waits for one that is being saved, so the caller must have no other claim.
func (c *savedChats) claimOwn(owner salt) *savedFile {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		f := c.find(func(f *savedFile) bool { return f.owner == owner && f.current(c.idle) })
		if f == nil {
			return nil
		}
		released := f.claimed
		if released == nil {
			f.claimed = make(chan struct{})
			return f
		}
		c.mu.Unlock()
		<-released
		c.mu.Lock()
	}
}

// claimFor returns a file to save a chat to: one that has an older state of that chat, or is of no use, or is new.
func (c *savedChats) claimFor(chat tenancy) *savedFile {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := cmp.Or(
		c.find(func(f *savedFile) bool { return f.free() && f.owner == chat.owner }),
		c.find(func(f *savedFile) bool { return f.free() && !f.current(c.idle) && !f.erased }),
		c.find(func(f *savedFile) bool { return f.free() && f.erased }),
	)
	if f == nil {
		f = &savedFile{name: "chat-" + strconv.Itoa(len(c.files))}
		c.files = append(c.files, f)
	}
	f.claimed, f.tenancy = make(chan struct{}), chat
	return f
}

// claimSurplus returns the files to erase: those of no use, and the least recent of the others if they do not fit.
func (c *savedChats) claimSurplus() (surplus []*savedFile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slices.SortFunc(c.files, func(a, b *savedFile) int { return b.usedAt.Compare(a.usedAt) })
	room := c.limit
	for _, f := range c.files {
		if !f.free() {
			room -= f.size
		}
	}
	for _, f := range c.files {
		switch {
		case f.erased || !f.free():
		case f.current(c.idle) && f.size <= room:
			room -= f.size
		default:
			f.claimed, surplus = make(chan struct{}), append(surplus, f)
		}
	}
	return surplus
}

// release ends a claim, after a request that has ended in err.
func (c *savedChats) release(f *savedFile, now contents, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		now = contents{size: f.size}
	}
	if errors.Is(err, faultStalled) {
		now.abandonedAt = time.Now()
	}
	close(f.claimed)
	f.claimed, f.contents = nil, now
}

func (c *savedChats) hasExpired() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.find(func(f *savedFile) bool { return f.free() && !f.erased && !f.current(c.idle) }) != nil
}

// write saves a slot to a file, and releases that.
func (c *savedChats) write(ctx context.Context, slot int, f *savedFile, as contents) (err error) {
	as.size, err = c.act(ctx, slot, "save", f.name)
	c.release(f, as, err)
	return err
}

// erase empties and releases some files. It empties the slot too.
func (c *savedChats) erase(ctx context.Context, slot int, files []*savedFile) (err error) {
	if len(files) > 0 {
		_, err = c.act(ctx, slot, "erase", "")
	}
	for _, f := range files {
		if err == nil {
			err = c.write(ctx, slot, f, contents{erased: true})
		} else {
			c.release(f, contents{size: f.size}, nil)
		}
	}
	return err
}

// clear drops a slot's checkpoints of its earlier states, which it has for a model with a sliding window or a recurrent state. Restoring leaves
// the former chat's there, and the server would go back to one of them as if it were the next chat's. A new prompt drops them.
func (c *savedChats) clear(ctx context.Context, slot int) error {
	if !c.checkpoints {
		return nil
	}
	return c.server.overwriteSlot(ctx, slot)
}

func (c *savedChats) restore(ctx context.Context, slot int, cleared bool, file string) (err error) {
	if !cleared {
		err = c.clear(ctx, slot)
	}
	if err == nil {
		_, err = c.act(ctx, slot, "restore", file)
	}
	return err
}

const publicFile = "public"

func (c *savedChats) savePublic(ctx context.Context, slot int, held extent) error {
	_, err := c.act(ctx, slot, "save", publicFile)
	if err == nil {
		c.public.Store(&contents{tenancy: tenancy{extent: held}})
	}
	return err
}

// act has the server save, restore or erase a slot, and returns how many bytes it has written.
func (c *savedChats) act(ctx context.Context, slot int, action, file string) (int64, error) {
	var result struct {
		Written int64 `json:"n_written"`
	}
	err := c.server.fetch(ctx, fmt.Sprintf("/slots/%d?action=%s", slot, action), fmt.Appendf(nil, `{"filename":%q}`, file), &result)
	if err == nil && action == "save" && result.Written == 0 { // which is all that it says of a full folder
		return 0, faultError
	}
	return result.Written, err
}
