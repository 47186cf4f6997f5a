package proxy

import (
	"errors"
	"net/http"
	"regexp"
	"slices"

	"golang.org/x/mod/semver"

	"larchmere.example/blindlot/internal/wire/chat"
)

// viaHTTP10 finds a hop in a Via header that was called over HTTP/1.0 (RFC 9110, section 7.6.3).
var viaHTTP10 = regexp.MustCompile(`(?i)(^|,)\s*(HTTP/)?1\.0\s`)

// crossesHTTP10 reports whether the caller, as nginx does by default, or a hop before it speaks HTTP/1.0. That ends a stream by closing
// the connection, as a proxy that dies does too. So such a caller gets all its events at once with their length, and can tell if any is missing.
func crossesHTTP10(r *http.Request) bool {
	return !r.ProtoAtLeast(1, 1) || slices.ContainsFunc(r.Header.Values("Via"), viaHTTP10.MatchString)
}

// losesLateErrors reports whether the caller is a helper of OpenAI's SDK for JavaScript, such as .stream(), before version 7.5.
// Such a helper gives an error only to a loop that is waiting for the next event, and ends a busy loop as if the answer were whole.
// A loop that has had no event yet is always waiting, so the helper gets no event until the answer is whole.
func losesLateErrors(h http.Header) bool {
	version := "v" + h.Get("X-Stainless-Package-Version")
	return h.Get("X-Stainless-Lang") == "js" && h.Get("X-Stainless-Helper-Method") != "" && semver.IsValid(version) && semver.Compare(version, "v7.5.0") < 0
}

var errOldRunTools = errors.New("a streamed runTools of OpenAI's SDK before version 7.5 loses the errors of its later rounds; upgrade the SDK, or leave out stream")

// losesLaterRounds reports whether such a helper may make a further request while its loop is busy with this answer.
// No way of answering that request would get an error to the loop.
func losesLaterRounds(h http.Header, body []byte) bool {
	var request struct {
		Tools []struct{} `json:"tools"`
	}
	return losesLateErrors(h) && h.Get("X-Stainless-Helper-Method") == "runTools" && wantsStream(body) &&
		chat.Decode(body, &request) == nil && len(request.Tools) > 0
}
