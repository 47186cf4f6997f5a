package outgoing

import (
	"testing"

	"larchmere.example/blindlot/internal/wire/problem"
)

func TestReleasedPhonesSendAQuestionOfUncertainBlameNoFurther(t *testing.T) {
	if body := string(Body(problem.New(problem.ModelFailed, "why"))); body != `{"type":"urn:blindlot:problem:rejected","detail":"why","uncertain":true}` {
		t.Error(body)
	}
}
