package world

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"

	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

// Account is the account token that the issuers accept.
const Account = "account-token"

// issuersEach is the number of issuers in each region.
const issuersEach = 2

func issuerHost(i int) string { return fmt.Sprintf("issuer%d.invalid", i) }

func (w *World) startIssuers() {
	issuerHosts := names(issuerHost, 0, w.regions()*issuersEach)
	cert, key, err := w.party.IssuePublic(issuerHosts, certificateLife)
	check(err)
	config := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{must(tls.X509KeyPair(cert, key))}}
	for _, host := range issuerHosts {
		w.serveHTTP(w.Net.Start(host), host+":443", config, http.HandlerFunc(Issue))
	}
}

// Issue answers a request for a batch of tokens. It has no quota.
func Issue(out http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Authorization") != "Bearer "+Account {
		respond.Problem(out, problem.Unauthorized)
		return
	}
	body, _ := io.ReadAll(r.Body) // One that is cut short does not parse.
	_, blinded, err := issuing.ParseRequest(body, true)
	if err != nil {
		respond.Problem(out, err)
		return
	}
	out.Header().Set("Content-Type", token.BatchResponseType)
	_, _ = out.Write(issuing.MarshalBatchResponse(must(TokenKey().Sign(blinded)), len(blinded)))
}

// Mint returns a token that no issuer has seen.
func Mint() token.Token { return must(TokenKey().Mint(1))[0] }
