package quic

import "slices"

const (
	// minPacketRoom holds the longest header but for a token, a tag, and the heads of an acknowledgement and another frame.
	minPacketRoom = 48 + tagSize + 2*maxFrameHead + 2
	// maxControls bounds the control frames that wait. Only a peer that causes them and acknowledges nothing gets there.
	maxControls = 1024
)

// queue has a control frame sent. Of two that raise the same limit, only the higher is kept.
func (c *Conn) queue(f control) {
	if c.ending != nil {
		return
	}
	c.wake()
	for i := range c.controls {
		if old := &c.controls[i]; old.kind == f.kind && old.stream == f.stream && (f.kind != retireIDFrame || old.value == f.value) {
			old.value = max(old.value, f.value)
			return
		}
	}
	if c.controls = append(c.controls, f); len(c.controls) > maxControls {
		c.violate(codeViolation, "too many frames await sending")
	}
}

// transmit sends all that may be sent, and returns when there may be more.
func (c *Conn) transmit() Time {
	if c.migration != nil {
		return c.challenge()
	}
	c.recover() // first, so that a lost handshake has the first claim on a new allowance
	buffer := borrowBuffer()
	for c.sendDatagram(buffer[:0]) {
	}
	buffer.giveBack()

	now, next := c.e.now, c.checkSize()
	for l := c.firstLevel(); l < levels; l++ {
		s := c.space(l)
		s.probes = 0
		next = min(next, c.recoveryDeadline(l))
		if due := s.received.deadline(); due > now { // otherwise it waits for keys or an allowance
			next = min(next, due)
		}
	}
	if paced := c.congestion.releaseAt(&c.rtt); paced > now && c.hasFrames(appLevel) {
		next = min(next, paced)
	}
	return next
}

// newDraft returns the next packet of a level. It has no keys if nothing can be sent there.
func (c *Conn) newDraft(l level) draft {
	s := c.space(l)
	d := draft{keys: s.tx, kind: [...]packetType{initialPacket, handshakePacket, oneRTTPacket}[l], number: s.next, numberSize: 2}
	if l == appLevel && s.tx == nil && c.isClient() {
		d.keys, d.kind = c.early, zeroRTTPacket
	}
	if s.next-s.acked >= 1<<14 {
		d.numberSize = 4
	}
	return d
}

// startPacket appends the header of a draft, and uses up its number.
func (c *Conn) startPacket(b []byte, d *draft) []byte {
	var token []byte
	if d.kind == initialPacket {
		token = c.opening.token
	}
	c.space(d.kind.level()).next++
	return d.appendHeader(b, c.peerIDs.current.id.bytes(), c.id.bytes(), token)
}

// sendPackets seals and sends a datagram, padded to size. Padding goes where the last packet's tag would have been.
func (c *Conn) sendPackets(to *path, b []byte, drafts []draft, size int) []byte {
	b = appendZeros(b, size-len(b))
	end := len(b)
	for i := range slices.Backward(drafts) {
		drafts[i].seal(&c.e.scratch, b[:end])
		end = drafts[i].start
	}
	to.send(c.e, b)
	return b
}

// sendDatagram sends up to one packet of each level in one datagram, and reports whether there was any.
func (c *Conn) sendDatagram(b []byte) bool {
	room, padTo := min(c.datagramSize, c.path.room()), 0
	drafts := make([]draft, 0, levels)
	for l := c.firstLevel(); l < levels && room-len(b) >= minPacketRoom; l++ {
		s, d := c.space(l), c.newDraft(l)
		if d.keys == nil {
			continue
		}
		eliciting := c.hasFrames(l) && c.congestionAllows(l)
		if !eliciting && (s.received.owed == 0 || len(b) == 0 && s.received.due > c.e.now) {
			continue
		}
		if l == initialLevel && c.isClient() {
			padTo = c.datagramSize // each byte lets the server send three
		} else if l == initialLevel && eliciting {
			padTo = minDatagram
		}
		if padTo > room {
			return false // the allowance is saved up, since the peer can read nothing without this packet
		}
		if l == appLevel && eliciting && (c.hurry(room-len(b)) || c.promptLone(room-len(b))) {
			d = c.newDraft(l)
		}
		b = c.appendPacket(b, room-tagSize, &d, eliciting)
		drafts = append(drafts, d)
		if l == handshakeLevel && c.isClient() {
			c.discard(initialLevel)
		}
	}
	if len(drafts) > 0 {
		c.sendPackets(&c.path, b, drafts, padTo)
	}
	return len(drafts) > 0
}

// promptLone reports whether a server's next packet, with so much room, is alone on its way, as a paced chunk is. If so it skips a number.
// A phone then acknowledges it at once, and need not wake a second time for that. The packet acknowledges the phone's too, so that the phone forgets the earlier gaps.
func (c *Conn) promptLone(room int) bool {
	if s := c.streams.nextToSend(); s == nil || s.Buffered() > room || len(c.app.flight) > 0 || c.isClient() || !c.established {
		return false
	}
	c.skips.skip(&c.app.next)
	c.app.received.repeat()
	return true
}

// hasFrames reports whether a level has something to send that needs an acknowledgement.
func (c *Conn) hasFrames(l level) bool {
	s := c.space(l)
	return s.ping || s.cryptoOut.due(maxVarint).size() > 0 || l == appLevel && (len(c.controls) > 0 || c.streams.nextToSend() != nil)
}

// congestionAllows never holds up a handshake. Early data can fill the window, and cannot be acknowledged without one.
func (c *Conn) congestionAllows(l level) bool {
	return l != appLevel || c.app.probes > 0 ||
		len(c.app.flight) < maxFlight && c.congestion.hasRoom() && c.congestion.releaseAt(&c.rtt) <= c.e.now && !c.savesAllowance()
}

// savesAllowance reports whether a long early reply must stop, to leave enough for repeating a lost part of the handshake.
// A short one may use it all, since its client has padded the first flight to fit it.
func (c *Conn) savesAllowance() bool {
	const shortReply = 16 << 10
	return c.streams.sent > shortReply && c.path.room() < (1+probePackets)*c.datagramSize
}

// appendPacket writes a packet whose frames stop by end. Unless it is eliciting, it has only an acknowledgement.
func (c *Conn) appendPacket(b []byte, end int, d *draft, eliciting bool) []byte {
	l, now := d.kind.level(), c.e.now
	s := c.space(l)
	b = c.startPacket(b, d)
	if r := &s.received; r.owed > 0 || r.news {
		b = appendAck(b, end-maxFrameHead-2, r.numbers[max(len(r.numbers)-c.e.config.AckRanges, 0):], now.Sub(r.largestAt))
		r.owed, r.news = 0, false
	}
	if !eliciting {
		return d.appendTagRoom(b)
	}

	p := sentPacket{number: d.number, at: now}
	if s.ping {
		b = append(b, byte(pingFrame))
	}
	if l == appLevel {
		b = c.appendControls(b, end, &p)
	}
	if due, room := s.cryptoOut.due(maxVarint), end-len(b)-maxFrameHead; due.size() > 0 && room > 0 {
		var data []byte
		p.crypto, data, _ = s.cryptoOut.take(due, room)
		b = append(appendVarints(b, uint64(cryptoFrame), due.lo, uint64(len(data))), data...)
	}
	if l == appLevel {
		b = c.streams.appendData(b, end, &p)
	}
	b = d.appendTagRoom(b)
	p.size = len(b) - d.start
	c.noteSent(s, &p)
	return b
}

func (c *Conn) appendControls(b []byte, end int, p *sentPacket) []byte {
	const maxPerPacket = 8 // so that the record of a packet stays small
	n := 0
	for ; n < min(len(c.controls), maxPerPacket) && len(b)+maxFrameHead <= end; n++ {
		b = c.controls[n].append(b)
	}
	if n > 0 {
		p.controls = slices.Clone(c.controls[:n])
		c.controls = slices.Delete(c.controls, 0, n)
	}
	return b
}
