package chip

import (
	"bytes"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-configfs-tsm/report"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/verify/evidence"
)

var machine = simvendor.MachineOf(evidence.SEVSNP, 0)

func TestANamedCertificateReplacesTheHosts(t *testing.T) {
	machineFile, certificateFile := filepath.Join(t.TempDir(), "machine.json"), filepath.Join(t.TempDir(), "vcek")
	_, der := simvendor.Public().Report(machine)
	for _, saved := range [][]byte{der, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})} {
		if err := errors.Join(configfile.Save(machineFile, machine), os.WriteFile(certificateFile, saved, 0o600)); err != nil {
			t.Fatal(err)
		}
		e, err := Config{config.Path(certificateFile), config.Path(machineFile)}.Report(evidence.SEVSNP, [64]byte{})
		if err != nil || !bytes.Equal(e.Certificate, der) {
			t.Errorf("got another certificate, and %v", err)
		}
	}
}

// The host writes the table, so nothing in it may crash the platform.
func FuzzFindVCEK(f *testing.F) {
	response, err := report.Get(simvendor.Public().Kernel(machine), &report.Request{InBlob: []byte{1}, GetAuxBlob: true})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(response.AuxBlob)
	f.Add(response.AuxBlob[:100])
	f.Fuzz(func(t *testing.T, table []byte) {
		if vcek, err := findVCEK(table[:len(table):len(table)]); err == nil && !bytes.Contains(table, vcek) {
			t.Fatal("the certificate is not in the table")
		}
	})
}
