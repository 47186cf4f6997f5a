package provision

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/issuer/account"
)

// A Folder holds one party's part of a deployment, or in development every party's:
//
//	secrets/PARTY/    never leaves that party
//	public/PARTY/     copied to every other party
//	machines/NAME/    copied to that machine: its config and its keys
//	data/NAME/        what that machine's server writes
//	device.json       the app team's: the trust root
//	operator.json     the operator's: for status and release commands, with operator-servers.json
type Folder string

// NewFolder makes dir absolute.
func NewFolder(dir string) (Folder, error) {
	if dir == "" {
		return "", errors.New("no folder is named")
	}
	abs, err := filepath.Abs(dir)
	return Folder(abs), err
}

// Path joins elements to the folder.
func (f Folder) Path(elem ...string) string {
	return filepath.Join(append([]string{string(f)}, elem...)...)
}

// Topology is where a development cluster keeps its topology.
func (f Folder) Topology() string { return f.Path("topology.json") }

// Device is the path of the phones' config.
func (f Folder) Device() string { return f.Path(deviceFile) }

// FirstRoot is the path of the first trust root, of which every party has a copy.
func (f Folder) FirstRoot() string { return f.Path(publicFile(App, trustRootFile)) }

// RelaysAuthority returns the relays' present TLS authorities, in PEM, if rootFile is a folder's Device or FirstRoot.
// The first trust root names only their first, and is the one under which every later root can be checked.
func RelaysAuthority(rootFile string) []byte {
	dir := filepath.Dir(rootFile)
	if filepath.Base(rootFile) == trustRootFile {
		dir = filepath.Join(dir, "..", "..")
	}
	data, _ := os.ReadFile(Folder(dir).Path(publicFile(Relays, caFile))) // a file that lies elsewhere has none
	return data
}

// Certificates is the path of a party's list of its machines' certificates. The operator and the relays' party have one.
func (f Folder) Certificates(p Party) string { return f.Path(publicFile(p, certificatesFile)) }

// Config is the path of a machine's config.
func (f Folder) Config(machine string) string { return f.Path(machineFile(machine, configFile)) }

// Data is a machine's data folder.
func (f Folder) Data(m topology.Machine) string {
	dir := dataDir(m)
	if filepath.IsAbs(dir) {
		return dir
	}
	return f.Path(machineFile(m.Name, dir))
}

// Secret is the path of one of a party's secrets.
func (f Folder) Secret(p Party, name string) config.Path {
	return config.Path(f.Path(secretFile(p, name)))
}

// Accounts mints the JWTs of a deployment that names no identity provider.
func (f Folder) Accounts() (*account.Minter, error) {
	seed, err := config.Secret(f.Secret(App, AccountSeedFile))
	return account.NewMinter(seed), err
}

// The parties' secrets. Each is 32 bytes in hex, but for the log's key, which is in note format.
const (
	LogKeyFile      = "log.key"       // operator
	NamesKeyFile    = "names.key"     // operator
	GatewaySeedFile = "gateway.seed"  // operator, if the first release made it
	IssuerSeedFile  = "issuer.seed"   // likewise
	AuthorityFile   = "authority.key" // hardware
	WitnessKeyFile  = "witness.key"   // each witness
	ApproverFile    = "approver.key"  // app
	AccountSeedFile = "accounts.seed" // app
)

const (
	configFile     = "config.json"
	trustRootFile  = "trust-root.json"
	jwksFile       = "accounts.jwks"
	keysFile       = "keys.json"
	caFile         = "ca.pem"
	deviceFile     = "device.json"
	roleFile       = "role.env"
	fabricCertFile = "tls.pem"
	// certificatesFile lists the last renewal of a party's machines' certificates, without their keys.
	certificatesFile = "certificates.pem"
)

// These paths are relative to a Folder.

func secretFile(p Party, name string) string  { return filepath.Join("secrets", string(p), name) }
func publicFile(p Party, name string) string  { return filepath.Join("public", string(p), name) }
func machineFile(machine, name string) string { return filepath.Join("machines", machine, name) }

// dataDir is as m's config gives it.
func dataDir(m topology.Machine) string { return cmp.Or(m.DataDir, "../../data/"+m.Name) }
