package schema

import (
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

func TestEachSchemaThatIsJudgedCountsTowardTheLimit(t *testing.T) {
	r, err := chat.Parse([]byte(`{"messages":[{"role":"user","content":"q"}],"json_schema":{"a":1},"structured_outputs":{"json":{"b":22}},
		"tools":[{"type":"function","function":{"name":"f","parameters":{"c":333}}}],"functions":[{"name":"g","parameters":{"d":4444}}],
		"response_format":{"type":"json_schema","schema":{"e":55555},"json_schema":{"schema":{"f":666666}}}}`))
	if err != nil {
		t.Fatal(err)
	}
	size := 0
	for _, f := range fieldsOf(r) {
		size += len(f.Schema)
	}
	if len(fieldsOf(r)) != 6 || size != r.SchemaSize() {
		t.Errorf("%d schemas have %d bytes, and %d are counted", len(fieldsOf(r)), size, r.SchemaSize())
	}
}
