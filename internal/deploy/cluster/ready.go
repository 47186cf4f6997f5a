package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
)

// Await calls check until it succeeds. If ctx ends first, it returns the last failure.
func Await(ctx context.Context, check func() error) error {
	var last error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		if sleep.For(ctx, 50*time.Millisecond) != nil {
			return last
		}
	}
}

// PublishFirst publishes a release if the log has none. The controller assigns it to every seat.
// It also sees to it that the fleet has an approval.
func (c *Cluster) PublishFirst(ctx context.Context, binaryFile string, nodeConfig []byte) error {
	status, err := c.awaitLog(ctx)
	if err != nil {
		return err
	} else if len(status.Releases) > 0 {
		return c.approve(ctx)
	}
	binary, err := os.ReadFile(binaryFile)
	if err != nil {
		return err
	}
	if _, _, err := c.operator.Publish(ctx, binary, nodeConfig, ""); err != nil {
		return fmt.Errorf("publishing the first release: %w", err)
	}
	return nil
}

// awaitLog returns the controller's status.
func (c *Cluster) awaitLog(ctx context.Context) (api.Status, error) {
	status, err := c.operator.Status(ctx)
	if err != nil {
		err = errors.Join(fmt.Errorf("waiting for the log: %w", err), c.AllReady())
	}
	return status, err
}

// FoundLives ends life 0 of a ledger that an earlier release has stored, and waits until every shard has a later life.
// All servers must run this release.
func (c *Cluster) FoundLives(ctx context.Context) error {
	return Await(ctx, func() error {
		status, err := c.operator.Status(ctx)
		if err != nil || status.Ledger == nil {
			return err
		}
		if status.Ledger.Upgrade != nil {
			if _, err := c.operator.FoundLives(ctx); err != nil {
				return err
			}
		}
		return status.Ledger.Trusting()
	})
}

// AwaitHealthy waits until every server is ready, every seat is live that the operator has not taken out and that does not rest,
// and every gateway has reached those seats.
func (c *Cluster) AwaitHealthy(ctx context.Context) error {
	return Await(ctx, func() error {
		if err := c.AllReady(); err != nil {
			return err
		}
		status, err := c.operator.Status(ctx)
		if err := errors.Join(err, SeatsServe(status)); err != nil {
			return err
		}
		return c.allReach(ctx, status)
	})
}

// SeatsServe fails unless every seat is live and well that the operator has not taken out, and every pool is open.
func SeatsServe(status api.Status) error {
	if len(status.Failing) > 0 {
		return fmt.Errorf("%d live seats are failing", len(status.Failing))
	}
	for seat, why := range status.NotLive {
		if why != api.Retired && why != api.HeldOut && why != api.OffShift && why != api.Resting {
			return fmt.Errorf("%d of %d seats are live; seat %d: %s", status.Live, status.Seats, seat, why)
		}
	}
	if i := slices.IndexFunc(status.Pools, func(p api.PoolStatus) bool { return p.Closed }); i >= 0 {
		return fmt.Errorf("pool %s is closed", status.Pools[i].Name)
	}
	return nil
}

// allReach returns why some gateway that runs here reaches fewer than its region's live seats. A gateway that
// started before the fleet is ready without them, and a phone that came too soon would pay redraws.
func (c *Cluster) allReach(ctx context.Context, status api.Status) error {
	for _, m := range c.machines() {
		if m.Role != mtls.Gateway {
			continue
		}
		reached, err := c.gauge(ctx, m, "blindlot_gateway_seats_connected")
		if err != nil {
			return fmt.Errorf("%s: %w", m.Name, err)
		} else if live := liveIn(status, m.Region); int(reached) < live {
			return fmt.Errorf("%s reaches %v of %d live seats", m.Name, reached, live)
		}
	}
	return nil
}

// gauge reads a server's metric that has no labels.
func (c *Cluster) gauge(ctx context.Context, m topology.Machine, name string) (float64, error) {
	metrics, err := c.askAdmin(ctx, m, "/metrics")
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return strconv.ParseFloat(value, 64)
}

// AllReady returns why some server that runs here is not ready.
func (c *Cluster) AllReady() error {
	for _, m := range c.machines() {
		if err := c.Ready(m); err != nil {
			return err
		}
	}
	return nil
}

// Ready returns why a server is not ready.
func (c *Cluster) Ready(m topology.Machine) error {
	_, err := c.askAdmin(context.Background(), m, "/readyz")
	if _, running := c.PID(m.Name); err != nil && !running {
		return fmt.Errorf("%s is not running: %s", m.Name, LastWords(c.opts.Folder, m.Name))
	} else if err != nil {
		return fmt.Errorf("%s is not ready: %w", m.Name, err)
	}
	return nil
}

func (c *Cluster) askAdmin(ctx context.Context, m topology.Machine, path string) (string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.AdminAddr()+path, nil)
	if err != nil {
		return "", err
	}
	resp, err := c.admin.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	if err == nil && resp.StatusCode != http.StatusOK {
		return "", errors.New(strings.TrimSpace(string(body)))
	}
	return string(body), err
}

// TryQuestion asks each model one in each region, as a new phone would. A node that rejects it or cuts its answer short, as one that
// fronts a model server may, has still shown that the way is open.
// It reads at most enough bytes of the answer, since a model may take minutes over the whole. If enough is 0,
// the node's sign of life will do, since a model may also reason for that long before its first word.
func (c *Cluster) TryQuestion(ctx context.Context, enough int64) (err error) {
	regions := c.opts.Topology.Table().Pools.Regions()
	if regions == nil {
		regions = []string{""}
	}
	for _, region := range regions {
		err = cmp.Or(err, c.tryRegion(ctx, region, enough))
	}
	return err
}

func (c *Cluster) tryRegion(ctx context.Context, region string, enough int64) error {
	cfg, err := c.deviceIn(region)
	if err != nil {
		return err
	}
	opts := blindlot.Options{Storage: blindlot.MemoryStorage()}
	// A new account spares the quota of the one in device.json. Only a folder that signs its own accounts can make one.
	if accounts, err := c.opts.Folder.Accounts(); err == nil && c.opts.Topology.Accounts == nil {
		opts.AccountToken = func(context.Context) (string, error) {
			return accounts.Mint("up-"+rand.Text(), time.Now().Add(time.Hour))
		}
	}
	client, err := blindlot.New(cfg, opts)
	if err != nil {
		return err
	}
	defer client.Close()
	models := []string{""}
	if len(c.opts.Topology.Pools) > 0 {
		models, err = client.Models(ctx)
	}
	for _, model := range models {
		err = cmp.Or(err, tryModel(blindlot.WithModel(ctx, model), client, enough))
	}
	return err
}

func tryModel(ctx context.Context, client *blindlot.Client, enough int64) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var trace blindlot.Trace
	answer, err := client.Stream(blindlot.WithTrace(ctx, &trace), []byte("ready?"))
	if err != nil && ctx.Err() != nil && enough == 0 && trace.Model > 0 {
		return nil
	}
	if err == nil {
		defer answer.Close()
		if _, err = io.CopyN(io.Discard, answer, enough); errors.Is(err, io.EOF) {
			return nil
		}
	}
	if err != nil && !errors.Is(err, blindlot.Rejected) && !errors.Is(err, blindlot.Truncated) && !errors.Is(err, blindlot.EmptyAnswer) {
		return fmt.Errorf("a question fails: %w", err)
	}
	return nil
}
