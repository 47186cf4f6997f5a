package main

import (
	"encoding/json"
	"net/http"
	"path"
	"syscall/js"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// connectionsEach is how many connections a browser opens to one server. It queues further requests, which the client would take for silence.
const connectionsEach = 6

// placesFor returns how many answers may be open in a browser, so that all can be resumed when a region loses a relay.
func placesFor(device []byte) int {
	// blindlot.ParseConfig has accepted these bytes.
	text, _ := config.Text(device)
	var root trustroot.Root
	_ = json.Unmarshal(text, &root)
	relays := len(root.Relays)
	for _, r := range root.Regions() {
		relays = min(relays, len(r.Relays))
	}
	return connectionsEach * max(relays-1, 1)
}

// inPlaces has each question wait for a place before its call begins.
func inPlaces(handler http.Handler, host js.Value, places int) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Method == http.MethodPost && path.Base(req.URL.Path) != "prepare" {
			place := host.Call("place", places)
			defer place.Call("close")
			if _, err := await(req.Context(), place.Get("taken")); err != nil {
				panic(http.ErrAbortHandler) // The app has left.
			}
		}
		handler.ServeHTTP(w, req)
	})
}
