package api

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// A DirectoryQuery asks where seats' nodes listen.
type DirectoryQuery struct {
	Sender
	// Since is the Version of the last Directory that the caller got from any leader, or zero.
	// A gateway of release 3c689641 leaves it out, and is answered with the list of places alone.
	Since *uint64 `json:"since,omitempty"`
}

// A Directory holds every place that the caller lacks, and perhaps others.
type Directory struct {
	Version uint64  `json:"version"`
	Places  []Place `json:"places"`
}

// UnmarshalJSON also reads the reply of a leader of release 3c689641, which is the list of all places.
func (d *Directory) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("[")) {
		return json.Unmarshal(data, &d.Places)
	}
	type plain Directory
	return json.Unmarshal(data, (*plain)(d))
}

// A toldVersion is the directory's version in the reply to a report.
type toldVersion struct {
	version uint64
	at      time.Time
}

// Directory returns the place of each seat that the leader has heard from. It may
// not have heard from all, so merge the result into what is already known.
func (c *Client) Directory(ctx context.Context) ([]Place, error) {
	d, err := c.directorySince(ctx, 0)
	return d.Places, err
}

// DirectoryChanges is Directory, less what its own earlier calls have returned. It asks nobody while the
// replies to Report show that nothing has changed. Calls must come one at a time.
func (c *Client) DirectoryChanges(ctx context.Context) ([]Place, error) {
	told := c.toldDirectory.Load()
	if told != nil && c.heldDirectory != 0 && told.version == c.heldDirectory && time.Since(told.at) < 2*servertiming.GatewayReport {
		return nil, nil
	}
	d, err := c.directorySince(ctx, c.heldDirectory)
	if err == nil {
		c.heldDirectory = d.Version
	}
	return d.Places, err
}

func (c *Client) directorySince(ctx context.Context, version uint64) (Directory, error) {
	return call[Directory](ctx, c, "directory", DirectoryQuery{Sender{c.Zone}, &version}, readPatience)
}
