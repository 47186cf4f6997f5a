# Servers dialled the wrong machine once a host was used again

**Found by** independent tests of the ledger and of the operator's tools, by models. Script: `reused-host-misroutes-peers`.

**How it showed.** After two replacements, the second onto the first's mended host, no gateway reached `ledger-0b` again, and a restarted `log-2` never became ready. The loss of one more replica stopped all questions.

**Cause.** Servers keep their peers as the first config named them, and dials were redirected from address to address. When an address passed to another peer, the redirection for its first owner was lost.

**Fix.** A move belongs to a peer's name and old address together, and `Endpoint.Address` looks it up at each use. Package `dial` knows nothing of moves. Redirecting by the TLS name in `dial` was rejected, since clients of the log's replicas ask for the role alone.

**Test.** `daemon.TestMovedPeersAreRedirected`, which takes the place of a test of the table of addresses.

**Costs, and what is left.** None seen.
