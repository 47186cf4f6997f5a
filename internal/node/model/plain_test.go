package model_test

import (
	"testing"

	"larchmere.example/blindlot/internal/node/model"
	"larchmere.example/blindlot/internal/testkit/phototest"
)

func TestTextIsTextAndAPhotoIsAPhoto(t *testing.T) {
	for _, text := range []string{"BMI is 31. Is that obese?", "BMP shows potassium 6.1", "GIF89a is what?", "RIFF 123WEBPVP8 "} {
		r, err := model.ChatOf([]byte(text))
		if err != nil || r.Messages[0].Content.Text != text {
			t.Errorf("%q became %+v, %v", text, r, err)
		}
	}
	r, err := model.ChatOf([]byte(phototest.JPEG("a", "\xff\xfe\x00\x05GPS")))
	if err != nil || string(r.Messages[0].Content.Append(nil)) != phototest.URL(phototest.JPEG("a")) {
		t.Errorf("a photo became %+v, %v", r, err)
	}
	for _, other := range []string{"", "%PDF-1.7\xff", "q\x00"} {
		if _, err := model.ChatOf([]byte(other)); err == nil {
			t.Errorf("%q passed", other)
		}
	}
}
