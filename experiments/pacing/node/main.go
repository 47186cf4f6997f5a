// Command node is the real node with an engine that costs nothing, for the benchmark in the
// folder above. A question starts with its times to first output and to the end, in milliseconds.
package main

import (
	"context"
	"encoding/binary"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/alarm"
	"larchmere.example/blindlot/internal/wire/launch"
)

type engine struct{}

// Answer writes the time of each flush, so that the driver can time the chunk.
func (engine) Answer(ctx context.Context, q *node.Question, a node.Answer) error {
	start := time.Now()
	first := time.Duration(binary.BigEndian.Uint32(q.Body)) * time.Millisecond
	whole := time.Duration(binary.BigEndian.Uint32(q.Body[4:])) * time.Millisecond
	if err := alarm.Until(ctx, start.Add(first)); err != nil {
		return err
	}
	return a.Pull(func(dst []byte) ([]byte, bool) {
		now := time.Now()
		return binary.BigEndian.AppendUint64(dst, uint64(now.UnixNano())), now.Sub(start) >= whole
	})
}

func main() { node.Main(func(node.Config, launch.Boot) (node.Engine, error) { return engine{}, nil }) }
