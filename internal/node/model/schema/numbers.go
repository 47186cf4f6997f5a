package schema

import (
	"math/big"
	"slices"
	"strconv"
	"strings"
)

const (
	fraction  = `"." [0-9]+`
	exponent  = `[eE] [+\x2d]? [0-9]+`
	decimals  = "(" + fraction + ")? (" + exponent + ")?"
	anyNumber = `"-"? ("0"|[1-9] [0-9]*) ` + decimals

	// maxRanges bounds the ranges of integers that are followed side by side.
	maxRanges = 64
	// maxZeros bounds the needless zeros at the end of a listed number, which change no value.
	maxZeros = 20
	// vastInteger has 20 digits. From there on a bound limits only the count of digits, and from maxBoundBits on, nothing.
	vastInteger  = 1e19
	maxBoundBits = 128
)

// number matches the numbers of some members. It holds integers to their ranges, but allows each a fraction and an exponent,
// since 2.0 and 2.5e3 are integers. So a model that means 2.5 fails the check, and is not made to write 25.
func (g *Grammar) number(members []*member) string {
	var ranges groups[bool]
	for _, m := range members {
		least, most := m.integerRange()
		if m.types&fractionType != 0 || least.Cmp(most) > 0 || len(ranges.keys) > maxRanges || !g.spend(64*len(m.parts)) {
			return g.Either(anyNumber)
		}
		if most.Sign() >= 0 {
			ranges.add(g.magnitudes(magnitude(least), most))
		}
		// Where 0 is the least, a model that means -5 must not be made to write -0.
		if least.Sign() < 0 {
			ranges.add(Row(`"-"`, g.magnitudes(magnitude(most.Neg(most)), least.Neg(least))))
		}
	}
	return g.Either(ranges.keys...)
}

// integerRange returns the least and the most integer that a member allows, as far as they are not vast.
func (m *member) integerRange() (least, most *big.Int) {
	// bound returns the most that sign times an integer may be.
	bound := func(inclusive, exclusive string, sign int64) *big.Int {
		tightest := new(big.Int).Lsh(big.NewInt(1), maxBoundBits)
		for _, part := range m.parts {
			for _, keyword := range []string{inclusive, exclusive} {
				digits, given := part[keyword].(numeral)
				var run Validation
				n := run.exact(digits)
				if !given || run.exhausted {
					continue
				}
				n.Mul(n, big.NewRat(sign, 1))
				floor := new(big.Int).Div(n.Num(), n.Denom())
				if n.IsInt() && (keyword == exclusive || part[exclusive] == true) {
					floor.Sub(floor, big.NewInt(1))
				}
				if floor.Cmp(tightest) < 0 {
					tightest = floor
				}
			}
		}
		return tightest
	}
	least = bound("minimum", "exclusiveMinimum", -1)
	return least.Neg(least), bound("maximum", "exclusiveMaximum", 1)
}

// magnitude returns the nearest number from 0 to vastInteger.
func magnitude(n *big.Int) uint64 {
	switch {
	case n.Sign() < 0:
		return 0
	case n.IsUint64():
		return min(n.Uint64(), vastInteger)
	default:
		return vastInteger
	}
}

// magnitudes matches the integers from least to a bound, with no sign.
func (g *Grammar) magnitudes(least uint64, bound *big.Int) string {
	most, moreDigits := magnitude(bound), ""
	if bound.BitLen() <= maxBoundBits {
		moreDigits = strconv.Itoa(len(bound.String()) - 1)
	}
	var lengths []string
	var leads []rune
	for unit := uint64(1); unit < vastInteger; unit *= 10 {
		from, to := max(least, unit&^1), min(most, unit*10-1) // only 0 itself starts with a 0
		if from <= to {
			lengths = append(lengths, g.digits([]uint64{from, to}, unit, 10))
			leads = append(leads, '0'+rune(from/unit), '0'+rune(to/unit))
		}
		if from == unit && moreDigits == "" {
			lengths[len(lengths)-1] += " [0-9]*"
			break
		} else if unit*10 == vastInteger && most == vastInteger {
			lengths, leads = append(lengths, `[1-9] [0-9]{19,`+moreDigits+"}"), append(leads, '1', '9')
		}
	}
	return g.Either(Row(g.Either(lengths...), decimals), Row(spellClass(leads), g.Either(fraction+" ("+exponent+")?", exponent)))
}

// digits matches the numbers in some pairs of bounds, with as many digits as unit has. One way leads through each.
// After four of eight hexadecimal digits comes \u, as between the halves of a surrogate pair.
func (g *Grammar) digits(ranges []uint64, unit, base uint64) string {
	if unit == 0 {
		return ""
	}
	key := []byte("digits")
	for _, n := range append(slices.Clip(ranges), unit, base) {
		key = strconv.AppendUint(append(key, ' '), n, 16)
	}
	return g.once(string(key), func() string {
		g.spend(len(ranges))
		var byRest groups[rune]
		for digit := range base {
			var within []uint64
			for pair := range slices.Chunk(ranges, 2) {
				if from, to := max(pair[0], digit*unit), min(pair[1], digit*unit+unit-1); from <= to {
					within = append(within, from%unit, to%unit)
				}
			}
			if len(within) == 0 {
				continue
			}
			rest, lower := g.digits(within, unit/base, base), rune("0123456789abcdef"[digit])
			if unit == 1<<16 {
				rest = Row(`"\\u"`, rest)
			}
			if byRest.add(rest, lower, lower); digit >= 10 {
				byRest.add(rest, lower-'a'+'A', lower-'a'+'A')
			}
		}
		var branches []string
		for i, rest := range byRest.keys {
			branches = append(branches, Row(spellClass(byRest.all[i]), rest))
		}
		return g.Either(branches...)
	})
}

// numberSpellings returns the rows that match a number as the app wrote it, in decimals, and in scientific notation, with any zeros at its end.
func (g *Grammar) numberSpellings(n numeral) [][]string {
	word := func(text string) []string { return spellWord(text, spellClass) }
	rows := [][]string{word(string(n))}
	var run Validation
	value := run.exact(n)
	if run.exhausted {
		return rows
	}
	places, _ := value.FloatPrec()
	plain := value.FloatString(places)
	g.spend(run.steps + len(plain))
	padded := func(text string) []string {
		if strings.Contains(text, ".") {
			return append(word(text), g.counted(`"0"`, 0, maxZeros))
		}
		return append(word(text), g.Either(Row(`"."`, g.counted(`"0"`, 1, maxZeros)), Row()))
	}
	if rows = append(rows, padded(plain)); value.Sign() == 0 {
		return append(rows, padded("-0"), append(padded("0"), `[eE] [+\x2d]? "0" "0"?`))
	}
	unsigned := strings.TrimPrefix(plain, "-")
	whole, part, _ := strings.Cut(unsigned, ".")
	digits := strings.TrimLeft(whole+part, "0")
	power := len(digits) - len(part) - 1
	minus, digits := plain[:len(plain)-len(unsigned)], strings.TrimRight(digits, "0")
	scientific := func(mantissa string, power int) []string {
		sign := `"+"?`
		if power < 0 {
			sign, power = `"-"`, -power
		}
		return append(padded(minus+mantissa), g.Either(Row("[eE]", sign, `"0"? "0"?`, Literal(strconv.Itoa(power)))))
	}
	return append(rows, scientific(strings.TrimSuffix(digits[:1]+"."+digits[1:], "."), power), scientific(digits, power+1-len(digits)))
}
