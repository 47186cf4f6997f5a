package core

// A state's Numbers and Sources follow it as a batch of an epoch that closed in 1970. The last release skips that, so a replica can go back to it.

// wordsPerSource is how many digests of that batch stand for each replica.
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

// sources reads that batch into s, if it comes next.
func (d *decoder) sources(s *State) {
	ahead := *d
	if ahead.epoch() != ownerEpoch || int(ahead.u32()) != wordsPerSource*s.Shape.Replicas() {
		return
	}
	*d = ahead
	for i := range s.Shape.Replicas() {
		s.Numbers[i] = RunNumber(d.u32())
		s.Sources[i] = Source{By: RunNumber(d.u32()), Run: RunID(d.u64()), Mark: Mark(d.u64())}
	}
	d.need(s.hasSources())
}
