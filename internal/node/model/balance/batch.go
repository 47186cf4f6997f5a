package balance

// Batch returns the tokens of the open turns' contexts on a server, and whether any of their prompts has yet to be read.
func (b *Balancer) Batch(server int) (tokens int, reading bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.servers[server]
	return s.used, s.unread > 0
}
