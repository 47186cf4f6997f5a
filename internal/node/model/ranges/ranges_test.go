package ranges

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
)

func TestAServerGetsOnlyValuesInItsRanges(t *testing.T) {
	numbers := func(count int, format string) string {
		items := make([]string, count)
		for i := range items {
			items[i] = fmt.Sprintf(format, i)
		}
		return strings.Join(items, ",")
	}
	biases := func(count int) string { return `"logit_bias":{` + numbers(count, `"%d":1`) + "}" }
	stops := func(count int) string { return `"stop_token_ids":[` + numbers(count, "%d") + "]" }
	// Each case has what llama.cpp and vLLM get, or a part of the refusal.
	for fields, want := range map[string][2]string{
		`"temperature":1e-45`:             {`"temperature":0}`, `"temperature":0}`},
		`"temperature":0.001`:             {`"temperature":0.001}`, `"temperature":0.001}`},
		`"temperature":3`:                 {`"temperature":3}`, `"temperature" must lie between 0 and 2`},
		`"temperature":1,"top_p":1e-45`:   {`"temperature":0}`, `"temperature":0}`},
		`"top_k":-5`:                      {`"top_k":0`, `"top_k":0`},
		`"seed":-1`:                       {`"seed":-1}`, `"seed":-1}`},
		`"seed":-4294967297`:              {`"seed":0}`, `"seed":-4294967297}`},
		`"seed":18446744073709551614`:     {`"seed":4294967294}`, `"seed":-2}`},
		`"reasoning_effort":"unheard-of"`: {`"unheard-of"}`, `"user"}]}`},
		biases(1024):                      {`"1023":1`, `"1023":1`},
		biases(1025):                      {`"1024":1`, `"logit_bias" may name 1024`},
		stops(128):                        {`support "stop_token_ids"`, "127]"},
		stops(128) + `,"min_tokens":2`:    {`support "min_tokens"`, `"stop_token_ids" may name 96`},
	} {
		for i, server := range []Server{Llama, VLLM} {
			r, err := chat.Parse([]byte(`{"messages":[{"role":"user","content":"q"}],` + fields + "}"))
			if err != nil {
				t.Fatal(err)
			}
			err = server.Fit(r)
			got := string(r.Encode())
			if err != nil {
				got = err.Error()
			}
			if !strings.Contains(got, want[i]) {
				t.Errorf("for server %d, %.60s became %.200s", i, fields, got)
			}
		}
	}
}

func TestEachNumericOptionHasARange(t *testing.T) {
	for field := range reflect.TypeFor[chat.Request]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		numeric := slices.Contains([]string{"int", "*int", "float64", "*float64"}, field.Type.String())
		if numeric && name != "n" && !slices.ContainsFunc(Llama.Options(), func(o Option) bool { return o.Field == name }) {
			t.Errorf("Options lacks %q, so no test tries its ends", name)
		}
	}
}

func TestAPhoneRefusesJustWhatNeitherServerTakes(t *testing.T) {
	for i, ofLlama := range Llama.Options() {
		ofVLLM := VLLM.Options()[i]
		least, most := min(ofLlama.Least, ofVLLM.Least), max(ofLlama.Most, ofVLLM.Most)
		for value, taken := range map[float64]bool{least: true, most: true, least - 1: false, most + 1: false} {
			if _, err := chat.Parse(fmt.Appendf(nil, `{"messages":[{"role":"user","content":"q"}],%q:%f}`, ofLlama.Field, value)); (err == nil) != taken {
				t.Errorf("%s of %v gave %v", ofLlama.Field, value, err)
			}
		}
	}
}
