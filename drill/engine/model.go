package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/model"
	"larchmere.example/blindlot/internal/testkit/mockvllm"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/launch"
)

// In a workload whose nodes front a model, each node runs the product's own engine, and its platform launches the mock of vLLM beside it.
// The mock makes the answer from the messages that reach it. So a right answer shows that the whole chat went through the engine.

// ServeCommand is the first argument of a model server. The others are vLLM's.
const ServeCommand = "serve"

// modelOptions names the file in the model's folder that holds the mock's Config.
const modelOptions = "drill.json"

// WriteModel fills the folder of a model whose servers have the given Fleet and Seats.
func WriteModel(folder string, cfg Config) error {
	options, _ := json.Marshal(cfg) // plain data always encodes
	return errors.Join(os.MkdirAll(folder, 0o755), mockvllm.WriteModel(folder), os.WriteFile(filepath.Join(folder, modelOptions), options, 0o644))
}

// Model returns the "model" section of a node's configuration. It passes the checks of a production fleet.
func Model(server, folder launch.File, slots int) *launch.Model {
	args := "--uds {socket} --mm-processor-cache-gb 0 --enable-prompt-tokens-details --max-num-seqs " + strconv.Itoa(slots+1)
	return &launch.Model{
		Server: server, Files: []launch.File{folder}, Env: []string{"VLLM_XGRAMMAR_CACHE_MB=0"}, MaxTokens: mostTokens,
		Args: append([]string{ServeCommand, folder.Path}, strings.Fields(args)...),
	}
}

// mostTokens lies above any workload's, so that no answer is cut short.
const mostTokens = 1 << 16

// ServeModel is the whole life of a model server that a platform has launched with Model's arguments.
func ServeModel(args []string) error {
	var cfg Config
	socket := args[slices.Index(args, "--uds")+1]
	options, err := os.ReadFile(filepath.Join(args[1], modelOptions))
	if err := errors.Join(err, json.Unmarshal(options, &cfg)); err != nil {
		return err
	}
	// A model server is told nothing of its seat, but the platform names the folder of the sockets after it.
	var machine, seat uint64
	if _, err := fmt.Sscanf(filepath.Base(filepath.Dir(filepath.Dir(socket))), "blindlot-%x-%d", &machine, &seat); err != nil {
		return fmt.Errorf("the socket %s names no seat: %w", socket, err)
	}
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return err
	}
	return http.Serve(listener, NewModelServer(cfg, uint32(seat)))
}

// NewModelServer returns the mock of vLLM behind one seat.
func NewModelServer(cfg Config, seat uint32) http.Handler {
	return &mockvllm.Server{Script: newScript(cfg, seat).answer}
}

// A script is the model behind one seat.
type script struct {
	seat      uint32
	factor    float64
	cache     *cache
	simulated bool
}

func newScript(cfg Config, seat uint32) *script {
	return &script{seat, cfg.Fleet.TimeFactor(int(seat), cfg.Seats), newCache(cfg.Fleet.CacheMiB), cfg.Simulated}
}

// answer leaves the node's own questions to the mock.
func (s *script) answer(ctx context.Context, received time.Time, salt string, messages []json.RawMessage) (tokens []string, step time.Duration) {
	asked := make(Chat, len(messages))
	for i, m := range messages {
		if chat.Decode(m, &asked[i]) != nil {
			return nil, 0
		}
	}
	spec, err := asked[len(asked)-1].spec()
	if err != nil {
		return nil, 0
	}
	p := prompt{sha256.Sum256([]byte(salt)), asked.digests(), asked.Reading(0).Bytes}
	cached, _ := s.cache.look(p)
	first, _ := spec.After(asked.Reading(cached)).Times(s.factor, 0)
	head := tokenHead{seat: s.seat, cached: cached, step: time.Duration(float64(spec.Generation) * s.factor / float64(spec.tokens()))}
	text := modelText(spec, p.digests[len(asked)-1])
	if sleep(ctx, received.Add(first), s.simulated) == nil {
		s.cache.add(p)
	}
	head.at = time.Now()
	return head.tokens(text), head.step
}

// A Noted is the product's engine, with the notes that the checker needs of each question that a node opens.
type Noted struct {
	*model.Engine
	notes *Engine
}

// NewNoted starts the engine of a node that fronts a model.
func NewNoted(cfg Config, c node.Config, boot launch.Boot) (*Noted, error) {
	notes, err := New(cfg, boot.Seat)
	if err != nil {
		return nil, err
	}
	fronted, err := model.Connect(context.Background(), boot, c.Model, c.Slots)
	return &Noted{fronted, notes}, err
}

// NewNotedVia is NewNoted for a simulated fleet, whose model server is reached by dial.
func NewNotedVia(cfg Config, seat uint32, server *launch.Model, slots int, dial model.Dial) (*Noted, error) {
	notes, err := New(cfg, seat)
	if err != nil {
		return nil, err
	}
	fronted, err := model.ConnectVia(context.Background(), server, slots, dial)
	return &Noted{fronted, notes}, err
}

// Answer implements node.Engine.
func (n *Noted) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	e, start := n.notes, time.Now()
	e.dieIfDefective()
	var spec Spec // zero for a body that is none of the drill's, which the checker reports
	if at := bytes.LastIndex(q.Body, marker); at >= 0 {
		spec, _ = Message{Content: string(q.Body[at:min(at+specTextSize, len(q.Body))])}.spec()
	}
	_, service := spec.Times(e.factor, 0)
	if err := e.noteOpened(q, &record.Opened{Question: spec.ID, At: time.Duration(start.UnixNano()), Service: service}); err != nil {
		return err
	}
	return e.hold(spec, start.Add(service), func() error { return n.Engine.Answer(ctx, q, a) })
}
