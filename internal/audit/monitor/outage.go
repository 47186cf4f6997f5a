package monitor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

const whileDown = "no release can be revoked, no key rotates and no dead machine leaves the draw"

// An outage is a time in which the relays said that the log took no entries.
type outage struct {
	// Kind is KindLogDown or KindWitnesses.
	Kind Kind `json:"kind"`
	// Seen is when the monitor first heard of it.
	Seen time.Time `json:"seen"`
}

// judgeLog goes by the relays' word on the log, since deputies keep its checkpoint cosigned while it is down. Most of the relays that say
// decide, so that one which is cut off or lies raises no alert. An outage ends only when a relay says so, and then enters the history. It needs mu.
func (m *Monitor) judgeLog(offers []*offer) {
	saying := func(word string) int { return count(offers, func(o *offer) bool { return o.logDown == word }) }
	a, now, down := &m.state.Audit, m.opts.Now(), saying("1")
	m.logHeard = saying("0") > 0 && saying("0") >= down
	switch o := &m.state.Outage; {
	case down > saying("0"):
		if o.Seen.IsZero() {
			o.Seen = now
		}
		// The witnesses keep the blame while the relays catch up with their first new cosignatures.
		answered := 2*count(offers, func(o *offer) bool { return o.logDown == "1" && o.answered }) > down
		if answered && (!fresh(a.Cosigned, now) || o.Kind == KindWitnesses && !m.wasFresh()) {
			o.Kind = KindWitnesses
		} else {
			o.Kind = KindLogDown
		}
	case m.logHeard && o.Kind != "":
		what := "the log was down"
		if o.Kind == KindWitnesses {
			what = "too few witnesses cosigned the log"
		}
		a.report(false, o.Kind, "%s from before %s until %s, and meanwhile no release could be revoked", what, stamp(o.Seen), stamp(now))
		*o = outage{}
	}
}

// wasFresh reports whether the last Sync found the log confirmed.
func (m *Monitor) wasFresh() bool {
	last := m.report.Load()
	return fresh(last.Cosigned, last.Time)
}

// outageAlerts returns the alert for an outage that no relay has yet said to be over. It needs mu.
func (m *Monitor) outageAlerts() []Finding {
	switch root := m.state.Audit.root; m.state.Outage.Kind {
	case KindLogDown:
		return []Finding{{Alert: true, Kind: KindLogDown, Text: "the relays say that the log is down: until it is back, " + whileDown}}
	case KindWitnesses:
		var names []string
		for _, w := range root.Witnesses {
			names = append(names, w.Name())
		}
		return []Finding{{Alert: true, Kind: KindWitnesses, Text: fmt.Sprintf("the log answers, but too few of its witnesses cosign it. It needs %d of %s. Until they are back, %s",
			root.WitnessQuorum, strings.Join(names, ", "), whileDown)}}
	default:
		return nil
	}
}

// unreachable words a relay's failure for the public.
func (o *offer) unreachable(alert bool) Finding {
	f := Finding{Alert: alert, Kind: KindUnreachable, Detail: o.err.Error()}
	var why string
	switch timeout, isNet := errors.AsType[net.Error](o.err); {
	case errors.Is(o.err, context.DeadlineExceeded), isNet && timeout.Timeout():
		why = "does not answer in time"
	case errors.As(o.err, new(*tls.CertificateVerificationError)):
		why = "has a certificate that this monitor does not trust"
	case errors.As(o.err, new(*url.Error)), isNet:
		why = "cannot be reached"
	case errors.As(o.err, new(*problem.Error)):
		why = "does not serve the log"
	default:
		why = "serves no log that this monitor can follow"
	}
	f.Text = fmt.Sprintf("relay %s %s", o.relay, why)
	return f
}
