#!/bin/bash
# build.sh OPENPCC CLOUDFLARE BIN builds the peers and their generators into BIN, for compare.py.
# It edits both checkouts, so give it fresh ones: openpcc/openpcc at v0.0.80, and
# cloudflare/privacy-gateway-server-go at v0.0.3. The TPM simulator needs a C compiler and OpenSSL's headers.
# journal/peers.md says whom each edit favours.
set -eu
added=$(realpath "$(dirname "$0")/_added") openpcc=$(realpath "$1") cloudflare=$(realpath "$2") bin=$(realpath -m "$3")

cd "$cloudflare"
mkdir load
cp "$added"/{load,common,cloudflare}.go load
cp "$added/common.go" .
go build -o "$bin/cloudflare-gateway" .
go build -o "$bin/cloudflare-load" ./load

cd "$openpcc"
rm -r cmd/test-client
mkdir cmd/openpcc-load
cp "$added"/{load,openpcc}.go cmd/openpcc-load
cp "$added/openpcc_node.go" cmd/mem-compute
for program in cmd/*; do cp "$added/common.go" "$program"; done

# Clients are given their keys, and the gateway's has not expired.
sed -i 's/if c.transparencyVerifier == nil {/if false {/' client.go
sed -i 's/pbRemoteCfg, err := fetchRemoteConfig.*/var err error/; s/, err := verifyRemoteConfig.*/ := Remote, CurrencyKey/' auth/client/client.go
echo 'package client; import "crypto/rsa"; var Remote RemoteConfig; var CurrencyKey *rsa.PublicKey' >auth/client/given.go
echo 'var GenerateKeyPair = generateKeyPair' >>gateway/keypairs.go
sed -i 's/"2026-03-18/"2126-03-18/; s/Seed: .*/Seed: os.Getenv("SEED"),/' cmd/mem-gateway/main.go

# There are no logs or random delays, keys are parsed once, and connections are kept.
sed -i 's/if cfg.RequestLogging {/if false {/' app/httpapp/http.go
sed -i 's/if maxDelay == 0 {/if true {/' delay/*.go
sed -i 's/MaxIdleConnsPerHost: 100/MaxIdleConnsPerHost: 4096/' chunk/http_transport_unix.go
sed -i -E '/fmt.Println\("(SERVING|value"|credit")/d; s/anonpaytest.MustNewIssuer\(\)/issuer/
  s/test.NewTestBadgeKeyProvider\(\).PrivateKey\(\)/parsedBadgeKey, badgeErr/' cmd/mem-auth/main.go
echo 'var issuer = anonpaytest.MustNewIssuer(); var parsedBadgeKey, badgeErr = test.NewTestBadgeKeyProvider().PrivateKey()' >>cmd/mem-auth/main.go
sed -i 's/":3100", proxy/":3100", fullDuplex(proxy)/' cmd/ohttp-relay/main.go
sed -i 's/cfg.HTTP, httpHandler/cfg.HTTP, fullDuplex(httpHandler)/' cmd/mem-router/main.go

# Each node has a port of its own, and answers the question.
sed -i -E 's|"http://localhost:3700|"http://localhost:" + os.Getenv("PORT") + "|; s/"3700"/os.Getenv("PORT")/' cmd/mem-compute/main.go
sed -i '/^\t"strings"$/d; s/Body: .*"hello world!".*/Body: answerTo(req), ContentLength: 1024,/
  /ecdhZGgenWithTPM := func/a defer holdTPM()()
  /"GET \/_health"/a mux.HandleFunc("GET /tpm", serveTPMNanos)' cmd/mem-compute/router_com_lib.go
go build -tags include_fake_attestation -o "$bin/" ./cmd/...
