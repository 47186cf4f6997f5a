package issuer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

// In each, ada has had 1 token of a quota of 10. Only the second version knows of the rest of that slot.
func TestEachVersionOfTheCreditFileStillOpens(t *testing.T) {
	for version, want := range map[string]int{"v1": 9, "v2": 15} {
		dir, l := t.TempDir(), new(memoryLedger)
		must(0, os.CopyFS(dir, os.DirFS("testdata/"+version)))
		must(0, l.Claim(t.Context(), someDay, dayOf(ada.ID, someDay.Number).slot(0), nil))
		q := newQuota(l, slotSize)
		q.inherit(dir)
		if got := drain(t, slots, q); got != want {
			t.Errorf("%s gave %d tokens, want %d", version, got, want)
		}
	}
}

func TestAnIssuerOfTheLastReleaseGetsCreditOnce(t *testing.T) {
	f := newFixture(t, 10)
	takeAll(t, f.quota, 2)
	query := fmt.Sprintf(`{"day":%s,"daily":10,"want":5}`, must(json.Marshal(dayOf(ada.ID, someDay.Number))))
	for _, want := range []string{`{"credit":5}`, `{"credit":3}`, `{}`} {
		w := httptest.NewRecorder()
		f.serveTally(w, httptest.NewRequest(http.MethodPost, tallyPath, strings.NewReader(query)))
		if got := strings.TrimSpace(w.Body.String()); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if status, _, _ := f.obtain(2, 1); status != http.StatusTooManyRequests {
		t.Errorf("status %d after all credit was given away", status)
	}
}
