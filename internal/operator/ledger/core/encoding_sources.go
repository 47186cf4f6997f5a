package core

// A state's Numbers and Sources follow it as a batch of an epoch that closed in 1970. The last release skips that, so a replica can go back to it.
// An Accusation follows as another, which is one word longer.

// wordsPerSource is how many digests of such a batch stand for each replica.
const wordsPerSource = 3

func (s *State) hasSources() bool {
	return s.Numbers != [MaxReplicas]RunNumber{} || s.Sources != [MaxReplicas]Source{}
}

func (s *State) appendSources(b []byte) []byte {
	if !s.hasSources() {
		return b
	}
	b = order.AppendUint32(ownerEpoch.append(b), uint32(wordsPerSource*s.Shape.Replicas()))
	for i, source := range s.Sources[:s.Shape.Replicas()] {
		b = order.AppendUint32(order.AppendUint32(b, uint32(s.Numbers[i])), uint32(source.By))
		b = order.AppendUint64(order.AppendUint64(b, uint64(source.Run)), uint64(source.Mark))
	}
	return b
}

func (s *State) appendAccusation(b []byte) []byte {
	if s.Accusation == (Accusation{}) {
		return b
	}
	b = order.AppendUint32(ownerEpoch.append(b), uint32(wordsPerSource*s.Shape.Replicas()+1))
	for _, seen := range s.Accusation.Seen[:s.Shape.Replicas()] {
		b = seen.append(b, true)
	}
	return order.AppendUint64(b, s.Accusation.OldPeers)
}

// enter reports whether such a batch of so many words comes next, and then reads its head.
func (d *decoder) enter(words int) bool {
	ahead := *d
	if ahead.epoch() != ownerEpoch || int(ahead.u32()) != words {
		return false
	}
	*d = ahead
	return true
}

func (d *decoder) sources(s *State) {
	if !d.enter(wordsPerSource * s.Shape.Replicas()) {
		return
	}
	for i := range s.Shape.Replicas() {
		s.Numbers[i] = RunNumber(d.u32())
		s.Sources[i] = Source{By: RunNumber(d.u32()), Run: RunID(d.u64()), Mark: Mark(d.u64())}
	}
	d.need(s.hasSources())
}

func (d *decoder) accusation(s *State) {
	if !d.enter(wordsPerSource*s.Shape.Replicas() + 1) {
		return
	}
	for i := range s.Shape.Replicas() {
		s.Accusation.Seen[i] = Sighting{RunID(d.u64()), Mark(d.u64()), d.u32(), RunNumber(d.u32())}
	}
	s.Accusation.OldPeers = d.u64()
	d.need(s.Accusation != Accusation{})
}
