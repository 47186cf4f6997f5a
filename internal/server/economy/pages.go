package economy

// UseHugePages asks Linux for the heap's next bytes in pages of 2 MiB. A chunk touches a dozen objects that have left
// the processor's caches, and in a virtual machine each miss of the TLB is dear. It takes no memory until the heap grows.
func UseHugePages(size int) { useHugePages(size) }
