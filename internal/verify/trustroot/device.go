package trustroot

import "larchmere.example/blindlot/internal/base/config/strict"

// Settings are the keys that a device's config has beside those of its Root. Whoever reads a root from such a file must allow them.
type Settings struct {
	AccountToken     string          `json:"account_token,omitempty"`
	AllowedRegions   []string        `json:"regions,omitzero"`
	Linger           strict.Duration `json:"linger,omitempty"`
	RequireChatNames bool            `json:"require_chat_names,omitempty"`
}

// A Device is the content of a device.json.
type Device struct {
	Root
	Settings
}
