package witness

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
)

// A key's name is not signed, and JSON writes each of these characters as six. Two such deposits
// would make every honest witness's report too long for a starting peer to read.
func TestAHostileWitnessCannotSwellItsPeersReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		w.offer(0, w.trunk)
		honest, hostile := w.members[0].running, w.members[6].running
		d := hostile.newDeposit(head{})
		d.Incarnation++
		signature := hostile.depositor.Sign(hostile.cfg.Origin, d.signed())
		d.Signature = signature[:]
		d.Witness = notesign.NewWitnessSigner(strings.Repeat("<", 100_000), w.members[6].secret).Key()

		var body bytes.Buffer
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false)
		encoder.Encode(depositRequest{strings.Repeat("n", nonceSize), d})
		reply := httptest.NewRecorder()
		honest.serveDeposit(reply, httptest.NewRequest(http.MethodPost, "/deposit", &body))
		honest.mu.Lock()
		defer honest.mu.Unlock()
		if size := len(honest.state.encode()); reply.Code != http.StatusForbidden || size > maxPeerReply/16 {
			t.Errorf("the deposit got status %d, and the state has %d bytes", reply.Code, size)
		}
	})
}
