package node

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestANodeThatWaitsForItsEngineEndsWithItsPlatform(t *testing.T) {
	material, err := mtlstest.New(t).Files(mtls.Node, mtls.NodeName(0)).Read()
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		in, platform := io.Pipe()
		go func() {
			_, err := launch.Start(in, platform, launch.Boot{TLS: material})
			platform.CloseWithError(err)
		}()
		host, err := launch.Attach(in, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		ended := make(chan error, 1)
		go func() {
			ended <- Run(t.Context(), host, func(Config, launch.Boot) (Engine, error) {
				<-t.Context().Done()
				return nil, t.Context().Err()
			})
		}()
		if synctest.Wait(); len(ended) == 0 || !errors.Is(<-ended, launch.ErrGone) {
			t.Error("the node has not ended for want of its platform")
		}
	})
}
