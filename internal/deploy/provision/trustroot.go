package provision

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// proposedRootFile is the trust root that the topology now calls for, if it differs from the first.
const proposedRootFile = "trust-root.proposed.json"

const developmentAccountLife = 10 * 365 * 24 * time.Hour

// trustRoot writes the first trust root and device.json, once. Installed apps follow only
// signed successors, so a later change of topology yields a proposal for one.
func (j *job) trustRoot() {
	root, path := j.wantedRoot(), publicFile(App, trustRootFile)
	if shipped := j.existing(path); shipped == nil || j.opts.NewTrustRoot {
		j.writeJSON(path, root)
	} else if !bytes.Equal(shipped, j.marshal(root)) && j.err == nil {
		j.writeJSON(proposedRootFile, root)
		if j.opts.Note != nil {
			j.opts.Note(fmt.Sprintf("the topology differs from the first trust root. Phones learn of that only from a successor: %s has its content",
				j.folder.Path(proposedRootFile)))
		}
		return
	} else if j.existing("device.json") != nil {
		return
	}

	device := struct {
		*trustroot.Root
		AccountToken string `json:"account_token,omitempty"`
	}{Root: root}
	if j.topology.Accounts == nil && j.secret(AccountSeedFile) != nil {
		var err error
		minter := account.NewMinter(j.keepSeed(secretFile(App, AccountSeedFile)))
		device.AccountToken, err = minter.Mint("development", time.Now().Add(developmentAccountLife))
		j.check(err)
	}
	j.writeJSON("device.json", device)
}

func (j *job) wantedRoot() *trustroot.Root {
	t, own := j.topology, j.publicKeys(App)
	root := &trustroot.Root{
		Fleet: t.Fleet, Version: 1,
		Log:                 trustroot.Log{Origin: j.origin(), Keys: []checkpoint.LogKey{j.publicKeys(Operator).Log}},
		WitnessQuorum:       t.Quorum(),
		HardwareAuthorities: j.publicKeys(Hardware).authorities(),
		Approvers:           []manifest.ApproverKey{own.Approver},
		MinLiveSeats:        t.Floor(), MaxManifestAge: t.MaxManifestAge, MinKeyLifetime: t.MinKeyLifetime,
		TLSRoots: string(j.publicRoots(slices.Concat(t.With(mtls.Relay), t.With(mtls.Issuer)))),
		RootKeys: own.Roots, RootThreshold: rootThreshold,
	}
	for _, m := range t.Machines {
		switch m.Role {
		case mtls.Witness:
			root.Witnesses = append(root.Witnesses, j.publicKeys(partyOf(m)).Witness)
		case mtls.Relay:
			root.Relays = append(root.Relays, m.URL())
		case mtls.Issuer:
			root.Issuers = append(root.Issuers, m.URL())
		}
	}
	return root
}
