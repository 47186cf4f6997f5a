package mtls

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// A Holder is all that a certificate says of its holder.
type Holder struct {
	Peer
	// Generation tells a machine from earlier ones that had its name.
	Generation uint32
	// Replacement tells it from any other machine of its name and generation.
	Replacement ReplacementID
	// Seats are those that a platform may speak for.
	Seats []uint32
}

// The subject's organizational units hold the generation, the replacement's ID and the seats.
const (
	generationPrefix  = "generation-"
	replacementPrefix = "replacement-"
	seatPrefix        = "seat-"
)

// Units returns the organizational units of the holder's certificate.
func (h Holder) Units() []string {
	var units []string
	if h.Generation > 0 {
		units = append(units, fmt.Sprint(generationPrefix, h.Generation))
	}
	if h.Replacement > 0 {
		units = append(units, fmt.Sprint(replacementPrefix, h.Replacement))
	}
	for _, seat := range h.Seats {
		units = append(units, fmt.Sprint(seatPrefix, seat))
	}
	return units
}

// HolderOf returns what a certificate says, with the seats in order.
func HolderOf(cert *x509.Certificate) Holder {
	h := Holder{
		Peer: holder(cert), Generation: number(cert, generationPrefix),
		Replacement: ReplacementID(number(cert, replacementPrefix)), Seats: numbers(cert, seatPrefix),
	}
	slices.Sort(h.Seats)
	return h
}

func number(cert *x509.Certificate, prefix string) uint32 {
	return slices.Max(append(numbers(cert, prefix), 0))
}

func numbers(cert *x509.Certificate, prefix string) []uint32 {
	var list []uint32
	for _, unit := range cert.Subject.OrganizationalUnit {
		digits, found := strings.CutPrefix(unit, prefix)
		if !found {
			continue
		}
		if n, err := strconv.ParseUint(digits, 10, 32); err == nil {
			list = append(list, uint32(n))
		}
	}
	return list
}

// Seats returns a test of whether r's caller may speak for a seat. It returns
// nil for a certificate from before certificates named seats.
func Seats(r *http.Request) (speaksFor func(seat uint32) bool) {
	if r.TLS == nil || len(r.TLS.VerifiedChains) == 0 {
		return func(uint32) bool { return false }
	}
	seats := HolderOf(r.TLS.VerifiedChains[0][0]).Seats
	if seats == nil {
		return nil
	}
	return func(seat uint32) bool {
		_, found := slices.BinarySearch(seats, seat)
		return found
	}
}

// Removed gives, for each name whose machine was removed or replaced, the lowest
// generation that is still accepted. It follows the certificates in an authority's file.
type Removed map[Peer]uint32

const removedBlock = "BLINDLOT REMOVED MACHINES"

// PEM encodes r, or returns nothing if r is empty.
func (r Removed) PEM() []byte { return encodeList(removedBlock, r) }

func encodeList[N ~uint32](block string, r map[Peer]N) []byte {
	if len(r) == 0 {
		return nil
	}
	var text []byte
	byName := func(a, b Peer) int { return strings.Compare(a.ServerName(), b.ServerName()) }
	for _, p := range slices.SortedFunc(maps.Keys(r), byName) {
		text = fmt.Appendf(text, "%s %s %d\n", p.Role, p.Name, r[p])
	}
	return pem.EncodeToMemory(&pem.Block{Type: block, Bytes: text})
}

func parseList[N ~uint32](text []byte, r map[Peer]N) error {
	for line := range strings.Lines(string(text)) {
		var p Peer
		var n N
		if _, err := fmt.Sscanf(line, "%s %s %d\n", &p.Role, &p.Name, &n); err != nil {
			return fmt.Errorf("the list of removed machines: %w", err)
		}
		r[p] = max(r[p], n)
	}
	return nil
}
