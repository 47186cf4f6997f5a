package trustroot

import (
	"errors"
	"slices"
	"strings"
)

// IsWhole reports whether a server's URL has a path. It is then used as it is, and a relay with such a URL only forwards.
func IsWhole(server string) bool {
	_, path, _ := strings.Cut(strings.TrimPrefix(server, "https://"), "/")
	return path != ""
}

// At returns the URL of a path at a server, or the server's own URL if that is whole.
func At(server, path string) string {
	if IsWhole(server) {
		return server
	}
	return strings.TrimSuffix(server, "/") + path
}

// ViewSources returns the servers that give phones their views: those that r lists for it, or else its relays that do more than forward.
func (r Region) ViewSources() []string {
	if len(r.Views) > 0 {
		return r.Views
	}
	return r.FullRelays()
}

// CheckViews refuses a root under which a phone could get no view, and so no later root either.
// It is no part of Validate, since servers must follow every version that an earlier release logged.
func (r *Root) CheckViews() error {
	if len(Region{Relays: r.Relays, Views: r.Views()}.ViewSources()) == 0 {
		return errors.New(`key "extensions.views": want one or more https URLs, since every relay's URL has a path`)
	}
	return nil
}

// FullRelays returns the relays that serve views and the log, and do not only forward.
func (r Region) FullRelays() []string { return slices.DeleteFunc(slices.Clone(r.Relays), IsWhole) }
