# Running out of descriptors

## The problem

In [the rollout at full scale](separate-machines.md) all three issuers reached their limit of 20,000 open files. They could then not store the log's view, or read their certificate again.
An issuer has only tens of requests open at a time. There were three causes of idle connections, and nothing ties any of them to that run's errors.

| Cause | Connections, reckoned | Change |
|---|---|---|
| Each process of the drill kept a quarter of a second's questions in spare connections to *every* server, a number meant for its relay | 168 × 4 + 60,000 ÷ 4, or 15,700 to each issuer, however many there are | It keeps a sixteenth of that to other servers |
| The real client kept its issuer's connection for 30 s, though most devices need no other batch for hours | About 2,000 batches a second × 30 s, or 60,000 in all, and more for phones that vanish | It asks for the connection to be closed, unless its last batch was within 30 s |
| Only a relay closed idle connections when short, and it counted only those of HTTP/1.1 | | All public listeners share `serve.Crowd` |

The drill's phones have a transport of their own, so the second cause was not in that run. It would have met the first real fleet.

## Knowing that descriptors are short

The relay counted its connections. That misses handshakes, HTTP/2, links and files, and counting those needs a hook wherever one closes.
But a new descriptor is always the lowest that is free. So the number that `accept` returns says that all below it are in use, with no bookkeeping.

At 90% of the limit, the server closes the connections that have been idle longest, a twentieth of the limit at a time. At 95% it closes each new one at once.
A phone then goes to the next server, where it would otherwise wait in the kernel's queue, and the rest is left for files, links and health checks.

The tests lower the limit to 400. They serve 400 phones that never close, over each version of HTTP, and then fill the server with busy connections. Files must open throughout.

Left: a connection to a relay that has not finished its handshake cannot be dismissed, and holds its descriptor for up to 10 s.
