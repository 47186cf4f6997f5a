package platform

import (
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/operator/platform/chip"
	"larchmere.example/blindlot/internal/operator/platform/sandbox"
)

// prepareSandbox finds out whether nodes can be confined on this machine.
func (p *Platform) prepareSandbox() error {
	if p.launcher() != nil {
		return nil
	}
	p.confidential = chip.Present()
	p.noSandbox = errors.New(`nodes and model servers run with no sandbox, since key "unconfined" is set`)
	if !p.cfg.Unconfined {
		p.noSandbox = sandbox.Try()
	}
	for _, s := range p.cfg.Seats {
		if key, _, err := resolve(string(s.RootKey)); err == nil && sandbox.IsSystemFile(key) {
			p.exposedKey = key
		}
	}
	for _, gap := range p.gaps() {
		p.env.Log.Warn("only a development fleet's nodes can serve on this machine", "reason", gap)
	}
	return sandbox.ForbidDumps()
}

func (p *Platform) confined() bool { return p.noSandbox == nil }

// gaps returns the ways in which a question could outlast its node on this machine, or a node could take a root key.
func (p *Platform) gaps() []error {
	if p.launcher() != nil {
		return nil
	}
	gaps := sandbox.Leaks()
	if p.noSandbox != nil {
		gaps = append(gaps, p.noSandbox)
	}
	if p.exposedKey != "" {
		gaps = append(gaps, fmt.Errorf("the root key %s lies among the system's files, which nodes can read", p.exposedKey))
	}
	return gaps
}

// development reports whether the trust root is known to be a development fleet's. The operator supplies that root and the config,
// so in a confidential guest they waive nothing: a node with no sandbox could have the chip report on any key.
func (p *Platform) development() bool {
	latest := p.mirror.Latest()
	return latest != nil && latest.Root().Development() && !p.confidential
}

// mayQuote fails if the machine has gaps, unless the trust root is a development fleet's.
// Until the log has been read there is nothing to quote, so there is nothing to refuse.
func (p *Platform) mayQuote() error {
	if p.mirror.Latest() == nil && !p.confidential || p.development() {
		return nil
	}
	if err := errors.Join(p.gaps()...); err != nil {
		return fmt.Errorf("it is not confined, so it gets no quote: %w", err)
	}
	return nil
}
