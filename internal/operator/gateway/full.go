package gateway

// full returns the share of the nodes in service whose queues are full.
func (s *seats) full() float64 {
	var full, serving float64
	for _, seat := range *s.table.Load() {
		if n := seat.serving(); n != nil && seat.listed.Load() {
			if serving++; n.Full {
				full++
			}
		}
	}
	return full / max(serving, 1)
}
