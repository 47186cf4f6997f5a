# Barring an account, and what status can prove

## Where the bars live

A `refuse` claim cannot stop a JWT that was issued before it, so issuers need a list. It must survive an issuer's restart, empty disk or absence.

| Option | For | Against |
|---|---|---|
| In the manifest | Every issuer follows it already | It is public for good, and every phone fetches it |
| In the controller's private state | One order of events | No bar while the log is down, which questions outlast by a day. A restored log loses that state, and a leader of `3c689641` drops what it does not know |
| A file in each issuer's folder | No protocol | Folders are copied by hand, which takes far over 5 s |
| **Issuers hold it, and fetch one another's** | It fails only as the token keys do, which issuers hold in the same way | Each pair of issuers makes one small request every 2 s |

These were compared by reasoning, and only the last was built.

The later version of an order wins, and a lifted bar stays in the list, so an old disk undoes nothing. An issuer that starts, or wakes from a freeze, asks the others before it signs.
One with no list signs nothing until another has answered. One with an old list that reaches no other goes on with it. Demanding a majority there would stop every account whenever most issuers are down, to stop one.

Issuers answer `forbidden`, which released phones already take as final. With a new code they would try every issuer, and then report an outage.

A second model read this later. Two issuers with empty disks take each other's empty lists, and bar nobody while the third is down. That stays, since a new fleet looks the same, and the runbook now says so.
A JWT that meets a `refuse` rule is still told to sign in. The manual's uses of that rule are guests and anonymous accounts, for whom that is the right advice, and it now points to a bar for bans.

## Status

Admin addresses are on loopback, and relays belong to another party. So gateways and issuers say whether they are ready to the operator's certificate, and relays at their public URL, with no reason.
A fresh view from a relay would have proved too little, since a relay with no gateway still serves one. The operator's page for lost relays counts their links at the gateways.

`--json` keeps its exit code, since the manual tells autoscalers to read it, and they are needed most when the fleet is under its floor.
