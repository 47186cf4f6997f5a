package provision

import (
	"bytes"
	"os"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
)

func TestEveryLogReplicaGetsTheOperatorsKeyForNames(t *testing.T) {
	f, top := provisioned(t)
	kept, err := os.ReadFile(string(f.Secret(Operator, NamesKeyFile)))
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range top.With(mtls.Log) {
		if given, err := os.ReadFile(f.Path(machineFile(m.Name, NamesKeyFile))); !bytes.Equal(given, kept) {
			t.Errorf("%s has another key: %v", m.Name, err)
		}
	}
}
