package economy

// GrowStack gives a new goroutine the room that a write to a link needs, while its stack is
// still cheap to copy. Left alone, the runtime would copy a deep stack twice.
func GrowStack() { reserve(-1) }

//go:noinline
func reserve(index int) byte {
	if index < 0 {
		return 0 // The room is in the frame all the same, and has not been cleared.
	}
	var room [5 << 10]byte
	return room[index]
}
