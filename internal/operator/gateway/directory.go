package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/verify/attest"
)

const directoryVersion = 1

// A directory knows where seats' nodes listen. It keeps a copy on disk, so that a
// gateway can restart while the controller is down. A wrong address misleads
// nobody, since a node's certificate names its seat.
type directory struct {
	path    string
	control *api.Client
	peers   *peerDirectories
	log     *slog.Logger
	stored  storedDirectory
	changed bool        // since the table of seats last took the addresses
	unsaved chan []byte // the newest content for the file, which waits for keepSaved
}

type storedDirectory struct {
	Version int                    `json:"version"`
	Addrs   map[attest.Seat]string `json:"addrs"`
}

func newDirectory(dir config.Path, control *api.Client, log *slog.Logger) *directory {
	d := &directory{path: filepath.Join(string(dir), "directory.json"), control: control, log: log, changed: true, unsaved: make(chan []byte, 1)}
	data, err := os.ReadFile(d.path)
	if err == nil {
		err = json.Unmarshal(data, &d.stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the stored directory is unreadable, and will be fetched again", "error", err)
	}
	if err != nil || d.stored.Version != directoryVersion || d.stored.Addrs == nil {
		d.stored = storedDirectory{directoryVersion, map[attest.Seat]string{}}
	}
	return d
}

// fetch adds what the controller knows, and reports whether that has answered.
func (d *directory) fetch(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	places, err := d.control.DirectoryChanges(ctx)
	if err != nil {
		return false // the mirror reports a log that is down
	}
	d.learn(places)
	return true
}

// fill takes a peer's word for the seats that have no address.
func (d *directory) fill(places []api.Place) {
	d.learn(slices.DeleteFunc(places, func(p api.Place) bool { return d.stored.Addrs[p.Seat] != "" }))
}

func (d *directory) learn(places []api.Place) {
	changed := false
	for _, p := range places {
		if p.Addr != "" && d.stored.Addrs[p.Seat] != p.Addr {
			d.stored.Addrs[p.Seat], changed = p.Addr, true
		}
	}
	if !changed {
		return
	}
	d.changed = true
	data, _ := json.Marshal(d.stored) // Numbers and strings always encode.
	select {
	case <-d.unsaved:
	default:
	}
	d.unsaved <- data
}

// keepSaved writes the copy until close is called. A disk that hangs thus keeps no seat out of reach.
func (d *directory) keepSaved() {
	for data := range d.unsaved {
		if err := economy.Blocking(func() error { return durable.WriteFile(d.path, data, 0o600) }); err != nil {
			d.log.Warn("the directory was not stored", "error", err)
		}
	}
}

func (d *directory) close() { close(d.unsaved) }
