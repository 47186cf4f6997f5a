package api

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
)

// ServersFile lies beside the OperatorFile, and holds Servers. It is a file of its own since release 3c689641 refuses a config with a key that it does not know.
const ServersFile = "operator-servers.json"

// ErrNoServers says that an earlier release provisioned the folder.
var ErrNoServers = fmt.Errorf("the folder has no %s: provision it again", ServersFile)

// Servers lists the relays, gateways and issuers of all regions.
type Servers struct {
	List []Server `json:"servers"`
	// RelayRoots holds the authority of those relays whose public certificates their own party issues.
	RelayRoots config.Path `json:"relay_roots"`
}

// A Server is a relay, a gateway or an issuer.
type Server struct {
	Name   string    `json:"name"`
	Role   mtls.Role `json:"role"`
	Region string    `json:"region,omitempty"`
	// URL is a relay's public one, since relays belong to another party. The others take the operator's certificate at theirs.
	URL string `json:"url"`
}

// Servers reads the folder's ServersFile.
func (o *Operator) Servers() (s Servers, err error) {
	if err = config.Load(filepath.Join(o.dir, ServersFile), &s); errors.Is(err, fs.ErrNotExist) {
		err = ErrNoServers
	}
	return s, err
}

// ClientFor returns a client that reaches only the given gateway or issuer.
func (o *Operator) ClientFor(s Server) *http.Client {
	return &http.Client{Transport: o.Identity.Transport(mtls.Peer{Role: s.Role, Name: s.Name})}
}
