package model

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

const jsonMode = `"response_format":{"type":"json_object"}`

func calledWith(arguments, result string) string {
	return hello + `,{"role":"assistant","tool_calls":[{"id":"a","function":{"name":"f","arguments":` + quoted(arguments) + `}}]},` +
		`{"role":"tool","tool_call_id":"a","content":` + quoted(result) + `}`
}

func begunWith(text string) string {
	return hello + `,{"role":"assistant","content":` + quoted(text) + `}`
}

func TestDeepNestingNeverReachesTheServer(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		for depth, want := range map[int]error{256: nil, 257: problem.Rejected, 40000: problem.Rejected} {
			nested := `["]]",` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth)
			inPieces := calledWith("{}", "")
			for piece := range slices.Chunk([]byte(nested), 200) {
				inPieces += `,{"role":"tool","tool_call_id":"a","content":` + quoted(string(piece)) + `}`
			}
			for i, messages := range []string{calledWith(nested, "a"), calledWith("{}", nested), inPieces, begunWith(nested)} {
				reached := false
				s.answer = func(w http.ResponseWriter, _ *http.Request, _ string) {
					reached = true
					io.WriteString(w, word("{}")+ended("stop")+done)
				}
				if _, err := put(t, s.Engine, chat.Path, `{"messages":[`+messages+`],`+jsonMode+`}`); !errors.Is(err, want) || reached != (want == nil) {
					t.Errorf("chat %d, %d deep, gave %v, and reached the server: %t", i, depth, err, reached)
				}
			}
		}
	})
}

func TestAResultThatIsNoJSONMayHaveAnyBrackets(t *testing.T) {
	simulate(t, func(t *testing.T, s *standIn) {
		s.says(word("Noted.") + ended("stop") + done)
		if _, err := put(t, s.Engine, chat.Path, `{"messages":[`+calledWith("{}", strings.Repeat("[0, 1) 3 ", 300))+`]}`); err != nil {
			t.Error(err)
		}
	})
}

func TestAnAnswerThatNestsWithoutEndIsEnded(t *testing.T) {
	call := token(`{"tool_calls":[{"index":0,"function":{"name":"f","arguments":"[["}}]}`)
	for _, c := range []struct {
		fields, event string
		want          error
	}{{jsonMode, word("[["), problem.Rejected}, {twoTools, call, problem.Rejected}, {`"n":1`, word("[["), nil}} {
		simulate(t, func(t *testing.T, s *standIn) {
			s.says(strings.Repeat(c.event, 129) + ended("length") + done)
			if _, err := put(t, s.Engine, chat.Path, chatOf("q", c.fields)); !errors.Is(err, c.want) {
				t.Errorf("%s gave %v", c.fields, err)
			}
		})
	}
}
