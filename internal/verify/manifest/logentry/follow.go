package logentry

import (
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// FollowRoot is r.Next for a successor as it stands in the log.
func FollowRoot(r *trustroot.Root, entry []byte) (*trustroot.Root, error) {
	s, err := manifest.ParseSuccessor(entry)
	if err != nil {
		return nil, err
	}
	return r.Next(s)
}
