package respond_test

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"testing"

	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestOnlyCodedErrorsTravel(t *testing.T) {
	for sent, want := range map[error]problem.Error{
		fmt.Errorf("secret: %w", problem.New(problem.Busy, "%d slots", 4)): {Code: problem.Busy, Detail: "4 slots"},
		fmt.Errorf("secret: %w", problem.TokenSpent):                       {Code: problem.TokenSpent},
		problem.ModelFailed:       {Code: problem.ModelFailed},
		problem.UnknownGatewayKey: {Code: problem.UnknownGatewayKey},
		errors.New("secret"):      {Code: problem.Internal},
	} {
		w := httptest.NewRecorder()
		respond.Problem(w, sent)
		if got := problem.Read(w.Result()); *got != want || !errors.Is(got, want.Code) || w.Code != want.Code.Status() {
			t.Errorf("%v arrived as %d %v, want %v", sent, w.Code, got, &want)
		}
	}
}
