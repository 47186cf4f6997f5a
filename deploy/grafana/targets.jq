# Lists one party's machines for Prometheus: jq --arg party operator -f targets.jq topology.json > targets.json
def party: {relay: "relays", witness: .name}[.role] // "operator";
def admin_host:
  if .admin_host == "0.0.0.0" or .admin_host == "::" then .host
  elif .admin_host then .admin_host
  elif .host | test("^(127[.][0-9.]+|::1)$") then .host
  else error("\(.name) serves its metrics only on loopback: set its admin_host")
  end;
[
  .machines[]
  | select(party == $party)
  | {targets: ["\(admin_host | if contains(":") then "[\(.)]" else . end):\(.port + 1)"], labels: ({instance: .name, role} + if .region then {region} else {} end)}
]
| if length == 0 then error("the party \($party) has no machine") else . end
