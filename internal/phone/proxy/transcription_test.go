package proxy

import (
	"net/http"
	"strings"
	"testing"
)

func TestAFormIsReadWholeOrRefused(t *testing.T) {
	header := http.Header{"Content-Type": {"multipart/form-data; boundary=b"}}
	const file = "--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\"Ann.wav\"\r\n\r\n\xff\r\n\r\n"
	const model = "--b\r\nContent-Disposition: form-data; name=\"model\"\r\n\r\nwhisper\r\n"
	const form = file + model + "--b--"
	got, err := formAsJSON(header, []byte(form))
	if text := string(got); err != nil || !strings.Contains(text, `"file":"/w0K"`) || !strings.Contains(text, `"model":"whisper"`) || strings.Contains(text, "Ann") {
		t.Errorf("got %s, %v", got, err)
	}
	for _, bad := range []string{file + form, file, file[:len(file)-2], ""} {
		if got, err := formAsJSON(header, []byte(bad)); err == nil {
			t.Errorf("%q gave %s", bad, got)
		}
	}
	if got, err := formAsJSON(nil, []byte(form)); err == nil {
		t.Errorf("a body that claims to be no form gave %s", got)
	}
}
