package pdf

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// read returns the catalog and the numbered objects of a file that PDFium has saved. Such a file is not encrypted, and has each object once, in plain sight,
// with true lengths. So it can be read from start to end.
func read(saved []byte) (catalog dict, objects map[int]*indirect) {
	l := &lexer{rest: saved, objects: map[int]*indirect{}}
	var last [2]object
	for l.more() {
		o := l.next()
		switch as[keyword](o) {
		case "obj":
			l.numbered(int(as[float64](last[0]))).value = l.body()
		case "trailer":
			return as[dict](as[dict](l.next())["Root"]), l.objects
		}
		last = [2]object{last[1], o}
	}
	return nil, nil
}

var (
	tableStart = regexp.MustCompile(`\sxref\s`)
	tableSize  = regexp.MustCompile(`/Size\s+(\d+)`)
)

// deletedIn returns the missing objects that the user's file says it does not have, by freeing them or by its size. Any other was lost by damage.
func deletedIn(original []byte, objects map[int]*indirect) map[object]bool {
	size, free := 0, map[int]bool{}
	for _, match := range tableSize.FindAllSubmatch(original, -1) {
		stated, _ := strconv.Atoi(string(match[1]))
		size = max(size, stated)
	}
	if !bytes.Contains(original, []byte("/XRef")) { // A packed table could use a freed number again.
		for _, table := range tableStart.Split(string(original), -1)[1:] {
			noteFree(free, table)
		}
	}
	deleted := map[object]bool{}
	for number, ref := range objects {
		deleted[ref] = lost(ref) && (free[number] || size > 0 && number >= size)
	}
	return deleted
}

// noteFree reads a table of objects (ISO 32000-1, 7.5.4). Each of its parts starts with its first number.
func noteFree(free map[int]bool, table string) {
	number := 0
	for line := range strings.FieldsFuncSeq(table, func(r rune) bool { return r == '\r' || r == '\n' }) {
		words := strings.Fields(line)
		if len(words) < 2 || strings.HasPrefix(line, "trailer") {
			return
		}
		if len(words) == 2 {
			number, _ = strconv.Atoi(words[0])
		} else {
			free[number] = words[2] == "f"
			number++
		}
	}
}

// body reads what follows "obj". A null becomes false, so that only a missing object is nil.
func (l *lexer) body() object {
	value := l.next()
	if _, stray := value.(keyword); stray || value == nil {
		return false
	}
	if !l.more() || !l.skip("stream\r\n") {
		return value
	}
	length := as[float64](as[dict](value)["Length"])
	if length < 0 || length > float64(len(l.rest)) || as[dict](value) == nil {
		return nil
	}
	data := l.rest[:int(length):int(length)]
	l.rest = l.rest[len(data):]
	return &stream{as[dict](value), data}
}

// A writer numbers each indirect object when it first meets it.
type writer struct {
	bytes.Buffer
	numbers map[*indirect]int
	queue   []*indirect
}

// write returns a file with all that the catalog leads to.
func write(catalog dict) []byte {
	w := writer{numbers: map[*indirect]int{}, queue: []*indirect{{catalog}}}
	w.WriteString("%PDF-1.7\n")
	table := []byte("0000000000 65535 f \n")
	for i := 0; i < len(w.queue); i++ {
		table = fmt.Appendf(table, "%010d 00000 n \n", w.Len())
		fmt.Fprintf(&w, "%d 0 obj\n", i+1)
		w.put(w.queue[i].value)
		w.WriteString("\nendobj\n")
	}
	size := len(w.queue) + 1
	fmt.Fprintf(&w, "xref\n0 %d\n%strailer\n<</Size %d/Root 1 0 R>>\nstartxref\n%d\n%%%%EOF\n", size, table, size, w.Len())
	return w.Bytes()
}

func (w *writer) put(o object) {
	switch o := o.(type) {
	case bool:
		fmt.Fprint(w, o)
	case float64:
		w.WriteString(strconv.FormatFloat(o, 'f', -1, 64))
	case string:
		fmt.Fprintf(w, "<%x>", o)
	case name:
		w.WriteByte('/')
		for _, c := range []byte(o) {
			if c <= ' ' || c > '~' || strings.IndexByte(delimiters+"#", c) >= 0 {
				fmt.Fprintf(w, "#%02x", c)
			} else {
				w.WriteByte(c)
			}
		}
	case array:
		w.WriteByte('[')
		for _, element := range o {
			w.put(element)
		}
		w.WriteByte(']')
	case dict:
		w.WriteString("<<")
		for _, key := range slices.Sorted(maps.Keys(o)) {
			if o[key] != nil {
				w.put(key)
				w.put(o[key])
			}
		}
		w.WriteString(">>")
	case *stream:
		o.dict["Length"] = float64(len(o.data))
		w.put(o.dict)
		fmt.Fprintf(w, "stream\r\n%s\r\nendstream", o.data)
	case *indirect:
		if w.numbers[o] == 0 {
			w.queue = append(w.queue, o)
			w.numbers[o] = len(w.queue)
		}
		fmt.Fprintf(w, "%d 0 R", w.numbers[o])
	default:
		w.WriteString("null")
	}
	w.WriteByte(' ')
}

func newStream(d dict, data []byte) *indirect { return &indirect{&stream{d, data}} }

func arrayOf(numbers ...float64) (list array) {
	for _, number := range numbers {
		list = append(list, number)
	}
	return list
}
