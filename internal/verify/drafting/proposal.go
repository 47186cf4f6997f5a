package drafting

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/sign"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

const proposalVersion = 1

// A Proposal is a successor as a file, on its way round the offline keys.
type Proposal struct {
	Successor *manifest.Successor
	// Root is what Successor holds.
	Root *trustroot.Root
}

type proposalFile struct {
	Version int `json:"version"`
	// Root is signed without the white space between its tokens.
	Root       json.RawMessage `json:"root"`
	Signatures []endorsement   `json:"signatures"`
}

type endorsement struct {
	Key       manifest.OfflineKey `json:"key"`
	Signature []byte              `json:"signature"`
}

// LoadProposal reads what Save wrote.
func LoadProposal(path string) (Proposal, error) {
	var file proposalFile
	if err := config.Load(path, &file); err != nil {
		return Proposal{}, err
	}
	var compact bytes.Buffer
	if file.Version != proposalVersion || json.Compact(&compact, file.Root) != nil {
		return Proposal{}, fmt.Errorf(`%s is not a version %d file from "trust-root draft"`, path, proposalVersion)
	}
	p := Proposal{&manifest.Successor{Root: compact.Bytes()}, new(trustroot.Root)}
	for _, e := range file.Signatures {
		if len(e.Signature) != len(sign.Signature{}) {
			return Proposal{}, errors.New(path + ": a signature is damaged")
		}
		p.Successor.Endorsements = append(p.Successor.Endorsements, manifest.Endorsement{Key: e.Key, Signature: sign.Signature(e.Signature)})
	}
	return p, config.Decode(path, p.Successor.Root, p.Root)
}

// Save durably writes p as JSON that a signer can read.
func (p Proposal) Save(path string) error {
	file := proposalFile{proposalVersion, p.Successor.Root, []endorsement{}}
	for _, e := range p.Successor.Endorsements {
		file.Signatures = append(file.Signatures, endorsement{e.Key, e.Signature[:]})
	}
	return configfile.Save(path, file)
}
