package model

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

// BenchmarkTwentyTools times what a node does for a chat's tools before it asks vLLM, and weighs what it keeps during the answer.
func BenchmarkTwentyTools(b *testing.B) {
	var tools []string
	for i := range 20 {
		tools = append(tools, fmt.Sprintf(`{"type":"function","function":{"name":"record_%d","strict":true,"parameters":{"type":"object","required":["note"],"additionalProperties":false,`+
			`"properties":{"note":{"type":"string"},"dose%[1]d":{"type":"number"},"days":{"type":"integer"},"route":{"enum":["oral","skin","vein"]},"others":{"type":"array","items":{"type":"string"}}}}}}`, i))
	}
	body := []byte(chatOf("q", `"tools":[`+strings.Join(tools, ",")+`]`))
	d := dialect{vLLM: &vLLMDialect{calls: jsonForm}}
	var kept []any
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	before := heap()
	b.ReportAllocs()
	for b.Loop() {
		r, _ := chat.Parse(body)
		terms, err := d.translate(r, 100)
		if err == nil {
			_, _, err = d.vLLM.bind(b.Context(), nil, r, terms)
		}
		if err != nil {
			b.Fatal(err)
		}
		if b.ReportMetric(float64(len(r.Grammar)), "grammar-B"); len(kept) < 20 {
			kept = append(kept, r, terms)
		}
	}
	b.ReportMetric((heap()-before)/float64(len(kept)/2), "kept-B")
	runtime.KeepAlive(kept)
}
