package trustroot

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
)

// The keys under "extensions". Phones of version 1 refuse a new key anywhere else.
const (
	keyDevelopment       = "development"
	KeyMinApprovalSerial = "min_approval_serial"
	KeyPools             = "pools"
	keyViews             = "views"
)

// Development reports whether r belongs to a development fleet, whose parties'
// keys all lie in one folder. Such a fleet keeps no promise against its operator.
func (r *Root) Development() bool {
	marked, _ := extension[bool](r, keyDevelopment) // Validate reports a wrong type.
	return marked
}

// MarkDevelopment makes Development true.
func (r *Root) MarkDevelopment() { r.SetExtension(keyDevelopment, "true") }

// MinApprovalSerial returns the lowest serial of an approval that r accepts.
func (r *Root) MinApprovalSerial() uint32 {
	serial, _ := extension[uint32](r, KeyMinApprovalSerial) // Validate reports a wrong type.
	return serial
}

// DemandsPools reports whether r refuses an approval that names no pools. The operator could otherwise leave them out.
func (r *Root) DemandsPools() bool {
	demanded, _ := extension[bool](r, KeyPools) // Validate reports a wrong type.
	return demanded || r.Shifts
}

// Views returns the whole URLs that serve views, if r lists any apart from its relays.
func (r *Root) Views() []string {
	urls, _ := extension[[]string](r, keyViews) // Validate reports a wrong type.
	return urls
}

func extension[T any](r *Root, key string) (value T, err error) {
	raw, set := r.Extensions[key]
	if set && json.Unmarshal(raw, &value) != nil {
		return value, fmt.Errorf(`key "extensions.%s": want a %T`, key, value)
	}
	return value, nil
}

// SetExtension gives an extension a value in JSON. It replaces the map, which copies of r may share.
func (r *Root) SetExtension(key, value string) {
	extensions := map[string]json.RawMessage{}
	maps.Copy(extensions, r.Extensions)
	extensions[key] = json.RawMessage(value)
	r.Extensions = extensions
}

func (r *Root) validateExtensions() error {
	for _, key := range []string{keyDevelopment, KeyPools} {
		if _, err := extension[bool](r, key); err != nil {
			return err
		}
	}
	if urls, err := extension[[]string](r, keyViews); err != nil || urls != nil && !httpsURLs(urls) {
		return errors.New(`key "extensions.views": want one or more https URLs`)
	}
	_, err := extension[uint32](r, KeyMinApprovalSerial)
	return errors.Join(err, r.validateRegions())
}
