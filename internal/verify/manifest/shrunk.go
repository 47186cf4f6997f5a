package manifest

// Unshrunk returns the fewest live seats with which a fleet that has had so many has not shrunk.
// Monitors report a manifest with fewer, so the controller's routine work leaves at least as many.
func Unshrunk(seats int) int {
	const percent = 80
	return (seats*percent + 99) / 100
}
