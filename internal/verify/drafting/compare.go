package drafting

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Changes names the keys, other than the version, in which b differs from a.
// It leaves out a rise in the least serial of an approval, which loosens nothing.
func Changes(a, b *trustroot.Root) string {
	if b.MinApprovalSerial() > a.MinApprovalSerial() {
		raised := *a
		SetMinApprovalSerial(&raised, b.MinApprovalSerial())
		a = &raised
	}
	var changed []string
	for field := range reflect.TypeFor[trustroot.Root]().Fields() {
		value := func(r *trustroot.Root) string {
			data, _ := json.Marshal(reflect.ValueOf(*r).FieldByIndex(field.Index).Interface()) // A root always encodes.
			return string(data)
		}
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "version" && name != "extensions" && value(a) != value(b) {
			changed = append(changed, name)
		}
	}
	keys := slices.Concat(slices.Collect(maps.Keys(a.Extensions)), slices.Collect(maps.Keys(b.Extensions)))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		before, _ := json.Marshal(a.Extensions[key]) // This drops spaces. A root always encodes.
		if after, _ := json.Marshal(b.Extensions[key]); !bytes.Equal(before, after) {
			changed = append(changed, "extensions."+key)
		}
	}
	return cmp.Or(strings.Join(changed, ", "), "nothing")
}

// CheckNoneRestored reports the keys that next trusts again after a version
// removed them. lineage holds the earlier roots, and ends with the one in force.
func CheckNoneRestored(lineage []*trustroot.Root, next *trustroot.Root) error {
	inForce := trusted(lineage[len(lineage)-1])
	var problems []error
	for _, key := range trusted(next) {
		trustedOnce := slices.ContainsFunc(lineage, func(r *trustroot.Root) bool { return slices.Contains(trusted(r), key) })
		if trustedOnce && !slices.Contains(inForce, key) {
			problems = append(problems, fmt.Errorf("it trusts %s, which an earlier version removed", key))
		}
	}
	return errors.Join(problems...)
}

// MayVoidQuotes reports whether phones under next could refuse a quote that they accept under r.
func MayVoidQuotes(r, next *trustroot.Root) bool {
	return next.WitnessQuorum > r.WitnessQuorum || next.Hardware != r.Hardware || next.DemandsLoggedChips() != r.DemandsLoggedChips() ||
		drops(r.Witnesses, next.Witnesses) || drops(r.HardwareAuthorities, next.HardwareAuthorities)
}

// TightensTerms reports whether phones may refuse under the approval next some hardware that they took under prev. Either may be nil.
func TightensTerms(prev, next *manifest.Approval) bool {
	before, _ := prev.Hardware() // Terms that cannot be read accept no guest.
	after, _ := next.Hardware()
	return drops(before.Images, after.Images) || slices.ContainsFunc(before.Floors, func(old evidence.Floor) bool {
		i := after.FloorOf(old.Kind, old.Product)
		return i < 0 || !old.Patch.AtLeast(after.Floors[i].Patch)
	})
}

func drops[K comparable](before, after []K) bool {
	return slices.ContainsFunc(before, func(key K) bool { return !slices.Contains(after, key) })
}

// ShareAKey reports whether both roots trust some key.
func ShareAKey(a, b *trustroot.Root) bool {
	return slices.ContainsFunc(trusted(a), func(key string) bool { return slices.Contains(trusted(b), key) })
}

// trusted names every key in r.
func trusted(r *trustroot.Root) []string {
	var authorities []fingerprint
	for _, block := range tlsAuthorities(r) {
		authorities = append(authorities, sha256.Sum256(block.Bytes))
	}
	return slices.Concat(
		named("the log key", r.Log.Keys), named("the witness", r.Witnesses), named("the hardware authority", r.HardwareAuthorities),
		named("the approver", r.Approvers), named("the offline key", r.RootKeys), named("the TLS authority", authorities),
	)
}

func tlsAuthorities(r *trustroot.Root) (blocks []*pem.Block) {
	for block, rest := pem.Decode([]byte(r.TLSRoots)); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	return blocks
}

type fingerprint [sha256.Size]byte

func (f fingerprint) String() string { return hex.EncodeToString(f[:]) }

func named[K fmt.Stringer](kind string, keys []K) []string {
	var names []string
	for _, key := range keys {
		names = append(names, kind+" "+key.String())
	}
	return names
}
