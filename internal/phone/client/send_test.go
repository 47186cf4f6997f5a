package client

import (
	"testing"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Between the Machine's plan and its action, another process may store a view that this one cannot use.
func TestAnActionThatFindsNoManifestAsksForAView(t *testing.T) {
	c, err := New(&Config{root: new(trustroot.Root)}, Options{Storage: new(device.Memory)})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	r := c.newRun(t.Context(), question.Call{})
	for _, need := range []question.Need{question.Bundle, question.Part, question.Message, question.Opinion} {
		if _, err := r.newFetch(question.Send{Need: need}); err == nil || faultOf(err).Cause != question.OldView {
			t.Errorf("need %d got %v", need, err)
		}
	}
	r.settle(question.Settle{Unconfirmed: true})
	if r.snapshot().drawable != nil {
		t.Error("it settled on no view")
	}
}
