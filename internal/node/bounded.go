package node

// A Bounded is an Engine whose own memory may fill before the node's slots do. What is left of it then goes to the chats that it has.
type Bounded interface {
	// Crowded reports whether new chats should go to another seat, if their phones can pay for that.
	Crowded() bool
	// TurnsAway reports whether a question of the given chat must be refused, even if it cannot move.
	TurnsAway(chat [32]byte) bool
}

// noteCrowding tells gateways when the engine has become crowded, or has room again.
func (n *Node) noteCrowding() {
	if b, ok := n.engine.(Bounded); ok {
		if crowded := b.Crowded(); n.crowded.Swap(crowded) != crowded {
			n.gateways.Announce()
		}
	}
}

func (n *Node) turnsAway(chat [32]byte) bool {
	b, ok := n.engine.(Bounded)
	return ok && b.TurnsAway(chat)
}
