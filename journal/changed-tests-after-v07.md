# Which changed tests are looser than in v0.7

An independent check, by a model, read the changes to existing tests that came with the fixes for the phone, the ledger and model servers. It ran nothing, and did not read most changes under `verify`, `wire`, `audit` and `provision`.

| Change | Verdict | What was done |
|---|---|---|
| The judge of the ledger's `planned` schedules | It forgave too much, and the promise did not name the open bug | [Narrowed](seals-across-lives.md#a-crash-during-a-peers-join), and the promise names it |
| The drill waits for a token key that is held back | It had no deadline | It ends a minute after the run, as a rollout's wait does |
| `TestRealVLLM` runs without `--reasoning-parser` | No test runs a real parser by default, though models with several marks need one | Open |
| The script `vllm-crash-goes-to-next-node` passed with SIGBUS in place of SIGSEGV | With SIGSEGV three runs of four failed, and only one was traced. A slow death is unchecked | Open. It should keep SIGSEGV, and take an answer from the same seat as inconclusive |
| Three breaks in an hour | Close breaks may now wait 75 s for the hour's last key, where v0.7 took 10 s and then ran out of keys | Deliberate. The promise says so |
| A phone gives up on a silent node after 8 to 11 s, not 3 | It follows from outliving a pause of 6 s | Deliberate |
| The drill takes a phone's word that a token never left | Nodes' notes check it, so a token that reached only a gateway escapes | Open |
| e2e's `spendAll`, `wantRefused` and `awaitLedger` also retry a failed fetch of a bundle | Made after that check. A gateway is now out of order while no shard of the key in use votes, so the gap that they always waited out can come one request earlier | Open: nobody else has read it |
| "No relay" is `unavailable`, a transparent GIF becomes a PNG, and three cases of PDFs | Justified | |
