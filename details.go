package blindlot

import "net/http"

// DetailsOf returns the seat, the measurement and the receipt of a response from [Client.RoundTrip].
// It reports false for one that no node gave, such as the list of models.
func DetailsOf(resp *http.Response) (Details, bool) {
	s, ok := resp.Body.(*Stream)
	if !ok {
		return Details{}, false
	}
	return s.Details, true
}
