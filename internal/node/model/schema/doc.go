// Package schema handles the JSON Schemas, patterns and grammars of a request, inside the node. It has three jobs:
//
//   - [Check] refuses what could end or hold up a model server, and what no answer could be checked against.
//   - A [Grammar] binds the model to the rest, and lets it write every value that the app allows.
//   - A [Validation] and [Expression.Whole] compare a finished answer with what the app wrote, whichever server made it.
//
// The work of each is bounded. Errors name a field, a keyword or a format, and quote no other value.
//
// # The grammar
//
// A model that is kept from a valid value writes another, and no check can tell. The grammars of llama.cpp and vLLM do
// that, so the node makes the grammar, and gives the server no schema to compile. It allows every value that the schema
// allows, but for the further properties below. Where it cannot be exact it is wider, and the check decides. It also
// allows the reasoning that the chat template has a place for. JSON mode's grammar allows any object of RFC 8259. The
// model may write:
//
//   - Properties: the required ones in the order of properties, and optional ones anywhere. Up to four required ones
//     that start like an optional one, as dose does like dose_max, may also come early. With over about eight optional
//     ones, a model that leaves the schema's order can write one twice, and the answer is then rejected.
//   - Further properties: only if the object lists no properties, or asks for more by additionalProperties,
//     patternProperties, propertyNames or minProperties. Where it asks, up to four may come before the last required
//     one. A tool with empty properties takes no arguments.
//   - A number: any digits and exponent. An integer's digits keep to its bounds, up to 19 digits. It may have a
//     fraction, so 2.0 passes and 2.5 fails the check.
//   - A number in an enum or const: it as the app wrote it, in decimals, or in scientific notation, with up to 20 more
//     zeros.
//   - A text: what its pattern allows, or else its format of date, time, date-time or uuid, or else its lengths up to
//     1,000. With vLLM, a count of over four letters is left to the check. So is all but the characters of a pattern
//     that repeats words, such as (\w+\s?)+. Characters may be escaped as JSON's encoders do.
//   - A schema with no type: a value of any type, even beside properties or items.
//   - White space between tokens: one space, or up to two line breaks and 128 characters of indentation, but no
//     indentation at the answer's end. In JSON mode, any within the object. A start that the app gives may have its own
//     white space and order.
//
// Every other keyword is left to the check, like a pattern's \b, or an anchor in its middle. So is what would hold up
// the server: over 2,048 names or first letters at one place, a text's patterns with over 512 ways, unions beside each
// other that come to over 64 members, and the inner parts of schemas whose grammar would pass about 4 MiB.
//
// # Ways
//
// llama.cpp follows every way in which the answer so far could go on, and compares each with the rest, while all
// answers on the node wait. So a pattern or grammar may have 4,096 ways at any point of an answer, by a count that is
// an upper bound. A list of words has as many as there are different characters that can come next. Apart from its
// patterns, no schema is refused for its ways.
package schema
