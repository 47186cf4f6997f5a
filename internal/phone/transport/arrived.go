package transport

import (
	"sync"

	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
)

// arrivals maps each stream of a QUIC connection to its request's Options.Arrived. It is that connection's trace,
// since quic-go tells nothing else of the bytes that wait behind a lost packet.
type arrivals struct{ sync.Map }

func (a *arrivals) AddProducer() qlogwriter.Recorder { return a }
func (*arrivals) SupportsSchemas(string) bool        { return true }
func (*arrivals) Close() error                       { return nil }

func (a *arrivals) RecordEvent(event qlogwriter.Event) {
	packet, _ := event.(qlog.PacketReceived)
	for _, frame := range packet.Frames {
		if data, ok := frame.Frame.(*qlog.StreamFrame); ok && data.Length > 0 {
			value, _ := a.Load(data.StreamID)
			if arrived, _ := value.(func(int)); arrived != nil {
				arrived(int(data.Length))
			}
		}
	}
}
