package provision

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// proposedRootFile holds the keys of the trust root that follow from the topology,
// once they differ from the first root's.
const proposedRootFile = "trust-root.proposed.json"

const developmentAccountLife = 10 * 365 * 24 * time.Hour

// trustRoot writes the first trust root and device.json, once. Installed apps follow only
// signed successors, so a later change of topology yields a proposal for one.
func (j *job) trustRoot() {
	path := publicFile(App, trustRootFile)
	root, shipped := j.wantedRoot(), j.record(trustRootFile)
	if !j.checkWitnessMix(shipped == nil || j.opts.NewTrustRoot) {
		return
	}
	if shipped == nil {
		drafting.SetMinApprovalSerial(root, 1) // so that platforms launch nothing before the first approval
		drafting.DemandLoggedChips(root)
		if len(j.topology.Pools) > 0 {
			drafting.DemandPools(root)
		}
	} else {
		first := new(trustroot.Root)
		if !j.check(config.Decode(j.folder.Path(path), shipped, first)) {
			return
		}
		drafting.KeepChoices(root, first)
		if !j.opts.NewTrustRoot {
			j.propose(first, root)
			root = first
		}
	}
	if j.development {
		root.MarkDevelopment()
	}
	if shipped == nil && j.topology.SimulatedHardware != 0 {
		drafting.SimulateVendor(root, simvendor.Public().PublicKeys())
	}
	if shipped == nil || !bytes.Equal(shipped, j.marshal(root)) && (j.development || j.opts.NewTrustRoot) {
		j.writeJSON(path, root)
	}
	if shipped == nil || j.opts.NewTrustRoot || j.existing(deviceFile) == nil {
		// Only named chats keep a seat to its fair share, so an app must choose to send others.
		settings := trustroot.Settings{AccountToken: j.developmentAccount(), RequireChatNames: !j.development}
		j.writeJSON(deviceFile, trustroot.Device{Root: *root, Settings: settings})
	} else if j.development {
		j.markDevelopment(deviceFile)
	}
}

// checkWitnessMix refuses a new fleet that one witness's stop would halt. A running one must still be able to renew and to mend that, so it gets a note.
func (j *job) checkWitnessMix(isNew bool) bool {
	err := j.topology.CheckWitnessMix()
	if err != nil && !isNew {
		j.note(err.Error())
		return true
	}
	return j.check(err)
}

// propose writes the proposal if the topology has changed. An earlier proposal
// is always replaced, since it may name keys that have gone.
func (j *job) propose(first, wanted *trustroot.Root) {
	changes := drafting.Changes(first, wanted)
	if changes == "nothing" && j.existing(proposedRootFile) == nil {
		return
	}
	j.check(wanted.Validate())
	var keys map[string]json.RawMessage
	j.check(json.Unmarshal(j.marshal(wanted), &keys))
	for _, key := range drafting.Choices {
		delete(keys, key)
	}
	if regions := wanted.Extensions[trustroot.KeyRegions]; regions != nil {
		keys["extensions"] = j.marshal(map[string]json.RawMessage{trustroot.KeyRegions: regions})
	}
	proposal := j.marshal(keys)
	if !bytes.Equal(proposal, j.existing(proposedRootFile)) {
		j.write(proposedRootFile, proposal)
		j.note(fmt.Sprintf(`the topology calls for another trust root. Phones learn of that only from a successor: give %s to "trust-root draft"`,
			j.folder.Path(proposedRootFile)))
	}
}

func (j *job) developmentAccount() string {
	if j.topology.Accounts != nil || j.secret(AccountSeedFile) == nil {
		return ""
	}
	minter := account.NewMinter(j.keepSeed(secretFile(App, AccountSeedFile)))
	token, err := minter.Mint("development", time.Now().Add(developmentAccountLife))
	j.check(err)
	return token
}

func (j *job) wantedRoot() *trustroot.Root {
	t, own := j.topology, j.publicKeys(App)
	root := &trustroot.Root{
		Fleet: t.Fleet, Version: 1,
		Log:                 trustroot.Log{Origin: j.origin(), Keys: []checkpoint.LogKey{j.publicKeys(Operator).Log}},
		WitnessQuorum:       t.Quorum(),
		HardwareAuthorities: j.publicKeys(Hardware).authorities(),
		Hardware:            t.Hardware,
		Approvers:           []manifest.ApproverKey{own.Approver},
		MinLiveSeats:        t.Floor(), MaxManifestAge: t.MaxManifestAge, MinKeyLifetime: t.MinKeyLifetime,
		TLSRoots: string(j.publicRoots(slices.Concat(t.With(mtls.Relay), t.With(mtls.Issuer)))),
		RootKeys: own.Roots, RootThreshold: rootThreshold,
	}
	for _, m := range t.With(mtls.Witness) {
		root.Witnesses = append(root.Witnesses, j.publicKeys(partyOf(m)).Witness)
	}
	j.listServers(root)
	return root
}
