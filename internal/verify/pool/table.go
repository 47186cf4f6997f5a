package pool

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// Most is how many pools a fleet may have.
	Most      = 32
	maxModels = 16
)

var (
	validName  = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)
	validModel = regexp.MustCompile(`^[!-~]{1,128}$`)
)

// A Table lists a fleet's pools. It is the section manifest.AnnexPools of an approval's annex.
// The first pool has the approval's own roster and releases, since released phones take those for the whole fleet.
type Table struct {
	Pools List
	// Zones are signed only with Shifts, which they spread evenly.
	Zones []manifest.Roster
	// Tags are the regions' as they were signed. Every command signs those that TagOf gives, so a region's name fixes its tag for ever.
	Tags map[string]Tag
}

// TableOf returns the pools that an approval names, for a caller to read or change. An approval that names none
// has one pool with no name, and so has a nil one.
func TableOf(a *manifest.Approval) (Table, error) {
	switch {
	case a == nil:
		return Table{Pools: List{{LeastLive: 1}}}, nil
	case a.Annex == nil, len(a.Annex.Sections) == 1 && a.Has(manifest.AnnexHardware):
		return Table{Pools: List{{Roster: a.Roster, Releases: slices.Clone(a.Releases), LeastLive: 1}}}, nil
	}
	for section := range a.Annex.Sections {
		if section > manifest.AnnexHardware {
			return Table{}, problem.New(problem.UpdateApp, "the approval's annex has the unknown section %d", section)
		}
	}
	t, err := ParseTable(a.Annex.Sections[manifest.AnnexPools], a)
	if shifts, has := a.Annex.Sections[manifest.AnnexShifts]; has && err == nil {
		if !t.readShifts(shifts) {
			return Table{}, errMalformed
		}
		if err := t.Validate(a); err != nil {
			return Table{}, err
		}
	}
	return t, err
}

// Validate reports why the app team must not sign t with the approval a.
func (t Table) Validate(a *manifest.Approval) error {
	if len(t.Pools) == 0 || len(t.Pools) > Most {
		return fmt.Errorf("a fleet has from 1 to %d pools", Most)
	}
	if len(t.Zones) > Most {
		return fmt.Errorf("shifts are spread over at most %d zones", Most)
	}
	if first := t.Pools[0]; first.Roster != a.Roster || !slices.Equal(first.Releases, a.Releases) {
		return fmt.Errorf("the first pool, %q, must have the approval's own roster and releases", first.Name)
	}
	for i, p := range t.Pools {
		if err := t.validatePool(p, t.Pools[:i]); err != nil {
			return fmt.Errorf("pool %q: %w", p.Name, err)
		}
	}
	return nil
}

var errName = errors.New("a name is up to 32 lower-case letters, digits and hyphens")

func (t Table) validatePool(p Pool, earlier []Pool) error {
	switch {
	case !validName.MatchString(p.Name):
		return errName
	case len(p.Models) == 0 && len(t.Pools) > 1, len(p.Models) > maxModels:
		return fmt.Errorf("it needs from 1 to %d model names", maxModels)
	case slices.ContainsFunc(p.Models, func(m string) bool { return !validModel.MatchString(m) }), repeats(p.Models):
		return errors.New("its model names must differ, and each is up to 128 printable ASCII characters with no space")
	case len(p.Releases) > manifest.MaxApproved, repeats(p.Releases):
		return fmt.Errorf("it lists at most %d releases, each once", manifest.MaxApproved)
	case p.Roster.Len() == 0:
		return errors.New("it needs at least one seat")
	case p.LeastLive < 1 || p.LeastLive > p.Roster.Len():
		return fmt.Errorf("its least size must be from 1 to the %d seats of its roster", p.Roster.Len())
	case (p.Region == "") != (t.Pools[0].Region == ""):
		return errors.New("either every pool has a region, or none has")
	case p.Region != "" && !validName.MatchString(p.Region):
		return fmt.Errorf("region %q: %w", p.Region, errName)
	}
	for _, other := range earlier {
		if other.Name == p.Name {
			return errors.New("two pools have this name")
		}
		if shared := p.Roster.Without(p.Roster.Without(other.Roster)); shared.Len() > 0 {
			return fmt.Errorf("pool %q also has the seats %s", other.Name, shared)
		}
	}
	if p.Shifts != nil {
		return p.Shifts.validate(p.LeastLive)
	}
	return nil
}

func repeats[T comparable](items []T) bool {
	for i, item := range items {
		if slices.Contains(items[:i], item) {
			return true
		}
	}
	return false
}

var errMalformed = errors.New("the table of pools is malformed")

// ParseTable decodes and validates what drafting.MarshalPools wrote for the approval a. Each table has one encoding.
func ParseTable(data []byte, a *manifest.Approval) (Table, error) {
	t := Table{Tags: map[string]Tag{}}
	var others []attested.Measurement
	var regions []string
	s := cryptobyte.String(data)
	ok := codec.ReadList(&s, &others, func(s *cryptobyte.String, m *attested.Measurement) bool { return s.CopyBytes(m[:]) }) &&
		codec.ReadList(&s, &regions, func(s *cryptobyte.String, name *string) bool {
			var tag Tag
			ok := codec.ReadText(s, name) && s.CopyBytes(tag[:])
			t.Tags[*name] = tag
			return ok
		})
	releases := slices.Concat(a.Releases, others)
	ok = ok && codec.ReadList(&s, (*[]Pool)(&t.Pools), func(s *cryptobyte.String, p *Pool) bool {
		if p != &t.Pools[0] {
			return p.readTerms(s, regions) && p.readSeats(s, releases)
		}
		p.Roster, p.Releases = a.Roster, slices.Clone(a.Releases)
		return len(t.Pools) <= Most && p.readTerms(s, regions)
	})
	if !ok {
		return Table{}, errMalformed
	}
	if err := t.Validate(a); err != nil {
		return Table{}, err
	}
	// Each release and region is listed once, in the order of its first use. Only the first region may have the zero Tag.
	untagged := func(region string) bool { return region != regions[0] && t.Tags[region] == Tag{} }
	used := each(t.Pools, func(p Pool) []attested.Measurement { return p.Releases })
	if !s.Empty() || !slices.Equal(releases, used) || !slices.Equal(regions, t.Pools.Regions()) || slices.ContainsFunc(regions, untagged) {
		return Table{}, errMalformed
	}
	return t, nil
}

// readTerms reads the fields that every pool has.
func (p *Pool) readTerms(s *cryptobyte.String, regions []string) bool {
	var region uint8
	var least uint32
	ok := codec.ReadText(s, &p.Name) && codec.ReadList(s, &p.Models, codec.ReadText) && s.ReadUint8(&region) && s.ReadUint24(&least)
	if !ok || int(region) > len(regions) {
		return false
	}
	p.LeastLive = int(least)
	if region > 0 {
		p.Region = regions[region-1]
	}
	return true
}

// readSeats reads the fields that the first pool takes from the approval.
func (p *Pool) readSeats(s *cryptobyte.String, releases []attested.Measurement) bool {
	return p.Roster.Read(s) && codec.ReadList(s, &p.Releases, func(s *cryptobyte.String, m *attested.Measurement) bool {
		var place uint8
		if !s.ReadUint8(&place) || int(place) >= len(releases) {
			return false
		}
		*m = releases[place]
		return true
	})
}
