package monitor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/dial"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/patient"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

const viewTimeout = 3 * time.Second

// An offer is what one relay says the log is.
type offer struct {
	relay    string
	log      tiles.Client
	view     *view.View
	snapshot *view.Snapshot // nil if err is not
	err      error
	// note is the relay's checkpoint with every cosignature, unchecked, and logDown its mirror.LogDownHeader. Either may be empty.
	note    []byte
	logDown string
	// answered is its mirror.AnsweredHeader.
	answered bool
}

// NewClient returns a client for the relays of a trust root.
func NewClient(root *trustroot.Root) *http.Client {
	return &http.Client{
		Transport: patient.Transport{Transport: &http.Transport{
			TLSClientConfig:     &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: root.CertPool()},
			DialContext:         dial.Context,
			MaxIdleConnsPerHost: tiles.Parallel, IdleConnTimeout: time.Minute,
		}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// askRelays asks every server that may show a phone a view. Each serves the log too, under /log/ in place of /v1/view.
func askRelays(ctx context.Context, client *http.Client, root *trustroot.Root) []*offer {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	var offers []*offer
	var wg sync.WaitGroup
	viewPath, query, _ := strings.Cut(view.Memory{}.Path(root), "?")
	var relays []string
	for _, region := range root.Regions() {
		relays = slices.Concat(relays, region.FullRelays(), region.Views)
	}
	for _, relay := range relays {
		viewURL, ownQuery, _ := strings.Cut(trustroot.At(relay, viewPath), "?")
		views := tiles.Client{HTTP: client, Prefix: viewURL}
		o := &offer{relay: relay, log: tiles.Client{HTTP: client, Prefix: strings.TrimSuffix(viewURL, viewPath) + "/log/"}}
		offers = append(offers, o)
		wg.Go(func() {
			var data []byte
			_, data, o.err = views.Get(ctx, "?"+strings.TrimPrefix(ownQuery+"&"+query, "&"), view.MaxSize)
			if o.err != nil {
				return
			}
			if o.view, o.err = view.Parse(data); o.err == nil {
				o.snapshot, o.err = view.Follow(root, checkpoint.Cosigned{}, o.view)
			}
		})
	}
	wg.Wait()
	if len(offers) == 0 {
		return []*offer{{relay: strings.Join(root.Relays, ", "), err: errors.New(`it only forwards, and the trust root lists no "views"`)}}
	}
	return offers
}

// askForNotes fills in the note of each offer that verified.
func askForNotes(ctx context.Context, offers []*offer) {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, o := range best(offers) {
		wg.Go(func() {
			if header, note, err := o.log.Get(ctx, "checkpoint", checkpoint.MaxNoteSize); err == nil {
				o.note, o.logDown, o.answered = note, header.Get(mirror.LogDownHeader), header.Get(mirror.AnsweredHeader) == "1"
			}
		})
	}
	wg.Wait()
}

// best returns the offers that verified, newest first.
func best(offers []*offer) []*offer {
	var good []*offer
	for _, o := range offers {
		if o.err == nil {
			good = append(good, o)
		}
	}
	slices.SortStableFunc(good, func(a, b *offer) int {
		return cmp.Or(cmp.Compare(b.view.Checkpoint.Size, a.view.Checkpoint.Size), b.snapshot.Time().Compare(a.snapshot.Time()))
	})
	return good
}

// Newest asks the relays for the log's newest manifest, with the trust root in force.
// If the shipped root names the relays' TLS authorities, it also trusts later ones that it is given, in PEM.
func Newest(ctx context.Context, shipped *trustroot.Root, laterAuthorities ...[]byte) (*view.Snapshot, error) {
	dialling := *shipped
	if dialling.TLSRoots != "" {
		dialling.TLSRoots += "\n" + string(slices.Concat(laterAuthorities...))
	}
	client := NewClient(&dialling)
	defer client.CloseIdleConnections()
	offers := askRelays(ctx, client, shipped)
	if good := best(offers); len(good) > 0 {
		return good[0].snapshot, nil
	}
	var err error
	for _, o := range offers {
		err = errors.Join(err, fmt.Errorf("relay %s: %w", o.relay, o.err))
	}
	return nil, err
}
