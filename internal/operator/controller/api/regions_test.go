package api

import (
	"fmt"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

func TestPoolsThatPhonesCouldNotReachAreRefused(t *testing.T) {
	root := new(trustroot.Root)
	drafting.SetRegions(root, []byte(`[{"name": "eu"}, {"name": "us"}]`))
	in := func(first, second string) pool.List {
		return pool.List{{Name: "a", Region: first}, {Name: "b", Region: second}}
	}
	for want, c := range map[string][2]pool.List{
		"<nil>":               {in("", ""), in("eu", "us")},
		"must stay in region": {in("eu", "eu"), in("eu", "us")},
		"has no servers":      {nil, in("eu", "asia")},
		"first region":        {nil, in("us", "eu")},
	} {
		if err := checkRegions(c[1], c[0], root); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
