package logentry

import (
	"encoding/binary"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

func addManifest(b *cryptobyte.Builder, m *manifest.Manifest) {
	codec.AddList(b, m.Releases, manifest.AddMeasurement)
	addSeats(b, m.Seats)
	addGatewayKey(b, m.Gateway)
	codec.AddList(b, m.GatewayAccepted, addGatewayKey)
	accepted := m.TokenAccepted
	if m.StandIn {
		accepted = accepted[:len(accepted)-1]
	}
	addTokenKey(b, m.PromisedToken())
	codec.AddList(b, accepted, addTokenKey)
	codec.AddList(b, m.Ledger, addLedgerEpoch)
	codec.AddList(b, m.Roots, (*cryptobyte.Builder).AddUint64)
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { addExtensions(b, m) })
}

func addTokenKey(b *cryptobyte.Builder, k manifest.TokenKey) {
	b.AddUint32(k.Epoch)
	codec.AddBytes(b, k.Key)
	codec.AddTime(b, k.NotBefore)
	codec.AddTime(b, k.KeepUntil)
}

func addGatewayKey(b *cryptobyte.Builder, k manifest.GatewayKey) {
	addTokenKey(b, manifest.TokenKey{Epoch: k.Epoch, Key: k.Config, NotBefore: k.NotBefore, KeepUntil: k.KeepUntil})
}

func addLedgerEpoch(b *cryptobyte.Builder, e manifest.LedgerEpoch) {
	b.AddUint8(uint8(e.Kind))
	b.AddUint32(e.Number)
	codec.AddList(b, e.Shards, (*cryptobyte.Builder).AddUint16)
	b.AddUint16(e.DigestKey)
}

func addSeats(b *cryptobyte.Builder, seats []manifest.SeatEntry) {
	var palette []manifest.SeatEntry
	for _, e := range seats {
		if !slices.Contains(palette, e) {
			palette = append(palette, e)
		}
	}
	slices.SortFunc(palette, manifest.CompareSeats)
	b.AddUint32(uint32(len(seats)))
	codec.AddList(b, palette, func(b *cryptobyte.Builder, e manifest.SeatEntry) { b.AddBytes([]byte{byte(e.State), e.Release}) })

	var pending, held uint
	width := manifest.IndexWidth(palette)
	for _, e := range seats {
		pending, held = pending<<width|uint(slices.Index(palette, e)), held+width
		if held >= 8 {
			held -= 8
			b.AddUint8(byte(pending >> held))
		}
	}
	if held > 0 {
		b.AddUint8(byte(pending << (8 - held)))
	}
}

// addExtensions writes each extension as its type, a length and its value, in rising order of type.
func addExtensions(b *cryptobyte.Builder, m *manifest.Manifest) {
	all := manifest.Extensions{}
	maps.Copy(all, m.Extensions)
	if m.Approval != nil {
		all[manifest.ExtensionApproval] = encodeApproval(m.Approval)
	}
	if m.Approval != nil && m.Approval.Annex != nil {
		all[manifest.ExtensionAnnex] = EncodeAnnex(m.Approval.Annex)
	}
	if m.StandIn {
		var key cryptobyte.Builder
		addTokenKey(&key, m.Token)
		all[manifest.ExtensionStandIn] = key.BytesOrPanic()
	}
	if m.LastWithdrawal != 0 {
		all[manifest.ExtensionLastWithdrawal] = binary.BigEndian.AppendUint64(nil, m.LastWithdrawal)
	}
	for _, t := range slices.Sorted(maps.Keys(all)) {
		b.AddUint8(uint8(t))
		codec.AddBytes(b, all[t])
	}
}

// encodeApproval returns the value of ExtensionApproval.
func encodeApproval(a *manifest.Approval) []byte {
	data := append(a.Body(), byte(len(a.Signatures)))
	for _, s := range a.Signatures {
		data = append(data, s[:]...)
	}
	return data
}

// EncodeAnnex returns the value of manifest.ExtensionAnnex.
func EncodeAnnex(x *manifest.Annex) []byte {
	var b cryptobyte.Builder
	x.AddSections(&b)
	codec.AddList(&b, x.Signatures, func(b *cryptobyte.Builder, s manifest.ApprovalSignature) { b.AddBytes(s[:]) })
	return b.BytesOrPanic()
}
