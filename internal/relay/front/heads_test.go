package front

import (
	"fmt"
	"testing"
)

func TestOnlyAPhonesHeadIsRememberedAndNeverTakenForAnother(t *testing.T) {
	var h headParser
	for size := range 3 * len(h.known) {
		for _, agent := range []string{"blindlot", "curl"} {
			head := fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: relay\r\nUser-Agent: %s\r\nContent-Length: %d\r\n\r\n", agent, size)
			first, _ := h.parse(head)
			if again, _ := h.parse(head); again.ContentLength != int64(size) || (again == first) != (agent == "blindlot") {
				t.Fatalf("%q gave %+v", head, again)
			}
		}
	}
}
