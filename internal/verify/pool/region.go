package pool

import (
	"crypto/sha256"
	"slices"
)

// A Tag begins the nonce of each token that is spent in one region. The first pool's region has the zero Tag, and is the home
// of every nonce that begins with no other.
type Tag [8]byte

// tagMark begins every other Tag, so that a phone can tell a token's home whatever a manifest says.
const tagMark = "home"

// TagOf returns the Tag of a region, given the name of the first.
func TagOf(region, first string) (tag Tag) {
	if region != first {
		sum := sha256.Sum256([]byte("blindlot region v1\n" + region))
		copy(tag[copy(tag[:], tagMark):], sum[:])
	}
	return tag
}

// TagIn returns the Tag with which a nonce was made.
func TagIn(nonce [32]byte) Tag {
	if string(nonce[:len(tagMark)]) != tagMark {
		return Tag{}
	}
	return Tag(nonce[:])
}

// Regions returns the names of the pools' regions, in the order of their first use.
func (l List) Regions() (names []string) {
	for _, p := range l {
		if p.Region != "" && !slices.Contains(names, p.Region) {
			names = append(names, p.Region)
		}
	}
	return names
}
