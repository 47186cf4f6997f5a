package ledger

// Reachable is Spendable, for the tests' conditions.
func (c *Client) Reachable() bool { return c.Spendable() == nil }
