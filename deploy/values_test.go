package deploy

import (
	"cmp"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// TestChartValues gives the chart a topology edited by jq, and more flags. What it renders goes to the API server as a dry run.
func TestChartValues(t *testing.T) {
	if !isolate(t) {
		return
	}
	s, _ := newChartSite(t)
	s.as("witness-2", `deploy/helm/store-folders.sh "$NS" relays relays/`)
	s.as("operator", `key=$D/machines/log-1/retired.key
		store() { deploy/helm/store-folders.sh "$NS" "$PARTY" "$D" && kubectl -n "$NS" get secret log-1 -o yaml; }
		echo old >"$key"; before=$(store); rm "$key"; after=$(store)
		[[ $before = *retired.key* && $after != *retired.key* ]]`)
	const (
		publicCert = `m("witness-1") += {public_cert: "/etc/blindlot/public/tls.crt", public_key: "/etc/blindlot/public/tls.key"}`
		regions    = `.machines[] |= . + {region: (if .zone == "zone-1" then "eu" else "us" end)}`
	)
	var all errgroup.Group
	all.SetLimit(4)
	defer all.Wait()
	for _, c := range []struct{ party, edit, flags, refusal, renders, omits string }{
		{party: "operator", renders: "name: ledger-0", omits: "relay-1"},
		{party: "operator", edit: `"\ufeff" + tojson + "\r\n"`, renders: "gateway-1", omits: "platform"},
		{party: "operator", edit: regions, flags: "--set region=eu", renders: "gateway-1", omits: "gateway-2"},
		{party: "relays", flags: "--set readyAfterSeconds=400", renders: "initialDelaySeconds: 400,", omits: "gateway-1"},
		{party: "relays", edit: `m("relay-1").public_url += ":8443/"`, renders: "port: 8443, targetPort: quic"},
		{party: "witness-1", edit: publicCert, flags: "--set public.certificateSecret=ours", renders: `secretName: "ours"`, omits: "witness-2"},
		{
			party: "relays", renders: `{"pool":"edge","topology.kubernetes.io/zone":"eu-west-1c"}`,
			flags: "--set nodeSelector.pool=edge,tolerations[0].operator=Exists,imagePullSecrets[0].name=pull,storageClass=fast,public.annotations.a=b,resources.relay.cpu=500m",
		},

		{party: "operator", flags: "--set party=app", refusal: `party: "app" is none of`},
		{party: "operator", flags: "--set replicas=3", refusal: "'replicas' not allowed"},
		{party: "operator", flags: "--set resources.ledger.memory=8", refusal: "/resources/ledger/memory"},
		{party: "operator", flags: "--set image=registry.example:5000/blindlot", refusal: "with a tag or a digest"},
		{party: "operator", flags: "--set image=registry.example/blindlot-relay:1", refusal: "lacks this party's program"},
		{party: "relays", flags: "--set image=registry.example/blindlot:1", refusal: "lacks this party's program"},
		{party: "operator", flags: "--set-json peers.sourceRanges=[]", refusal: "would be open to all"},
		{party: "operator", flags: "--set zones.zone-2=eu-west-1a", refusal: "would fail together"},
		{party: "operator", flags: `--set 'nodeSelector.topology\.kubernetes\.io/zone=a'`, refusal: "use the value zones"},
		{party: "operator", flags: "--set 'create={gateway-1}'", refusal: `create: "gateway-1" is none of`},
		{party: "operator", flags: "--set create=true", refusal: "/create"},
		{party: "operator", edit: `m("log-2").generation = 1`, flags: "--set create=all", refusal: "log-2: it is a replacement"},
		{party: "operator", edit: `"topology.json"`, refusal: "give a topology file"},
		{party: "operator", edit: regions, refusal: `region: "" is none of`},
		{party: "operator", edit: `m("log-1").zone = "zone-4"`, refusal: "lacks its zone"},
		{party: "operator", edit: `m("log-1").name = "1st"`, refusal: "starts with a letter"},
		{party: "operator", edit: `m("log-1").name = "issuer-1-public"`, refusal: "does not end in -public"},
		{party: "operator", edit: `m("log-1").name = "log-9"`, refusal: "log-9: the namespace operator has no Secret"},
		{party: "operator", edit: `m("log-1").port += 1`, refusal: "its Secret is from another topology"},
		{party: "operator", edit: `m("log-1").port = 441`, refusal: "must be 1024 or more"},
		{party: "operator", edit: `m("log-1").host = "10.0.0.1"`, refusal: "a DNS name of its own"},
		{party: "operator", edit: `m("log-1").host = m("log-2").host`, refusal: "a DNS name of its own"},
		{party: "operator", edit: `del(m("log-1").admin_host)`, refusal: `"admin_host" to "0.0.0.0"`},
		{party: "operator", edit: `del(m("log-1").data_dir)`, refusal: "must be an absolute path"},
		{party: "relays", edit: `del(m("relay-1").public_url)`, refusal: `needs a "public_url"`},
		{party: "relays", edit: `m("relay-1").host = "relay-1.example"`, refusal: "a DNS name of its own"},
		{party: "witness-1", edit: publicCert, refusal: "public.certificateSecret"},
		{party: "witness-1", edit: `m("witness-1").public_cert = "a.pem"`, flags: "--set public.certificateSecret=ours", refusal: "must be /etc/blindlot/public"},
		{party: "witness-1", edit: `m("witness-1").other_software = true`, refusal: "runs other software"},
		{party: "witness-2", refusal: "the Secret of relay-1, which another party runs"},
	} {
		all.Go(func() error {
			out, err := s.tryAs(c.party, `edited=$(mktemp) rendered=$(mktemp)
				jq -r 'def m($name): .machines[] | select(.name == $name); `+cmp.Or(c.edit, ".")+`' topology.json >"$edited"
				helm template blindlot deploy/helm/blindlot --dry-run=server -n "$NS" -f "$D/values.yaml" --set-file topology="$edited" --set party="$PARTY" `+c.flags+` >"$rendered"
				kubectl apply -n "$NS" --server-side --dry-run=server --warnings-as-errors -f "$rendered"
				cat "$rendered"`)
			if (err != nil) != (c.refusal != "") || !strings.Contains(out, c.refusal+c.renders) || c.omits != "" && strings.Contains(out, c.omits) {
				t.Errorf("%+v:\n%.1500s", c, out)
			}
			return nil
		})
	}
}
