package schema

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// unchecked are the keywords that restrict values and that the node cannot check: those of every draft since the first,
// then Ajv's, then the bounds that pydantic writes under their Python names.
var unchecked = strings.Fields(`unevaluatedProperties unevaluatedItems $dynamicRef $recursiveRef $vocabulary propertyDependencies
	extends disallow divisibleBy requires maxDecimal minimumCanEqual maximumCanEqual
	formatMinimum formatMaximum formatExclusiveMinimum formatExclusiveMaximum patternRequired
	ge gt le lt max_digits decimal_places regex`)

// asksForSomething reports whether a name is a keyword's, even in another case or with underscores, such as "max_length".
// Any other name is a note, such as zod's meta or pydantic's json_schema_extra write: by the standard it asserts nothing.
func asksForSomething(name string) bool {
	return len(name) <= 64 && restricting()[folded(name)]
}

var restricting = sync.OnceValue(func() map[string]bool {
	names := map[string]bool{}
	for _, name := range slices.AppendSeq(slices.Clone(unchecked), maps.Keys(keywords)) {
		names[folded(name)] = true
	}
	return names
})

var separators = strings.NewReplacer("_", "", "-", "")

func folded(name string) string { return strings.ToLower(separators.Replace(name)) }

// keywords holds how to compile each keyword that is checked, given the schema that has it. Any other that asks for something
// is refused (see asksForSomething), so no keyword can pass unchecked. A function returns nil if its keyword asks for nothing by itself.
var keywords map[string]func(c *compiler, s object) predicate

func init() { // the functions lead back to the table
	keywords = map[string]func(*compiler, object) predicate{
		"type": compileType, "nullable": readByAnother[bool], "format": compileFormat,
		"const": func(c *compiler, s object) predicate { return c.oneOfValues([]any{s["const"]}) },
		"enum":  func(c *compiler, s object) predicate { return c.oneOfValues(as[[]any](c, s["enum"])) },

		"$ref": compileRef, "allOf": compileAllOf, "anyOf": compileAnyOf, "oneOf": compileOneOf, "not": compileNot,
		"if": compileIf, "then": schemaOfAnother, "else": schemaOfAnother,

		"minimum": compileBound, "maximum": compileBound, "exclusiveMinimum": compileBound, "exclusiveMaximum": compileBound,
		"multipleOf": compileMultipleOf,

		"minLength": compileCount(lengthOf), "maxLength": compileCount(lengthOf), "pattern": compilePattern,

		"minItems": compileCount(itemsIn), "maxItems": compileCount(itemsIn), "uniqueItems": compileUniqueItems,
		"prefixItems": compileTuple, "items": compileItems, "additionalItems": compileAdditionalItems,
		"contains": compileContains, "minContains": readByAnother[numeral], "maxContains": readByAnother[numeral],

		"minProperties": compileCount(propertiesIn), "maxProperties": compileCount(propertiesIn), "required": compileRequired,
		"properties": compileProperties, "patternProperties": compilePatternProperties,
		"additionalProperties": compileAdditionalProperties, "propertyNames": compilePropertyNames,
		"dependentRequired": compileDependencies, "dependentSchemas": compileDependencies, "dependencies": compileDependencies,
	}
}

// readByAnother is for a keyword that only changes what a neighbour means.
func readByAnother[T any](c *compiler, s object) predicate {
	as[T](c, s[c.keyword])
	return nil
}

func schemaOfAnother(c *compiler, s object) predicate {
	c.validator(s[c.keyword])
	return nil
}

// only returns a predicate that lets values of other types pass.
func only[T any](holds func(*Validation, T) bool) predicate {
	return func(run *Validation, value any) bool {
		typed, ok := value.(T)
		return !ok || holds(run, typed)
	}
}

func all[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}

var types = map[string]predicate{
	"null":    func(_ *Validation, value any) bool { return value == nil },
	"boolean": func(_ *Validation, value any) bool { return is[bool](value) },
	"number":  func(_ *Validation, value any) bool { return is[numeral](value) },
	"string":  func(_ *Validation, value any) bool { return is[string](value) },
	"array":   func(_ *Validation, value any) bool { return is[[]any](value) },
	"object":  func(_ *Validation, value any) bool { return is[object](value) },
	"integer": func(run *Validation, value any) bool {
		n, ok := value.(numeral)
		return ok && run.exact(n).IsInt()
	},
}

// pythonTypes are names that tools which are not strict give to types, beside the standard's in capitals.
var pythonTypes = map[string]string{"str": "string", "int": "integer", "float": "number", "bool": "boolean", "list": "array", "dict": "object"}

func compileType(c *compiler, s object) predicate {
	listed := s["type"]
	if is[string](listed) {
		listed = []any{listed}
	}
	names := c.names(listed)
	for i, name := range names {
		if lower := strings.ToLower(name); c.lenient {
			names[i] = cmp.Or(pythonTypes[lower], lower)
		}
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	c.need(all(names, func(name string) bool { return types[name] != nil }))
	return func(run *Validation, value any) bool {
		return slices.ContainsFunc(names, func(name string) bool { return types[name](run, value) })
	}
}

func (c *compiler) oneOfValues(values []any) predicate {
	var run Validation
	allowed := map[string]bool{}
	for _, value := range values {
		allowed[string(run.key(nil, value))] = true
	}
	c.needShortNumbers(&run)
	return func(run *Validation, value any) bool { return allowed[string(run.key(nil, value))] }
}

func (c *compiler) number(value any) *big.Rat {
	var run Validation
	n := run.exact(as[numeral](c, value))
	c.needShortNumbers(&run)
	return n
}

func (c *compiler) needShortNumbers(run *Validation) {
	if run.exhausted {
		c.fail("the schema's %q has a number of over %d digits", c.keyword, maxDigits)
	}
}

// count returns a keyword's number of items or characters, or missing.
func (c *compiler) count(value any, missing int) int {
	const vast = 1 << 40 // no answer is so long
	if value == nil {
		return missing
	}
	n := c.number(value)
	c.need(n.IsInt() && n.Sign() >= 0)
	if !n.Num().IsInt64() {
		return vast
	}
	return int(min(n.Num().Int64(), vast))
}

func compileRef(c *compiler, s object) predicate {
	target := c.target(as[string](c, s["$ref"]))
	return func(run *Validation, value any) bool { return run.meets(target, value) }
}

func compileAllOf(c *compiler, s object) predicate {
	members := c.validators(s["allOf"])
	return func(run *Validation, value any) bool {
		return all(members, func(member *Validator) bool { return run.meets(member, value) })
	}
}

func compileAnyOf(c *compiler, s object) predicate {
	members := c.validators(s["anyOf"])
	return func(run *Validation, value any) bool {
		return slices.ContainsFunc(members, func(member *Validator) bool { return run.tries(member, value) })
	}
}

func compileOneOf(c *compiler, s object) predicate {
	members := c.validators(s["oneOf"])
	return func(run *Validation, value any) bool {
		met := func(member *Validator) bool { return run.tries(member, value) }
		first := slices.IndexFunc(members, met)
		return first >= 0 && !slices.ContainsFunc(members[first+1:], met)
	}
}

func compileNot(c *compiler, s object) predicate {
	forbidden := c.validator(s["not"])
	return func(run *Validation, value any) bool { return !run.tries(forbidden, value) }
}

func compileIf(c *compiler, s object) predicate {
	condition, then, otherwise := c.validator(s["if"]), c.validator(s["then"]), c.validator(s["else"])
	return func(run *Validation, value any) bool {
		if run.tries(condition, value) {
			return run.meets(then, value)
		}
		return run.meets(otherwise, value)
	}
}

func compileBound(c *compiler, s object) predicate {
	exclusive, lower := strings.HasPrefix(c.keyword, "exclusive"), strings.HasSuffix(c.keyword, "inimum")
	if exclusive && is[bool](s[c.keyword]) {
		return nil
	}
	// Draft 4 and OpenAPI 3.0 make a bound exclusive by a flag beside it.
	exclusive = exclusive || s["exclusiveM"+c.keyword[1:]] == true
	bound := c.number(s[c.keyword])
	return only(func(run *Validation, n numeral) bool {
		run.spend(sizeOf(bound))
		order := run.exact(n).Cmp(bound)
		return order == 0 && !exclusive || order != 0 && (order > 0) == lower
	})
}

func compileMultipleOf(c *compiler, s object) predicate {
	unit := c.number(s["multipleOf"])
	c.need(unit.Sign() > 0)
	return only(func(run *Validation, n numeral) bool {
		return run.spend(sizeOf(unit)) && new(big.Rat).Quo(run.exact(n), unit).IsInt()
	})
}

// sizeOf returns about how many steps arithmetic with a number takes.
func sizeOf(n *big.Rat) int { return (n.Num().BitLen() + n.Denom().BitLen()) / 8 }

func lengthOf(run *Validation, text string) int {
	if !run.spend(len(text) / bytesPerStep) {
		return 0
	}
	return utf8.RuneCountInString(text)
}
func itemsIn(_ *Validation, list []any) int         { return len(list) }
func propertiesIn(_ *Validation, fields object) int { return len(fields) }

// compileCount compiles the least or the most that a value of some type may hold.
func compileCount[T any](countOf func(*Validation, T) int) func(*compiler, object) predicate {
	return func(c *compiler, s object) predicate {
		bound, lower := c.count(s[c.keyword], 0), strings.HasPrefix(c.keyword, "min")
		return only(func(run *Validation, value T) bool {
			count := countOf(run, value)
			return count == bound || (count > bound) == lower
		})
	}
}

func compilePattern(c *compiler, s object) predicate {
	p := c.pattern(as[string](c, s["pattern"]))
	if p != nil && p.unspellable != nil && !c.lenient {
		c.fail("%w", p.unspellable)
	}
	return only(p.matches)
}

func compileUniqueItems(c *compiler, s object) predicate {
	if !as[bool](c, s["uniqueItems"]) {
		return nil
	}
	return only(func(run *Validation, list []any) bool {
		seen := map[string]bool{}
		return all(list, func(item any) bool {
			key := string(run.key(nil, item))
			repeated := seen[key]
			seen[key] = true
			return !repeated
		})
	})
}

func compileTuple(c *compiler, s object) predicate {
	tuple := c.validators(s[c.keyword])
	return only(func(run *Validation, list []any) bool {
		for i, item := range list[:min(len(list), len(tuple))] {
			if !run.meets(tuple[i], item) {
				return false
			}
		}
		return true
	})
}

func compileItems(c *compiler, s object) predicate {
	if isList(s["items"]) { // as drafts before 2020 write "prefixItems"
		return compileTuple(c, s)
	}
	return itemsAfter(len(children(s["prefixItems"])), c.validator(s["items"]))
}

func compileAdditionalItems(c *compiler, s object) predicate {
	rest := c.validator(s["additionalItems"])
	if tuple, ok := s["items"].([]any); ok {
		return itemsAfter(len(tuple), rest)
	}
	return nil
}

func itemsAfter(first int, rest *Validator) predicate {
	return only(func(run *Validation, list []any) bool {
		return all(list[min(first, len(list)):], func(item any) bool { return run.meets(rest, item) })
	})
}

func compileContains(c *compiler, s object) predicate {
	wanted, least, most := c.validator(s["contains"]), c.count(s["minContains"], 1), c.count(s["maxContains"], -1)
	return only(func(run *Validation, list []any) bool {
		count := 0
		for _, item := range list {
			if run.tries(wanted, item) {
				count++
			}
		}
		return count >= least && (most < 0 || count <= most)
	})
}

func compileRequired(c *compiler, s object) predicate { return required(c.names(s["required"])) }

func required(names []string) predicate {
	return only(func(run *Validation, fields object) bool {
		return all(names, func(name string) bool { return run.has(fields, name) })
	})
}

func (run *Validation) has(fields object, name string) bool {
	_, ok := fields[name]
	return run.spend(1+len(name)/bytesPerStep) && ok
}

// eachProperty returns a predicate that holds if another holds for each property of an object. Lists and objects come last,
// so that a union's member with the wrong tag fails before the check descends. Otherwise the work would multiply at each level of a tree.
func eachProperty(holds func(run *Validation, name string, value any) bool) predicate {
	return only(func(run *Validation, fields object) bool {
		for _, nested := range []bool{false, true} {
			for name, value := range fields {
				if !run.spend(1+len(name)/bytesPerStep) || nested == (isList(value) || is[object](value)) && !holds(run, name, value) {
					return false
				}
			}
		}
		return true
	})
}

func compileProperties(c *compiler, s object) predicate {
	given := as[object](c, s["properties"])
	properties := map[string]*Validator{}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		properties[name] = c.validator(given[name])
	}
	return eachProperty(func(run *Validation, name string, value any) bool { return run.meets(properties[name], value) })
}

func compilePatternProperties(c *compiler, s object) predicate {
	given := as[object](c, s["patternProperties"])
	var rules []predicate
	for _, source := range slices.Sorted(maps.Keys(given)) {
		names, values := c.pattern(source), c.validator(given[source])
		rules = append(rules, eachProperty(func(run *Validation, name string, value any) bool {
			return !names.matches(run, name) || run.meets(values, value)
		}))
	}
	return allOf(rules)
}

func allOf(rules []predicate) predicate {
	return func(run *Validation, value any) bool {
		return all(rules, func(holds predicate) bool { return run.spend(1) && holds(run, value) })
	}
}

func compileAdditionalProperties(c *compiler, s object) predicate {
	others := c.validator(s["additionalProperties"])
	named, _ := s["properties"].(object)
	patterned, _ := s["patternProperties"].(object)
	var patterns []*pattern
	for source := range patterned {
		patterns = append(patterns, c.pattern(source))
	}
	return eachProperty(func(run *Validation, name string, value any) bool {
		return run.has(named, name) || slices.ContainsFunc(patterns, func(p *pattern) bool { return p.matches(run, name) }) || run.meets(others, value)
	})
}

func compilePropertyNames(c *compiler, s object) predicate {
	names := c.validator(s["propertyNames"])
	return eachProperty(func(run *Validation, name string, _ any) bool { return run.tries(names, name) })
}

// compileDependencies compiles what an object must meet once it has some property: a list of further names, or a schema.
// Drafts before 2019 have both under "dependencies".
func compileDependencies(c *compiler, s object) predicate {
	given := as[object](c, s[c.keyword])
	var rules []predicate
	for _, name := range slices.Sorted(maps.Keys(given)) {
		var follows predicate
		if c.keyword == "dependentRequired" || c.keyword == "dependencies" && isList(given[name]) {
			follows = required(c.names(given[name]))
		} else {
			dependent := c.validator(given[name])
			follows = func(run *Validation, value any) bool { return run.tries(dependent, value) }
		}
		rules = append(rules, only(func(run *Validation, fields object) bool { return !run.has(fields, name) || follows(run, fields) }))
	}
	return allOf(rules)
}
