package proxy

import (
	"regexp"
	"strings"
	"testing"
)

func FuzzReleasable(f *testing.F) {
	f.Add("data: {}\n\ndata: [DONE]\n\n")
	f.Add("data:{}\r\n\r\ndata:[DONE]\r\n\r\n")
	done := regexp.MustCompile(`(?m)^data: ?\[DONE\]`)
	f.Fuzz(func(t *testing.T, events string) {
		released := events[:releasable([]byte(events))]
		if done.MatchString(released) || (released != "" && !strings.HasSuffix(released, "\n")) {
			t.Fatalf("released %q", released)
		}
	})
}
