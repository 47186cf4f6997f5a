package drill

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/pprof"
	"runtime"
	"testing"
)

func TestFreeHeapIsOnlyWhatAServerReports(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(pprof.Index))
	defer server.Close()
	admin := peer(server.Listener.Addr().String())

	const size = 64 << 20
	held := make([]byte, size)
	if free := askFreeHeap(t.Context(), admin, 0, false); free <= 0 || free >= size/2 {
		t.Errorf("%d bytes are free while %d are held", free, size)
	}
	runtime.KeepAlive(held)

	late, cancel := context.WithCancel(t.Context())
	cancel()
	if window, baseline := askFreeHeap(late, admin, size, false), askFreeHeap(late, admin, size, true); window != 0 || baseline != size {
		t.Errorf("a silent server has %d bytes free, and %d in a baseline", window, baseline)
	}
}
