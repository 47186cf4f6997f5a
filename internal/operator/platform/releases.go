package platform

import (
	"context"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/wire/problem"
)

// releases is a cache of the releases that the platform was ordered to run. Each
// is a folder, named by its measurement, with the binary and its log entry.
type releases struct {
	dir, zone  string
	sending    *api.Uploads // has a place for each other platform that may download at once
	controller *api.Client
	log        *slog.Logger
	news       chan<- struct{} // nudged when a fetch ends
	arrived    chan<- struct{} // and this one if it succeeded

	mu     sync.Mutex
	images map[attest.Measurement]*Image // nil while one is being fetched
	// failures says why the last try for each wanted release failed.
	failures map[attest.Measurement]error
}

func newReleases(cfg Config, controller *api.Client, log *slog.Logger, news, arrived chan<- struct{}) *releases {
	return &releases{
		dir: filepath.Join(string(cfg.DataDir), "releases"), zone: cfg.Zone, sending: &api.Uploads{Most: maxUploads}, controller: controller, log: log,
		news: news, arrived: arrived, images: map[attest.Measurement]*Image{}, failures: map[attest.Measurement]error{},
	}
}

// image returns a release, or nil while it is being fetched.
func (r *releases) image(ctx context.Context, m attest.Measurement) *Image {
	r.mu.Lock()
	defer r.mu.Unlock()
	image, known := r.images[m]
	if !known {
		r.images[m] = nil
		go r.obtain(ctx, m)
	}
	return image
}

// fetching reports whether a wanted release is missing, also between two tries, and why a try failed if one did.
func (r *releases) fetching() (missing bool, failure string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, err := range r.failures {
		return true, err.Error()
	}
	return slices.Contains(slices.Collect(maps.Values(r.images)), nil), ""
}

// forgetFailures forgets those of releases that are not wanted.
func (r *releases) forgetFailures(wanted map[attest.Measurement]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.failures, func(m attest.Measurement, _ error) bool { return !wanted[m] })
}

func (r *releases) obtain(ctx context.Context, m attest.Measurement) {
	image, err := r.open(m)
	if err != nil {
		if err = r.fetch(ctx, m); err == nil {
			image, err = r.open(m)
		}
	}
	if err != nil && ctx.Err() == nil {
		r.log.Warn("could not fetch a release", "release", m, "error", err)
		time.Sleep(time.Second)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if image == nil {
		delete(r.images, m)
		r.failures[m] = err
	} else {
		delete(r.failures, m)
		r.images[m] = image
		nudge(r.arrived)
	}
	nudge(r.news)
}

func (r *releases) paths(m attest.Measurement) (entry, binary string) {
	return filepath.Join(r.dir, m.String(), "entry"), filepath.Join(r.dir, m.String(), programName)
}

// open returns the cached copy of a release, if it is whole.
func (r *releases) open(m attest.Measurement) (*Image, error) {
	entryPath, binaryPath := r.paths(m)
	entry, err := os.ReadFile(entryPath)
	if err != nil {
		return nil, err
	}
	release, err := api.ParseRelease(entry, m)
	if err != nil {
		return nil, err
	}
	binary, err := os.Open(binaryPath)
	if err != nil {
		return nil, err
	}
	defer binary.Close()
	if _, err := io.Copy(io.Discard, api.Checked(binary, release.Binary)); err != nil {
		return nil, err
	}
	return &Image{Binary: binaryPath, Config: release.Config}, nil
}

func (r *releases) fetch(ctx context.Context, m attest.Measurement) error {
	release, err := r.controller.Release(ctx, m)
	if err != nil {
		return err
	}
	entry, err := logentry.Marshal(release)
	if err != nil {
		return err
	}
	entryPath, binaryPath := r.paths(m)
	if err := durable.MkdirAll(filepath.Dir(entryPath)); err != nil {
		return err
	}
	err = r.controller.Download(ctx, api.Wanted{Release: m, Zone: r.zone}, release.Binary, func(binary io.Reader) error {
		return durable.WriteFrom(binaryPath, binary, 0o500)
	})
	if err != nil {
		return err
	}
	return durable.WriteFile(entryPath, entry, 0o600)
}

// maxUploads leaves most of a platform's link to its nodes.
const maxUploads = 2

// send gives another platform a release's binary.
func (r *releases) send(w http.ResponseWriter, req *http.Request) {
	m, err := attest.ParseMeasurement(req.PathValue("measurement"))
	if err != nil {
		respond.Problem(w, problem.New(problem.Malformed, "%v", err))
		return
	}
	_, binary := r.paths(m)
	api.SendBinary(w, req, binary, r.sending)
}

// recheck makes the next use of image check its files, and fetch them again if
// they have changed.
func (r *releases) recheck(image *Image) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for m, cached := range r.images {
		if cached == image {
			delete(r.images, m)
		}
	}
}

// spareReleases is how many unused releases a platform keeps, for a quick way back.
const spareReleases = 2

// keepOnly drops the other releases, but for those that were last wanted.
func (r *releases) keepOnly(keep map[attest.Measurement]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var unused []fs.FileInfo
	folders, _ := os.ReadDir(r.dir) // no folder, nothing to drop
	for _, folder := range folders {
		m, nameErr := attest.ParseMeasurement(folder.Name())
		info, err := folder.Info()
		switch {
		case nameErr != nil || err != nil:
		case keep[m]:
			_ = os.Chtimes(filepath.Join(r.dir, folder.Name()), time.Time{}, time.Now()) // at worst it is fetched again
		default:
			unused = append(unused, info)
		}
	}
	slices.SortFunc(unused, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, folder := range unused[min(spareReleases, len(unused)):] {
		m, _ := attest.ParseMeasurement(folder.Name())
		delete(r.images, m)
		_ = os.RemoveAll(filepath.Join(r.dir, folder.Name())) // tried again with the next orders
	}
}
