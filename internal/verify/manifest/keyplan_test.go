package manifest_test

import (
	"reflect"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

func fullPlan() amend.KeyPlan {
	plan := amend.KeyPlan{TokenKeyLife: 24 * time.Hour, RetireToken: true}
	for i := range uint32(manifest.MaxComingKeys) {
		plan.Coming = append(plan.Coming, manifest.ComingKey{Epoch: 8 + i, Tag: manifest.TagOf([]byte{byte(i)})})
	}
	return plan
}

func TestAKeyPlanIsSmallAndReadsBack(t *testing.T) {
	before := &manifest.Manifest{Token: manifest.TokenKey{Epoch: 7}}
	m := amend.Clone(before)
	amend.SetKeyPlan(m, fullPlan())
	if got := amend.KeyPlanOf(m); !reflect.DeepEqual(got, fullPlan()) {
		t.Errorf("the plan reads back as %+v", got)
	}
	with, _ := logentry.Marshal(m)
	without, _ := logentry.Marshal(before)
	if grown := len(with) - len(without); grown != 125 {
		t.Errorf("the plan takes %d bytes", grown)
	}
	if before.KeyPlan().Coming != nil {
		t.Error("setting the plan changed a clone")
	}
	if k, named := m.KeyPlan().Find([]byte{3}); !named || k.Epoch != 11 {
		t.Errorf("the fourth key is found as %+v, %v", k, named)
	}
	if _, named := m.KeyPlan().Find([]byte("stranger")); named {
		t.Error("a key that is not named was found")
	}
	m.Token.Epoch = 9
	if first := m.KeyPlan().Coming[0]; first.Epoch != 10 {
		t.Errorf("epoch %d is still coming in epoch 9", first.Epoch)
	}
}

func FuzzKeyPlan(f *testing.F) {
	var seed manifest.Manifest
	amend.SetKeyPlan(&seed, fullPlan())
	entry, _ := logentry.Marshal(&seed)
	f.Add(entry)
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := manifest.Parse(data)
		if err != nil {
			return
		}
		plan := amend.KeyPlanOf(m)
		amend.SetKeyPlan(m, plan)
		if len(plan.Coming) > manifest.MaxComingKeys || !reflect.DeepEqual(amend.KeyPlanOf(m), plan) {
			t.Fatalf("%+v reads back as %+v", plan, amend.KeyPlanOf(m))
		}
	})
}
