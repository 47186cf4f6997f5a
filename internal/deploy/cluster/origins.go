package cluster

import (
	"slices"

	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/server/cors"
)

// SetOrigins lets pages of just those origins call the relays and issuers. A change rewrites the configs. No origins is no change.
func (h *Home) SetOrigins(origins cors.Origins) error {
	if len(origins) == 0 || slices.Equal(origins, h.Topology.Origins) {
		return nil
	}
	h.Topology.Origins = origins
	if err := provision.All(h.Folder, h.Topology, provision.Options{}); err != nil {
		return err
	}
	return configfile.Save(h.Folder.Topology(), h.Topology)
}
