// Package chip gets evidence from the confidential machine that a platform runs in: its processor's report, through the kernel's
// configfs-tsm interface, and its GPUs' evidence, from NVIDIA's collector. It verifies nothing.
// A simulated machine stands behind the same two interfaces.
package chip

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"

	"github.com/google/go-configfs-tsm/configfs/configfsi"
	"github.com/google/go-configfs-tsm/configfs/linuxtsm"
	"github.com/google/go-configfs-tsm/report"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/platform/simvendor"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/evidence/trim"
	"larchmere.example/blindlot/internal/verify/gpu"
)

// Config says where a seat's evidence comes from. The zero Config is this machine.
type Config struct {
	// ChipCertificate holds a SEV-SNP chip's certificate (VCEK), for a host that does not supply it. It is read for each report.
	ChipCertificate config.Path `json:"chip_certificate,omitempty"`
	// SimulatedMachine holds a simvendor.Machine, which then answers in place of this one. It is read for each report.
	// Only a development fleet's phones accept that.
	SimulatedMachine config.Path `json:"simulated_machine,omitempty"`
}

// Present reports whether this machine's kernel offers reports, whatever any config says.
func Present() bool {
	_, err := linuxtsm.MakeClient()
	return err == nil
}

// Report has the processor report on data, and returns that as a bundle holds it.
func (c Config) Report(kind evidence.Kind, data [64]byte) (e attest.Evidence, err error) {
	kernel, err := c.kernel()
	if err != nil {
		return e, err
	}
	fromHost := kind == evidence.SEVSNP && c.ChipCertificate == ""
	response, err := report.Get(kernel, &report.Request{InBlob: data[:], GetAuxBlob: fromHost})
	if err != nil {
		return e, fmt.Errorf("asking the kernel for a report: %w", err)
	}
	switch e.Report = response.OutBlob; {
	case kind == evidence.TDX:
		e.Report, e.Certificate, err = trim.Quote(response.OutBlob)
	case fromHost:
		e.Certificate, err = findVCEK(response.AuxBlob)
	default:
		e.Certificate, err = ReadFile(string(c.ChipCertificate))
		e.Certificate = InDER(e.Certificate)
	}
	return e, err
}

func (c Config) kernel() (configfsi.Client, error) {
	if c.SimulatedMachine == "" {
		kernel, err := linuxtsm.MakeClient()
		if err != nil {
			return nil, fmt.Errorf("this is not a confidential guest with Linux 6.7 or later and configfs mounted: %w", err)
		}
		return kernel, nil
	}
	var m simvendor.Machine
	err := config.Load(string(c.SimulatedMachine), &m)
	return simvendor.Public().Kernel(m), err
}

// findVCEK reads the table of certificates that a host supplies, as AMD's "Guest-Hypervisor Communication Block" specification has it.
func findVCEK(table []byte) ([]byte, error) {
	const rowSize, vcekGUID = 24, "\x63\xda\x75\x8d\xe6\x64\x45\x64\xad\xc5\xf4\xb9\x3b\xe8\xac\xcd"
	for row := range slices.Chunk(table, rowSize) {
		if len(row) < rowSize || bytes.Equal(row, make([]byte, rowSize)) {
			break
		}
		offset, length := uint64(binary.LittleEndian.Uint32(row[16:])), uint64(binary.LittleEndian.Uint32(row[20:]))
		if string(row[:16]) == vcekGUID && offset+length <= uint64(len(table)) {
			return table[offset:][:length], nil
		}
	}
	return nil, errors.New(`the host supplies no certificate (VCEK) for the chip: install it on the host, or name its file in the key "chip_certificate"`)
}

// These are part of the measured image. No config names them, or the operator could run any program beside the root key, and accept any GPU.
const (
	collector      = "/usr/bin/nvattest"
	referencesFile = "/usr/share/blindlot/gpu-references.json"
)

// References returns what the image accepts of the machine's GPUs and switches.
func (c Config) References() (r gpu.References, err error) {
	if c.SimulatedMachine != "" {
		return simvendor.References(0), nil
	}
	if err = config.Load(referencesFile, &r); err != nil {
		err = fmt.Errorf("the guest's image must hold the GPUs' reference values, as docs/operations/hardware.md says: %w", err)
	}
	return r, err
}

// A DeviceKind is what NVIDIA's collector calls GPUs or NVSwitches.
type DeviceKind string

// The kinds of device. A simulated machine has only GPUs.
const (
	GPU    DeviceKind = "gpu"
	Switch DeviceKind = "nvswitch"
)

// Devices has each of the machine's devices of a kind answer a nonce, and returns a gpu.Collection in JSON.
func (c Config) Devices(ctx context.Context, kind DeviceKind, nonce [32]byte) ([]byte, error) {
	if c.SimulatedMachine != "" {
		var m simvendor.Machine
		err := config.Load(string(c.SimulatedMachine), &m)
		return simvendor.Public().GPUs(m, nonce), err
	}
	cmd := exec.CommandContext(ctx, collector, "collect-evidence", "--device", string(kind), "--nonce", hex.EncodeToString(nonce[:]), "--format", "json")
	cmd.Env = []string{}
	collection, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", collector, err)
	}
	return collection, nil
}

// ReadFile reads a report or a certificate. Of a larger file it reads only enough to tell that it is too large.
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, evidence.MaxSize+1))
}

// InDER returns a certificate that was saved in DER or in PEM.
func InDER(certificate []byte) []byte {
	text, _ := config.Text(certificate) // What is not text is taken for DER.
	if block, _ := pem.Decode(text); block != nil {
		return block.Bytes
	}
	return certificate
}
