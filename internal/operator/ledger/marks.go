package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/link"
)

const (
	// linkName is the ALPN name of a spender's link, which starts with a core.Showing.
	linkName = link.Protocol + "+ledger/4"
	// lastLinkName is that of a link to or from the last release, which has a brief showing and no replacements' IDs.
	lastLinkName = link.Protocol + "+ledger/3"
	// marksFile is in a spender's data folder, and has the marks that it last saw, by shard.
	marksFile = "ledger-marks"
	// saveMarksEvery bounds what a spender that crashes forgets.
	saveMarksEvery = time.Second
	// showGrace is how long a starting replica waits for other spenders once enough have come. Each dials every watchInterval.
	showGrace = 3 * watchInterval
)

type marksByShard map[uint16][core.MaxReplicas]core.Sighting

func (s *shard) marks() (marks [core.MaxReplicas]core.Sighting) {
	for i, r := range s.remotes {
		marks[i] = r.sighting()
	}
	return marks
}

// readMarks returns the marks in a spender's folder. Other spenders have them too, so it does without any that it cannot read.
func (c *Client) readMarks(dir string) (marks marksByShard) {
	data, err := summed.Read(filepath.Join(dir, marksFile))
	if err == nil {
		err = json.Unmarshal(data, &marks)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Warn("cannot read the ledger's marks", "error", err)
		return nil
	}
	return marks
}

// keepMarks stores the marks as they change, and once more when the client is closed.
func (c *Client) keepMarks(dir string) {
	var saved marksByShard
	for running, failing := true, false; running; {
		running = sleep.For(c.life, saveMarksEvery) == nil
		marks := marksByShard{}
		for id, s := range c.known.Load().shards {
			marks[id] = s.marks()
		}
		if maps.Equal(marks, saved) {
			continue
		}
		data, _ := json.Marshal(marks) // numbers always encode
		err := errors.Join(durable.MkdirAll(dir), summed.Write(filepath.Join(dir, marksFile), data, 0o600))
		if err == nil {
			saved = marks
		} else if !failing {
			c.log.Warn("cannot store the ledger's marks", "error", err)
		}
		failing = err != nil
	}
}

// afterGrace takes a step after each event, once spenders have had time to reach every replica.
func (s *server) afterGrace(ctx context.Context, event <-chan struct{}, step func(*core.Replica)) {
	for {
		select {
		case <-event:
			if sleep.For(ctx, showGrace) == nil {
				s.store.with(step)
			}
		case <-ctx.Done():
			return
		}
	}
}
