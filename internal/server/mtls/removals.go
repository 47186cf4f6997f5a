package mtls

import (
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
)

// Removals is the part of a Removed that concerns one role: the least generation that is accepted, by name.
type Removals map[string]uint32

// Of returns the removals of one role.
func (r Removed) Of(role Role) Removals {
	removals := Removals{}
	for peer, least := range r {
		if peer.Role == role {
			removals[peer.Name] = least
		}
	}
	return removals
}

// With returns the removals that either has.
func (r Removals) With(more Removals) Removals {
	all := Removals{}
	maps.Copy(all, r)
	for name, least := range more {
		all[name] = max(all[name], least)
	}
	return all
}

// Refuse reports whether the peer of an open connection is one that has been removed.
func (r Removals) Refuse(state *tls.ConnectionState) bool {
	holder := HolderOf(state.PeerCertificates[0])
	return holder.Generation < r[holder.Name]
}

// Disowned reports whether a server that had proved who it is then refused this machine's certificate, as it does
// one that has been removed. An expired certificate and an unknown authority have other alerts.
func Disowned(err error) bool {
	const badCertificate = tls.AlertError(42)
	alert, ok := errors.AsType[*net.OpError](err)
	// crypto/tls exports no type for an alert that came over TCP.
	return ok && alert.Op == "remote error" && alert.Err.Error() == badCertificate.Error()
}

// Removals returns the machines of a role that the identity's files now list as removed.
// Their open connections last for some seconds more.
func (id *Identity) Removals(role Role) Removals {
	var removals Removals
	for _, authorities := range id.currentTrust().authorities {
		for _, a := range authorities {
			if slices.Contains(a.roles, role) {
				removals = removals.With(a.removed.Of(role))
			}
		}
	}
	return removals
}
