package e2e

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

func TestAProxyOutlivesTheReaderOfItsOutput(t *testing.T) {
	reader, output, err := os.Pipe()
	ok(t, err)
	defer output.Close()
	ok(t, reader.Close())
	addr := mtlstest.FreeAddr(t)
	proxy := command(context.Background(), "proxy", "--config", "../testdata/v1/device.json", "--state", filepath.Join(t.TempDir(), "phone"), "--listen", addr)
	proxy.Stdout, proxy.Stderr = output, output
	ok(t, proxy.Start())
	defer proxy.Wait()
	defer proxy.Process.Kill()
	eventually(t, func() error {
		resp, err := http.Get("http://" + addr + "/v1/unknown")
		if err == nil {
			resp.Body.Close()
		}
		return err
	})
}
