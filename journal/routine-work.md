# Routine work that is forgotten, late or repeated

## The problem

Following the manual could do harm in silence:

- Replace an offline key, later raise the floor, and the next trust root trusted the removed key again.
- Restore the documented backup, and provisioning made new offline keys and another "version 1" root.
- Renew certificates monthly, and for 6 of 365 start dates they all expired.
- A removed machine kept a valid certificate, and one platform could speak for every seat.
- The guide's own topology put a relay, a gateway and three witnesses on one host, with a ten-year shared account.

## Removed machines

| Option | Why not |
|---|---|
| Short-lived certificates | It needs an online authority, whose outage stops the fleet |
| X.509 revocation lists | The existing authorities may not sign them. They list serial numbers, so we would have to record every renewal |
| A list in the manifest | Every phone would fetch it |
| A list of the machines that are allowed | Each new platform would have to be announced to every server before it starts |
| **Names and least generations, after the certificate in the authority's file** | A server refuses a machine only once it has the new file |

That file already reaches every server, and nodes through their platform. The first release reads only its first block, so old servers take new folders. A
generation, not a date, tells a replaced machine from its successor: two certificates can be made within one second.

A check at the handshake is not enough, since links live for months. The same check runs on each HTTP request, and every 15 s on each link.

Our wrong guess was that a machine which leaves the topology is no longer wanted. The rotation test failed at once: the manual keeps an old relay running for apps that
know only its address. Such a relay is now `unlisted`.

## Peers that move

Each role keeps its peers' addresses in its own structures. Moves are handled once, below them all: the dialer maps a peer's old address to its new one, and TLS still checks
the name. Only added and removed peers need code in a role. Restarting a role in its process when its config changes would have been less code, but a new folder reaches all
replicas within seconds, and they would restart together.

The same dialer looks names up apart from the dial. With a silent first nameserver a lookup takes 5 s and a dial 2 s at most, so none ever finished. Longer dials would have
slowed every failover. Now the third dial succeeds, and later ones use the last answer at once.

## Backups

We could have kept a copy of the public records among the secrets, and restored them. But an old backup would then bring back an old list of seats, and the authority would certify a
number twice. Every other party has the newest public files, so provisioning refuses and says where to get them.

A proposed trust root now leaves out what the topology does not hold, and `draft` refuses any key that an earlier version removed.

## Certificates

Renewal in the last third of 90 days leaves 30, and a month can have 31. Renewal after the first sixth leaves at least 44 days at each monthly run, and 13 if one is missed (computed; a
test runs three start dates).

## Four hundred days

TLS, provisioning and the commands all read the system's clock, so a clock passed to each role cannot test expiry. Virtual time needs one process and no sockets. The test
therefore builds the real programs with package `time` overlaid, adding a number from a shared file. A jump looks like a long pause of every machine.

It failed on the first jump. A node kept its expired quote until its own timer ran out, up to five minutes later, as it would after its machine was suspended. The platform now asks for
a new quote when the witnesses' time has moved on, which also freed the node from parsing its bundle.
