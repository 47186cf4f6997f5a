package model

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/gif"
	"image/jpeg"
	"image/png"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/tinymodel"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The tiny model has a token for each letter, so one letter opens a call in this template.
const toolTemplate = `{%- if tools %}<|im_start|>system
{%- for t in tools %}
{{ t | tojson }}
{%- endfor %}<|im_end|>
{% endif %}{{ reasoning_effort or '' }}{{ 'slow' if enable_thinking }}{{ 'deep' if thinking }}
{%- for m in messages %}<|im_start|>{{ m.role }}
{{ m.content or '' }}
{%- for c in m.tool_calls or [] %}~{"name": "{{ c.function.name }}", "arguments": {{ c.function.arguments | tojson }}}^
{%- endfor %}<|im_end|>
{% endfor %}
{%- if add_generation_prompt %}<|im_start|>assistant
{% endif %}`

func llamaWithTools(t *testing.T) *Engine {
	model, _ := tinymodel.Write(t)
	template := filepath.Join(t.TempDir(), "chat.jinja")
	os.WriteFile(template, []byte(toolTemplate), 0o600)
	return llama(t, "--model", model, "--chat-template-file", template)
}

// leaning returns the field that makes the model prefer some letters, each less than the last. § stands for the end of its answer.
func leaning(letters string) string {
	biases := map[rune]int{}
	for i, letter := range []rune(letters) {
		if letter == '§' {
			biases[2] = 100 - 9*i
		} else {
			biases[260+letter-'!'] = 100 - 9*i
		}
	}
	encoded, _ := json.Marshal(biases)
	return `"temperature":0,"logit_bias":` + string(encoded)
}

// said returns all of an answer that a field can change.
func said(t *testing.T, e *Engine, body string) (string, error) {
	a, err := put(t, e, chat.Path, body)
	if err != nil {
		return "", err
	}
	if strings.HasPrefix(a.String(), "data:") {
		return a.String(), nil
	}
	whole, _ := chat.ParseCompletion(a.Bytes())
	var logprobs int
	if l := whole.Choices[0].Logprobs; l != nil {
		logprobs = bytes.Count(l.Content[0], []byte(`"token"`))
	}
	return fmt.Sprintf("%s|%s|%d read|%d probabilities", output(whole).Text(), asAnSDK(a.String()), whole.Usage.PromptTokens, logprobs), nil
}

// sharing returns the tools f and o, in each of which a reference leads to that tool's name.
func sharing(ref, target string) string {
	tool := `{"type":"function","function":{"name":"§","description":"","parameters":{"type":"object","required":["d"],"properties":{"d":{"$ref":"` + ref + `"}},` + target + `}}}`
	return `"tools":[` + strings.ReplaceAll(tool, "§", "f") + "," + strings.ReplaceAll(tool, "§", "o") + "]"
}

func TestLlamaShowsTheModelEachNumberAsItWasWritten(t *testing.T) {
	e := llamaWithTools(t)
	for _, number := range []string{"12345.67", "-1200004.5", "18446744073709551615", "9007199254740993", "0.25"} {
		r, _ := chat.Parse([]byte(`{"tools":[{"type":"function","function":{"name":"f","description":"","parameters":{"maximum":` + number + `,"default":[` + number + `]}}}],` +
			`"messages":[{"role":"user","content":"q"},{"role":"assistant","tool_calls":[{"function":{"name":"f","arguments":"{\"a\":` + number + `}"}}]},{"role":"tool","content":"a"}]}`))
		e.dialect.translate(r, 1)
		prompt, err := render(t.Context(), &e.server, r.Encode())
		if strings.Count(prompt, number) != 3 || strings.Contains(prompt, `"0.25"`) {
			t.Errorf("%s is shown as %s: %v", number, prompt, err)
		}
	}
}

// A model can end a call with no arguments at all, and its app sends that back.
func TestLlamaReadsAnEarlierCallWithNoArguments(t *testing.T) {
	const called = `{"role":"assistant","tool_calls":[{"id":"a","function":{"name":"f","arguments":""}}]},{"role":"tool","tool_call_id":"a","content":"b"}`
	if _, err := put(t, llamaWithTools(t), chat.Path, `{"max_tokens":1,"messages":[{"role":"user","content":"q"},`+called+`]}`); err != nil {
		t.Error(err)
	}
}

// A field that is added to the allow-list fails this test until it has a case here.
func TestLlamaHeedsOrRefusesEveryField(t *testing.T) {
	const (
		cold, hot = `"temperature":0`, `"temperature":5,"seed":1`
		refused   = "refused"
		changed   = ""
		drug      = `{"type":"object","properties":{"d":{"type":"string","pattern":"^\\d$"}},"required":["d"]}`
		f, o      = `{"name":"f","parameters":` + drug + `}`, `{"name":"o","parameters":` + drug + `}`
		tools     = `"tools":[{"type":"function","function":` + f + `},{"type":"function","function":` + o + `}]`
	)
	ending, calling := leaning(`§}`), leaning(`§~^o{"}:,`)
	format := func(schema string) string {
		return `"response_format":{"type":"json_schema","json_schema":{"schema":` + schema + `}}`
	}
	e, tried := llamaWithTools(t), map[string]bool{"messages": true, "model": true}
	for _, c := range []struct{ beside, field, want string }{
		{cold, `"chat_template_kwargs":{"enable_thinking":true}`, changed},
		{cold, `"chat_template_kwargs":{"thinking":true}`, changed},
		{cold, `"chat_template_kwargs":{"reasoning_effort":"low"}`, changed},
		{cold, `"reasoning_effort":"high"`, changed},
		{cold, `"reasoning_effort":"none"`, changed},
		{cold, `"frequency_penalty":2`, changed},
		{cold, `"presence_penalty":2`, changed},
		{cold, `"repeat_penalty":5`, changed},
		{cold, `"repetition_penalty":5`, changed},
		{cold, `"logit_bias":{"292":100}`, `^AAA`},
		{cold, `"logit_bias":{"99999":100}`, refused},
		{cold, `"logprobs":true`, changed},
		{cold + `,"logprobs":true`, `"top_logprobs":2`, `3 probabilities`},
		{cold + "," + tools, `"logprobs":true`, `[1-9]\d* probabilities`},
		{leaning("A"), `"max_tokens":2`, `^AA\|length`},
		{leaning("A") + `,"max_tokens":2`, `"max_completion_tokens":-1`, `^AA\|length`},
		{leaning("A"), `"max_completion_tokens":3`, `^AAA\|length`},
		{cold, `"max_tokens":0`, refused},
		{ending, `"min_tokens":5`, refused},
		{ending, `"ignore_eos":true`, `length`},
		{cold, `"n":2`, refused},
		{leaning("AB") + `,"repeat_penalty":10`, `"stop":"B"`, `^A\|stop`},
		{cold, `"stop_token_ids":[292]`, refused},
		{cold, `"stream":true`, `\[DONE\]`},
		{cold + `,"stream":true`, `"stream_options":{"include_usage":true}`, `"usage"`},
		{`"seed":1,"temperature":0`, `"temperature":5`, changed},
		{hot, `"seed":2`, changed},
		{hot, `"top_k":1`, changed},
		{hot, `"top_p":0.01`, changed},
		{hot, `"min_p":1`, changed},
		{hot, `"typical_p":0.01`, changed},

		{ending, `"response_format":{"type":"json_object"}`, `^\{\s*\}\s*\|stop`},
		{ending, `"structured_outputs":{"json_object":true}`, `^\{\s*\}\s*\|stop`},
		{ending, `"response_format":{"type":"json_schema","schema":{"const":1}}`, `^1\s*\|stop`},
		{ending, `"response_format":{"type":"json_schema"}`, refused},
		{leaning("§7"), format(`{}`), `^7\s*\|stop`},
		{ending, `"json_schema":{"const":1}`, `^1\s*\|stop`},
		{ending, `"structured_outputs":{"json":{"const":1}}`, `^1\s*\|stop`},
		{ending, format(`{"type":"string","pattern":"^\\d{2}[\\-\\.]\\/(?:mg|ml)?[Xx]\"$"}`), `^"\d\d[-.]\\?/(mg|ml)?[Xx]\\""\s*\|stop`},
		{leaning("§7"), format(`{"type":"number","minimum":1,"maximum":2}`), refused},
		{leaning("§1"), format(`{"type":["number","null"],"exclusiveMinimum":0.5,"maximum":1}`), `^1\s*\|stop`},
		{leaning("1§"), format(`{"type":"integer","minimum":0,"maximum":18446744073709551615}`), `^1{20}\s*\|stop`},
		{leaning("1§"), format(`{"type":"integer","maximum":9223372036854775807}`), `^1{19}\s*\|stop`},
		{leaning("-1§"), format(`{"type":["integer","null"],"minimum":-9223372036854775808,"maximum":1e19}`), `^-1{19}\s*\|stop`},
		{leaning("§2"), format(`{"type":"integer","minimum":0,"exclusiveMaximum":2.5}`), `^2\s*\|stop`},
		{leaning("§0"), format(`{"type":"integer","exclusiveMinimum":-0.5,"maximum":9}`), `^0\s*\|stop`},
		{leaning("§1"), format(`{"type":"integer","exclusiveMinimum":0.5,"exclusiveMaximum":1.5}`), `^1\s*\|stop`},
		{leaning("§],1"), format(`{"type":"array","minItems":3,"prefixItems":[{},true,{"$ref":"#/$defs/a"}],"items":false,"$defs":{"a":{}}}`), `^\[1,1,1\]\s*\|stop`},
		{leaning("[,"), format(`{"anyOf":[{"const":2},{"type":"array","minItems":2,"prefixItems":[{"const":1},{"$ref":"#"}]}]}`), `^\[\s*1\s*,\s*\[`},
		{leaning("§],"), format(`{"$ref":"#/$defs/a","$defs":{"a":{"type":"array","minItems":1,"prefixItems":[{"$ref":"#/$defs/b"}]},"b":{"allOf":[{"const":1}]}}}`), `^\[\s*1\]\s*\|stop`},
		{leaning("§],"), format(`{"type":"array","minItems":2,"prefixItems":[{"$ref":"#/$defs/Число"},{"$ref":"#/$defs/Доза"}],"$defs":{"Число":{"const":1},"Доза":{"const":2}}}`), `^\[\s*1,\s*2\]\s*\|stop`},
		{leaning(`§":}`), format(`{"type":"object","patternProperties":{"^$":{"type":"string"}},"additionalProperties":false}`), `^\{"":""\}\s*\|stop`},
		{leaning(`§"`), format(`{"type":"string","maxLength":5000,"x-maxLength":1}`), `^""\s*\|stop`},
		{leaning("1§"), format(`{"type":"integer","minimum":1,"maximum":5,"allOf":[{"not":{"const":3}}]}`), `^1\s*\|stop`},
		{leaning("§}"), format(`{"type":"object","properties":{"µg":{},"mg":{}},"additionalProperties":true}`), `^\{\s*\}\s*\|stop`},
		{leaning("§}"), format(`{"type":"object","properties":{"` + strings.Repeat("a", 1010) + `":{}},"additionalProperties":{}}`), `^\{\s*\}\s*\|stop`},
		{leaning("§}"), format(`{"type":"object","properties":{"tags[]":{}},"patternProperties":{"^x":{}},"additionalProperties":false}`), `^\{\s*\}\s*\|stop`},
		{leaning("§}"), format(`{"type":"object","properties":{"tags[]":{}},"patternProperties":{"^x":{}}}`), `^\{\s*\}\s*\|stop`},
		{leaning("§}"), format(`{"type":"object","properties":{"tags[]":{}},"additionalProperties":{"type":"integer"}}`), `^\{\s*\}\s*\|stop`},
		{leaning("§}"), format(`{"type":"object","allOf":[{"$ref":"#/$defs/a"},{"properties":{"c":{"allOf":[{"$ref":"#"},{}]}}}],"$defs":{"a":{"required":["a"],"properties":{"a":{"const":1},"b":{}}}}}`), `^\{\s*"a"\s*:\s*1\s*\}\s*\|stop`},
		{leaning(`§"1}`), format(`{"type":"object","allOf":[{"required":["k"]},{"oneOf":[{"properties":{"k":{"const":1}}},{"properties":{"k":{"const":2}}}]}]}`), `^\{\s*"k"\s*:\s*1\s*\}\s*\|stop`},
		{leaning("§}{"), format(`{"type":["object","null"],"properties":{"b":{"const":1}},"allOf":[{"required":["a"],"properties":{"a":{"const":1}}}]}`), `^\{\s*"a"\s*:\s*1\s*\}\s*\|stop`},
		{leaning("§1"), format(`{"allOf":[{"$ref":"#/$defs/a"},{"description":"d"}],"$defs":{"a":{"type":"integer"}}}`), `^1\s*\|stop`},
		{leaning("§,}"), format(`{"type":"object","allOf":[{"properties":{"a":{"const":1}}},{"required":["a"],"properties":{"a":{"description":"d"}}}]}`), `^\{\s*"a"\s*:\s*1\s*\}\s*\|stop`},
		{leaning(`§"a,}`), format(`{"type":"object","properties":{"a":{"const":1}},"oneOf":[{"required":["b"],"properties":{"b":{"const":2}}},{"required":["c"],"properties":{"c":{"const":2}}}]}`), `"a"\s*:\s*1.*\|stop`},
		{leaning("§}1b"), format(`{"type":"object","properties":{"a":{"const":1}},"required":["b"]}`), `^\{\s*"b"\s*:\s*1\s*\}\s*\|stop`},
		{leaning(`§,}1`), format(`{"type":"object","properties":{"a":{"const":1}},"allOf":[{"if":{"required":["a"]},"then":{"properties":{"b":{"type":"integer"}}}}],"required":["a"]}`), `"b"\s*:\s*1\s*\}\s*\|stop`},
		{leaning("1§"), format(`{"type":"integer","anyOf":[{"minimum":1,"maximum":5},{"minimum":20,"maximum":30}]}`), `^1\s*\|stop`},
		{leaning("1§"), format(`{"type":"integer","minimum":1,"maximum":100,"exclusiveMaximum":10}`), `^1\s*\|stop`},
		{leaning("§1"), format(`{"type":"integer","minimum":1,"exclusiveMinimum":1,"maximum":2}`), `^2\s*\|stop`},
		{leaning("§"), format(`{"type":["integer","number"],"minimum":0.25,"maximum":0.75,"const":0.5}`), `^0\.5\s*\|stop`},
		{leaning("§7"), format(`{"type":["integer","number"],"minimum":2.5,"maximum":2.9}`), refused},
		{leaning(`§"`), format(`{"type":"string","maxLength":5000}`), `^""\s*\|stop`},
		{ending + `,"stop":"b"`, format(`{"const":"abc"}`), refused},
		{ending, `"structured_outputs":{"choice":["y.e\"s","né"]}`, `^(y\.e"s|né)\|stop`},
		{ending, `"structured_outputs":{"regex":"\\d+ ?mg"}`, `^\d+ ?mg\|stop`},
		{ending, `"structured_outputs":{"grammar":"root ::= \"y\""}`, `^y\|stop`},
		{ending, `"grammar":"root ::= [\\d]{2} \"a\\-.\"\n | x\nx ::= \"no\""`, `^(\d\da-\.|no)\|stop`},
		{ending, `"grammar":"x ::= \"y\""`, refused},
		{ending + `,"json_schema":{"const":1}`, `"grammar":"root ::= \"y\""`, refused},

		{calling, tools + `,"tool_choice":"required"`, `tool_calls o\{"d":"\d"\}`},
		{calling + "," + tools, `"tool_choice":{"type":"function","function":{"name":"f"}}`, `tool_calls f\{"d":"\d"\}\|`},
		{calling + "," + tools, `"tool_choice":{"type":"function","function":{"name":"g"}}`, refused},
		{leaning(`~§o{"}:,`) + `,"tool_choice":"required",` + tools, `"parallel_tool_calls":false`, `tool_calls o\{"d":"\d"\}\|`},
		{calling, `"tool_choice":"required"`, refused},
		{calling + `,"tool_choice":"required"`, sharing("#/$defs/u", `"$defs":{"u":{"const":"§"}}`), `tool_calls o\{"d":"o"\}`},
		{calling + `,"tool_choice":"required"`, sharing("#/x/u", `"x":{"u":{"const":"§"}}`), `tool_calls o\{"d":"o"\}`},
		{calling + "," + tools, `"response_format":{"type":"json_object"}`, refused},
		{cold, `"functions":[` + f + `]`, changed},
		{calling + `,"functions":[` + f + "," + o + `]`, `"function_call":{"name":"f"}`, `function_call f\{"d":"\d"\}`},
	} {
		tried[strings.Split(c.field, `"`)[1]] = true
		got, err := said(t, e, chatOf("q", c.beside+","+c.field))
		switch c.want {
		case refused:
			if !errors.Is(err, problem.Rejected) {
				t.Errorf("%s gave %q, %v", c.field, got, err)
			}
		case changed:
			if without, _ := said(t, e, chatOf("q", c.beside)); err != nil || got == without {
				t.Errorf("%s changed nothing: %q, %v", c.field, got, err)
			}
		default:
			if !regexp.MustCompile(c.want).MatchString(strings.TrimSpace(got)) {
				t.Errorf("%s gave %q, %v", c.field, got, err)
			}
		}
	}
	for field := range reflect.TypeFor[chat.Request]().Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); !tried[name] {
			t.Errorf("%q has not been tried", name)
		}
	}
}

func TestLlamaReadsAllOfAChatOrRefusesIt(t *testing.T) {
	model, _ := tinymodel.Write(t)
	plain, withTools := llama(t, "--model", model), llamaWithTools(t)
	read := func(e *Engine, messages string) (int, error) {
		a, err := put(t, e, chat.Path, `{"max_tokens":1,"messages":[{"role":"user","content":"a"},`+messages+`]}`)
		if err != nil {
			return 0, err
		}
		whole, _ := chat.ParseCompletion(a.Bytes())
		return whole.Usage.PromptTokens, nil
	}
	one, _ := read(plain, `{"role":"user","content":"b"}`)
	if two, err := read(plain, `{"role":"user","name":"doctor","content":"b"}`); two != one+2*len("user_1: ") {
		t.Errorf("two speakers take %d tokens and one %d: %v", two, one, err)
	}
	const called = `{"role":"assistant","function_call":{"name":"f%s","arguments":"{}"}},{"role":"function","name":"f","content":"r%[1]s"}`
	short, _ := read(withTools, fmt.Sprintf(called, ""))
	if long, err := read(withTools, fmt.Sprintf(called, "xyz")); long != short+6 {
		t.Errorf("an earlier call and its result take %d and %d tokens: %v", short, long, err)
	}
	if _, err := read(plain, fmt.Sprintf(called, "")); !errors.Is(err, problem.Rejected) {
		t.Errorf("a call that the template leaves out gave %v", err)
	}
	if _, err := put(t, plain, chat.Path, chatOf("q", twoTools)); !errors.Is(err, problem.Rejected) {
		t.Errorf("tools, which the template leaves out, gave %v", err)
	}
}

// impressionOf returns how likely the model finds its first word about a picture, which depends on the pixels that it saw.
func impressionOf(t *testing.T, e *Engine, file []byte) float64 {
	a, err := put(t, e, chat.Path, withPhoto(file, `"temperature":0,"max_tokens":1,"logprobs":true`))
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := chat.ParseCompletion(a.Bytes())
	var first struct{ Logprob float64 }
	json.Unmarshal(whole.Choices[0].Logprobs.Content[0], &first)
	return first.Logprob
}

func TestLlamaSeesAllOfAClearOrAnimatedPictureOrRefusesIt(t *testing.T) {
	model, projector := tinymodel.Write(t)
	e := llama(t, "--model", model, "--mmproj", projector)
	writingOn := func(ground color.Color) float64 {
		picture := image.NewNRGBA(image.Rect(0, 0, 64, 64))
		draw.Draw(picture, image.Rect(0, 0, 32, 64), image.Black, image.Point{}, draw.Src)
		draw.Draw(picture, image.Rect(32, 0, 64, 64), image.NewUniform(ground), image.Point{}, draw.Src)
		var file bytes.Buffer
		png.Encode(&file, picture)
		return impressionOf(t, e, file.Bytes())
	}
	if white, black, seen := writingOn(color.White), writingOn(color.Black), writingOn(color.Transparent); math.Abs(seen-white) >= math.Abs(seen-black) {
		t.Errorf("the model's impression is %v; on white it is %v, and all black %v", seen, white, black)
	}
	frame := image.NewPaletted(image.Rect(0, 0, 8, 8), color.Palette{color.Black, color.White})
	for frames, want := range map[int]error{1: nil, 2: problem.Rejected} {
		var file bytes.Buffer
		gif.EncodeAll(&file, &gif.GIF{Image: slices.Repeat([]*image.Paletted{frame}, frames), Delay: make([]int, frames)})
		if _, err := put(t, e, chat.Path, withPhoto(file.Bytes(), `"max_tokens":1`)); !errors.Is(err, want) {
			t.Errorf("a GIF of %d frames gave %v", frames, err)
		}
	}
}

func TestLlamaSeesAPortraitUpright(t *testing.T) {
	model, projector := tinymodel.Write(t)
	e := llama(t, "--model", model, "--mmproj", projector)
	impression := func(white image.Rectangle, exif string) float64 {
		picture := image.NewGray(image.Rect(0, 0, 64, 64))
		draw.Draw(picture, white, image.NewUniform(color.White), image.Point{}, draw.Src)
		var file bytes.Buffer
		jpeg.Encode(&file, picture, nil)
		return impressionOf(t, e, []byte("\xff\xd8"+exif+file.String()[2:]))
	}
	const clockwise = "\xff\xe1\x00\x22Exif\x00\x00MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"
	left, top := image.Rect(0, 0, 32, 64), image.Rect(0, 0, 64, 32)
	sideways, upright, seen := impression(left, ""), impression(top, ""), impression(left, clockwise)
	if math.Abs(seen-upright) >= math.Abs(seen-sideways) {
		t.Errorf("the model's impression is %v; upright it is %v, and sideways %v", seen, upright, sideways)
	}
}

// A prompt that is reused gives slightly other numbers, which shows it with no clock.
func TestLlamaReusesNoPromptForEmbeddings(t *testing.T) {
	model, _ := tinymodel.Write(t)
	template := filepath.Join(t.TempDir(), "chat.jinja")
	os.WriteFile(template, []byte(`{% for m in messages %}{{ m.content }}{% endfor %}`), 0o600)
	e := llama(t, "--model", model, "--chat-template-file", template, "--embeddings", "--pooling", "last")
	secret := strings.Repeat("Your test is positive. ", 10)
	embed := func() string {
		a, err := put(t, e, chat.EmbeddingsPath, `{"input":"`+secret+`"}`)
		if err != nil {
			t.Fatal(err)
		}
		return a.String()
	}
	fresh := embed()
	for range 3 {
		if embed() != fresh {
			t.Error("an earlier request for embeddings shows")
		}
		if _, err := put(t, e, chat.Path, chatOf(secret, `"max_tokens":2`)); err != nil {
			t.Fatal(err)
		}
		if embed() != fresh {
			t.Error("an earlier chat shows")
		}
	}
}
