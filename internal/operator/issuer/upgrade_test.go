package issuer

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// In each, ada has had 1 token of a quota of 10. Only the second version knows of the rest of that slot.
func TestEachVersionOfTheCreditFileStillOpens(t *testing.T) {
	for version, want := range map[string]int{"v1": 9, "v2": 15, "v2-keepers": 15} {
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

// The file is issuer-1's, which signed 1 token and was told that issuer-2 had signed 5. Its version stays 2, so that 3c689641 opens it.
func TestACreditFileWithCountsStaysReadable(t *testing.T) {
	dir, q := t.TempDir(), newQuota(new(memoryLedger), slotSize)
	must(0, os.CopyFS(dir, os.DirFS("testdata/v2-keepers")))
	q.name = "issuer-3"
	q.inherit(dir)
	q.claimInherited(t.Context(), someDay, manifest.LedgerEpoch{})
	if got := q.report(q.tally(someDay.Number, ada).query()); got.Charged != 0 || !maps.Equal(got.Counts, counts{"issuer-1": 1, "issuer-2": 5}) {
		t.Errorf("got %+v", got)
	}
}

func TestAnIssuerOf3c689641GetsCreditOnceAndAnOlderOneIsRefused(t *testing.T) {
	f := newFixture(t, 10)
	takeAll(t, f.quota, 2)
	ask := func(fields string) *httptest.ResponseRecorder {
		w, query := httptest.NewRecorder(), fmt.Sprintf(`{"day":%s,"daily":10,%s}`, must(json.Marshal(dayOf(ada.ID, someDay.Number))), fields)
		f.serveTally(w, httptest.NewRequest(http.MethodPost, tallyPath, strings.NewReader(query)))
		return w
	}
	if w := ask(`"want":5`); w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), "upgrade it") {
		t.Errorf("an older issuer got %d, %s", w.Code, w.Body)
	}
	for _, field := range []string{"want", "wanted"} {
		if w := ask(fmt.Sprintf(`"number":%d,"book":7,%q:5`, someDay.Number, field)); !strings.Contains(w.Body.String(), `"to":7,"total":5}`) {
			t.Errorf("%s: got %d, %s", field, w.Code, w.Body)
		}
	}
	if _, n, err := f.obtain(2, 10); n != 3 {
		t.Errorf("%d tokens were left: %v", n, err)
	}
}
