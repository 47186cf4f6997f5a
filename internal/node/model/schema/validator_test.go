package schema

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"larchmere.example/blindlot/internal/wire/chat"
)

func compile(schema string) (*Validator, error) {
	return (&compiler{patterns: map[string]*pattern{}}).compile(chat.Schema(schema))
}

func validate(t *testing.T, schema, text string) error {
	t.Helper()
	v, err := compile(schema)
	if err != nil {
		t.Fatalf("%.999s: %v", schema, err)
	}
	return new(Validation).Validate(v, text)
}

func admits(t *testing.T, schema, text string) bool {
	t.Helper()
	return validate(t, schema, text) == nil
}

func TestASchemaAdmitsOnlyWhatMeetsIt(t *testing.T) {
	for schema, texts := range map[string][]string{ // the first is admitted
		`{}`: {`[1] `, `[1`, `1 2`},
		`{"type":["number","null"],"minimum":1,"exclusiveMaximum":2}`: {`1.5`, `2`, `0.9`, `"1"`},
		`{"type":"integer"}`:                            {`2.0`, `2.5`, `null`},
		`{"multipleOf":0.1}`:                            {`0.3`, `0.35`},
		`{"pattern":"\\d","minLength":2,"maxLength":2}`: {`"é1"`, `"1"`, `"ab"`, `"123"`},
		`{"enum":[{"a":[1]},2]}`:                        {`{"a":[1]}`, `{"a":[2]}`, `[2]`},
		`{"prefixItems":[{"const":1}],"items":{"type":"string"},"uniqueItems":true,"maxItems":3}`:                                   {`[1,"a"]`, `[2]`, `[1,1]`, `[1,"a","a"]`, `[1,"a","b","c"]`},
		`{"required":["a"],"properties":{"a":{"$ref":"#/$defs/a"}},"additionalProperties":false,"$defs":{"a":{"not":{"const":1}}}}`: {`{"a":2}`, `{}`, `{"a":1}`, `{"a":2,"b":2}`},
		`{"anyOf":[{"type":"null"},{"type":"array","items":{"$ref":"#"}}]}`:                                                         {`[[null]]`, `[[1]]`},
		`{"if":{"type":"string"},"then":{"const":"a"},"else":{"allOf":[{"const":1}]}}`:                                              {`"a"`, `"b"`, `2`},
		`{"dependentRequired":{"drug":["dose"]}}`:                                                                                   {`{"dose":5}`, `{"drug":"a"}`},
		`{"dependencies":{"a":["b"],"b":{"maxProperties":2}}}`:                                                                      {`{"a":1,"b":1}`, `{"a":1}`, `{"a":1,"b":1,"c":1}`},
		`{"oneOf":[{"enum":[5,9]},{"enum":[9]}]}`:                                                                                   {`5`, `9`, `1`},
		`{"const":9007199254740993}`:                                                                                                {`90071992547409930e-1`, `9007199254740992`},
		`{"properties":{"mg":{"maximum":5}}}`:                                                                                       {`{"mg":5}`, `{"mg":500,"mg":5}`, `{"mg":5.0000000000000000001}`},
		`{"minimum":1,"exclusiveMinimum":true,"maximum":2,"exclusiveMaximum":false}`:                                                {`2`, `1`},
		`{"type":"string","nullable":true,"maxLength":null,"x-unit":"mg"}`:                                                          {`null`, `1`},
		`{"pattern":"^\\S[^\\s].\\s\\\\s$"}`:                                                                                        {`"😀éé\u00a0\\s"`, `"\u00a0aa \\s"`, `"a\u2003a \\s"`, `"aa\r \\s"`},
		`{"format":"int8"}`:                                                                                                         {`-128`, `128`, `-129`, `0.5`},
		`{"format":"uint8"}`:                                                                                                        {`255`, `256`, `-1`},
		`{"format":"date","pattern":"^2027"}`:                                                                                       {`"2027-02-28"`, `"2027-02-29"`, `"2026-02-28"`},
		`{"format":"time","pattern":"^\\d\\d:\\d\\d$"}`:                                                                             {`"08:30"`, `"25:00"`},
	} {
		for i, text := range texts {
			if admits(t, schema, text) != (i == 0) {
				t.Errorf("%s is wrong about %s", schema, text)
			}
		}
	}
}

func TestEachFormatTakesOnlyItsOwnTexts(t *testing.T) {
	const uuid = "123e4567-e89b-§2d3-a456-426614174000"
	cases := map[string][]string{ // the first is taken
		"date":            {"2028-02-29", "2027-02-29", "2027-2-1", "2027-02-01 "},
		"time":            {"08:30:00.5+01:00", "08:30:00", "24:00:00Z", "8:30:00Z"},
		"date-time":       {"2027-01-08T08:30:00Z", "2027-01-08", "2027-04-31T08:30:00Z", "2027-01-08 08:30:00Z"},
		"duration":        {"P1DT0.5S", "P", "P1DT", "PT1D", "1D"},
		"email":           {"a.b+c@clinic.example", "a", "a..b@c.example", "a@b@c", "A <a@b.example>"},
		"name-email":      {"A <a@b.example>", "A"},
		"hostname":        {"a-1.example.", "-a.example", "a_b", "", strings.Repeat("a", 64)},
		"uri":             {"https://a.example/b%20c?d#e", "a.example", "https://a b", "https://a.example/%zz"},
		"url":             {"mailto:a@b.example", "/a"},
		"uri-reference":   {"../a", `\a`},
		"multi-host-uri":  {"postgres://a:1,b:2/c", "a,b"},
		"ipv4":            {"192.0.2.1", "192.0.2.01", "::1", "192.0.2"},
		"ipv6":            {"2001:db8::1", "fe80::1%eth0", "192.0.2.1"},
		"ipvanyaddress":   {"::1", "a"},
		"ipv4interface":   {"192.0.2.1/24", "192.0.2.1/33", "::1/64"},
		"ipv6interface":   {"::1/64", "192.0.2.1/24"},
		"ipvanyinterface": {"::1", "::1/129"},
		"ipv4network":     {"192.0.2.0/24", "192.0.2.1/24"},
		"ipv6network":     {"2001:db8::/32", "::1/64"},
		"ipvanynetwork":   {"192.0.2.0/24", "::1/64"},
		"uuid":            {strings.Replace(uuid, "§", "0", 1), uuid, "123e4567"},
		"base64":          {"YQ==", "YQ", "_w=="},
		"byte":            {"", "!"},
		"base64url":       {"_w", "/w"},
		"json-string":     {"[1]", "[1"},
		"jwt":             {"e30.e30.", "e30.e30", "a b.c.d"},
	}
	for _, version := range strings.Fields("1 3 4 5 6 7 8") {
		cases["uuid"+version] = []string{strings.Replace(uuid, "§", version, 1), strings.Replace(uuid, "§", "2", 1), ""}
	}
	for _, format := range slices.Sorted(maps.Keys(textFormats)) {
		if len(cases[format]) < 2 {
			t.Errorf("%s has no case", format)
		}
		for i, text := range cases[format] {
			if admits(t, `{"format":"`+format+`"}`, string(chat.Encode(text, 0))) != (i == 0) {
				t.Errorf("%s is wrong about %q", format, text)
			}
		}
	}
}

func TestWhatCannotBeCheckedIsRefusedByName(t *testing.T) {
	tool := func(schema string, strict bool) string {
		return fmt.Sprintf(`{"type":"function","function":{"name":"f","strict":%v,"parameters":%s}}`, strict, schema)
	}
	for schema, want := range map[string]string{
		`{"unevaluatedProperties":false}`:                           `"unevaluatedProperties"`,
		`{"items":{"unevaluatedItems":false}}`:                      `"unevaluatedItems"`,
		`{"properties":{"a":{"$dynamicRef":"#secret"}}}`:            `"$dynamicRef"`,
		`{"$ref":"#/$defs/a","$defs":{"a":{"maxlength":5}}}`:        `"maxlength"`,
		`{"dependencies":{"a":{"not":{"formatMinimum":"secret"}}}}`: `"formatMinimum"`,
		`{"max_length":5}`:                                `"max_length"`,
		`{"$recursiveRef":"#"}`:                           `"$recursiveRef"`,
		`{"divisibleBy":2}`:                               `"divisibleBy"`,
		`{"ge":"secret"}`:                                 `"ge"`,
		`{"format":"iri"}`:                                `"format" "iri"`,
		`{"maximum":"secret"}`:                            `"maximum" has the wrong kind`,
		`{"maximum":1e999}`:                               `"maximum" has a number`,
		`{"multipleOf":0}`:                                `"multipleOf" has the wrong kind`,
		`{"minContains":1.5,"contains":{}}`:               `has the wrong kind`,
		`{"type":"secret"}`:                               `"type" has the wrong kind`,
		`{"properties":{"a":"secret"}}`:                   `"properties" has the wrong kind`,
		`{"properties":{"a":{"required":true}}}`:          `"required" has the wrong kind`,
		`{"dependentRequired":{"a":"secret"}}`:            `"dependentRequired" has the wrong kind`,
		`{"items":{"$id":"secret","items":{"$ref":"#"}}}`: `"$id"`,
		`{"$ref":"#/$defs/a/not","$defs":{"a":{"$id":"a","not":{"items":{"$ref":"#"}}}}}`: `"$id"`,
	} {
		for field, body := range map[string]string{"response_format: ": withSchema(schema), "tools[0]: ": with(`"tools":[` + tool(schema, true) + `]`)} {
			if err := parseAndCheck(body); err == nil || !strings.HasPrefix(err.Error(), field) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
				t.Errorf("%s: got %v, want %s", body, err, want)
			}
		}
		if err := parseAndCheck(with(`"tools":[` + tool(schema, false) + `]`)); err != nil {
			t.Errorf("%s, in a tool that is not strict: %v", schema, err)
		}
	}
	if err := parseAndCheck(with(`"tools":[` + tool(`{}`, true) + "," + tool(`{}`, true) + `]`)); err == nil || !strings.Contains(err.Error(), "same name") {
		t.Errorf("two strict tools of one name gave %v", err)
	}
}

func TestTheCheckOfAnAnswerIsBounded(t *testing.T) {
	doubling := `"d0":{"const":1}`
	for i := range 40 {
		doubling += fmt.Sprintf(`,"d%d":{"not":{"not":{"$ref":"#/$defs/d%d"}},"if":{"$ref":"#/$defs/d%[2]d"}}`, i+1, i)
	}
	many := func(count int, item string) string { return "[" + strings.Repeat(item+",", count) + item + "]" }
	long := `"` + strings.Repeat("a", 1<<20) + `"`
	for name, c := range map[string][2]string{
		"work that doubles":           {`{"$ref":"#/$defs/d40","$defs":{` + doubling + `}}`, `1`},
		"the same under not":          {`{"not":{"$ref":"#/$defs/d40"},"$defs":{` + doubling + `}}`, `1`},
		"a circle":                    {`{"not":{"$ref":"#"}}`, `1`},
		"a deep answer":               {`{"items":{"$ref":"#"}}`, strings.Repeat("[", 9000) + strings.Repeat("]", 9000)},
		"a long pattern on long text": {`{"pattern":"[a-c]{1000}d"}`, long[:50_000] + `"`},
		"the same behind an anchor":   {`{"pattern":"^.*[a-c]{1000}d"}`, long[:50_000] + `"`},
		"one text measured often":     {`{"allOf":` + many(1000, `{"minLength":1}`) + `}`, long},
		"one text compared often":     {`{"allOf":` + many(1000, `{"not":{"const":1}}`) + `}`, long},
		"many names for many objects": {`{"items":{"required":` + many(9000, `"a"`) + `}}`, many(9000, `{"a":1}`)},
		"a vast exponent":             {`{"not":{"type":"integer"}}`, `1e999999999999999999999`},
		"a vast answer":               {`{}`, many(5<<20, `1`)},
	} {
		if err := validate(t, c[0], c[1]); !errors.Is(err, errTooCostly) {
			t.Errorf("%s: %v", name, err)
		}
	}
	var patterns []string
	for i := range 400 {
		patterns = append(patterns, fmt.Sprintf(`{"pattern":"^%da{1000}$"}`, i))
	}
	if err := parseAndCheck(withSchema(`{"prefixItems":[` + strings.Join(patterns, ",") + `]}`)); err == nil || !strings.Contains(err.Error(), "too large in all") {
		t.Errorf("patterns of 400,000 places gave %v", err)
	}
}

func TestLargeOrdinaryAnswersAreWithinTheBounds(t *testing.T) {
	var members, rows []string
	for i := range 20 {
		members = append(members, fmt.Sprintf(`{"required":["op"],"properties":{"op":{"const":%d},"left":{"$ref":"#"}}}`, i))
	}
	for i := range 5000 {
		rows = append(rows, fmt.Sprintf(`{"id":%d,"mg":2.5,"day":"2027-01-08","note":"Take with food"}`, i))
	}
	for schema, text := range map[string]string{
		`{"items":{"pattern":"^.{1,1000}$"}}`:            "[" + strings.Repeat(`"`+strings.Repeat("a", 1000)+`",`, 500) + `"a"]`,
		`{"oneOf":[` + strings.Join(members, ",") + `]}`: strings.Repeat(`{"op":19,"left":`, 100) + `{"op":0}` + strings.Repeat("}", 100),
		`{"uniqueItems":true,"items":{"additionalProperties":false,"properties":{"id":{"type":"integer","minimum":-9007199254740991,"maximum":9007199254740991},` +
			`"mg":{"multipleOf":0.5},"day":{"format":"date"},"note":{"pattern":"^.{1,200}$"}}}}`: "[" + strings.Join(rows, ",") + "]",
	} {
		if err := validate(t, schema, text); err != nil {
			t.Errorf("%.80s: %v", schema, err)
		}
	}
}

// A generated case is a schema as a library wrote it, with values that the library itself took and refused.
type generated struct {
	By             string
	Schema         jsontext.Value
	Valid, Invalid []jsontext.Value
}

func TestTheSchemasOfZodAndPydanticAreCheckedAsThoseLibrariesCheck(t *testing.T) {
	file, err := os.ReadFile("testdata/generated.jsonl")
	if err != nil || len(file) == 0 {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(file)) {
		var c generated
		if err := json.Unmarshal([]byte(line), &c, json.MatchCaseInsensitiveNames(true)); err != nil || len(c.Valid) == 0 {
			t.Fatal(line, err)
		}
		if err := parseAndCheck(withSchema(string(c.Schema))); err != nil {
			t.Errorf("%s: %v", c.By, err)
			continue
		}
		for i, value := range slices.Concat(c.Valid, c.Invalid) {
			if err := validate(t, string(c.Schema), string(value)); (err == nil) != (i < len(c.Valid)) {
				t.Errorf("%s: %s gave %v", c.By, value, err)
			}
		}
	}
}

// These are the schemas that zod 4.7.4 writes.
func TestOnlyZodsStringsThatLookAheadAreRefused(t *testing.T) {
	for name, schema := range map[string]string{
		"duration": `{"type":"string","format":"duration","pattern":"^P(?:(\\d+W)|(?!.*W)(?=\\d|T\\d)(\\d+Y)?(\\d+M)?(\\d+D)?(T(?=\\d)(\\d+H)?(\\d+M)?(\\d+([.,]\\d+)?S)?)?)$"}`,
		"hostname": `{"type":"string","format":"hostname","pattern":"^(?=.{1,253}\\.?$)[a-zA-Z0-9](?:[a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?(?:\\.[a-zA-Z0-9](?:[-0-9a-zA-Z]{0,61}[0-9a-zA-Z])?)*\\.?$"}`,
		"emoji":    `{"type":"string","format":"emoji","pattern":"^(?=[\\s\\S]*[\\p{Extended_Pictographic}\\p{Regional_Indicator}\\u20E3])[\\p{Extended_Pictographic}\\p{Emoji_Component}]+$"}`,
		"base64":   `{"type":"string","format":"base64","contentEncoding":"base64","pattern":"^$|^(?:[0-9a-zA-Z+/]{4})*(?:(?:[0-9a-zA-Z+/]{2}==)|(?:[0-9a-zA-Z+/]{3}=))?$"}`,
	} {
		if err := parseAndCheck(withSchema(schema)); (err == nil) != (name == "base64") || err != nil && !strings.Contains(err.Error(), "look ahead") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
