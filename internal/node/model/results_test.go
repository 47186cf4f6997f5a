package model

import (
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

func TestAFunctionsResultGoesToTheCallOfItsName(t *testing.T) {
	call := func(name string) string {
		return `,{"role":"assistant","function_call":{"name":"` + name + `","arguments":"{}"}}`
	}
	result := func(name, text string) string {
		return `,{"role":"function","name":"` + name + `","content":"` + text + `"}`
	}
	const both = `,{"role":"assistant","tool_calls":[{"id":"1","function":{"name":"weight"}},{"id":"2","function":{"name":"age"}}]}`
	twice := strings.Replace(both, "age", "weight", 1)
	withID := func(id, text string) string { return result(`weight","tool_call_id":"`+id, text) }
	for messages, want := range map[string]string{
		call("weight") + call("age") + result("weight", "70") + result("age", "40"): "weight() age() 70 40 ",
		both + result("age", "40") + result("weight", "70"):                         "weight() age() 70 40 ",
		call("weight") + result("weight", "70") + "," + hello + result("age", "40"): "weight() 70 40 ",
		call("weight") + "," + hello + result("weight", "70"):                       "weight() 70 ",
		both + result("", "70") + result("", "40"):                                  "weight() age() 70 40 ",
		twice + withID("2", "40") + withID("1", "70"):                               "weight() weight() 70 40 ",
		call("weight") + "," + hello + result("", "70"):                             "weight() 70 ",
		call("weight") + result("", "70"):                                           "weight() 70 ",
		call("weight") + call("height") + result("age", "40"):                       "refused",
	} {
		r, err := chat.Parse([]byte(`{"messages":[` + hello + messages + `]}`))
		if err != nil {
			t.Fatal(err)
		}
		got := ""
		if _, err := (dialect{}).translate(r, 1); err != nil {
			got, r.Messages = "refused", nil
		}
		for _, m := range r.Messages {
			for _, c := range m.ToolCalls {
				got += string(c.Function.Name) + "() "
			}
			if m.Role == chat.ToolRole {
				got += m.Content.Text + " "
			}
		}
		if got != want {
			t.Errorf("%s: the model reads %q, want %q", messages, got, want)
		}
	}
}
