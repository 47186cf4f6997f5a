# Journal

One entry for each design decision: the problem, the options with their numbers, the choice and the wrong guesses.
An entry's numbers are those of its day; [docs/performance.md](../docs/performance.md) has the current ones.
So are its paths and the names of its tests: older entries come from before the packages were grouped as [DEVELOPING.md](../DEVELOPING.md#package-map) shows.
[BASELINE](BASELINE) names the commit of the plain, untuned version that later work is measured against.
[bugs/](bugs/README.md) has one entry for each fault that independent tests found. Models did all of the work here, every second reading and independent test included.

## The goal

- [main-job](main-job.md): The main job and its target
- [where-the-time-goes](where-the-time-goes.md): Where the time goes, at full size
- [small-enough-to-audit](small-enough-to-audit.md): Less of our own in the phone and the node
- [lines-of-the-phone](lines-of-the-phone.md): What the phone links
- [named-answers](named-answers.md): An answer that outlives its app, and a call that explains its time
- [shared-timers](shared-timers.md): Timers that two programs share
- [formats-for-growth](formats-for-growth.md): One revision of the formats, for cached chats, pools, shifts and hardware

## The phone

- [draw](draw.md): Keeping the servers out of the draw
- [steering](steering.md): Steering: who chooses the node, and what else an attacker can lean on
- [conversations](conversations.md): How a phone knows that a request continues a chat
- [later-turns](later-turns.md): A later turn sends only what is new
- [who-gets-the-secret](who-gets-the-secret.md): Who gets a chat's secret at a shared proxy
- [named-chats](named-chats.md): Named chats, and one chat for each draw
- [client](client.md): One state machine for a question
- [slowest-questions](slowest-questions.md): Where a phone's slowest questions wait, and what they are told
- [one-owner-of-repeats](one-owner-of-repeats.md): Who repeats a phone's request, and when
- [phone-core](phone-core.md): One core for the client and the light phones
- [retries](retries.md): Spending four attempts
- [wallet](wallet.md): Keeping tokens so that the issuer cannot time a question
- [views](views.md): What a phone fetches, and what it remembers
- [approval](approval.md): Taking the choice of software and machines from the operator
- [pools](pools.md): Pools: several models in one fleet
- [regions](regions.md): Regions
- [shifts](shifts.md): Shifts: letting machines stop at night
- [verification-cost](verification-cost.md): Thirteen signatures a question
- [phone](phone.md): What a question costs the phone
- [milliseconds](milliseconds.md): The milliseconds beside the round trips
- [client-transport](client-transport.md): A transport that stays on the caller's goroutine
- [device-storage](device-storage.md): Saving the device's state
- [proxy](proxy.md): Whose proxy it is, and the Responses API
- [streams-over-http-1.0](streams-over-http-1.0.md): The proxy streams only to callers that can see a cut
- [proxy-media](proxy-media.md): Photos through the proxy
- [cleaning-inside](cleaning-inside.md): Cleaning copies only what it has understood
- [apps](apps.md): Kotlin, installing, and relays that only forward
- [app-check](app-check.md): An app on each client, from the manual alone
- [operators-manual](operators-manual.md): Halving the operators' pages
- [protocol-pages](protocol-pages.md): What the protocol pages keep, and where the rest went
- [phone-libraries](phone-libraries.md): Swift over a C library, and Kotlin under Robolectric
- [converting-files](converting-files.md): PDFs, HEIC and recordings become JPEG and WAV on the device
- [webassembly](webassembly.md): The client in browsers and Node.js
- [sleep](sleep.md): An answer that outlasts its app's sleep
- [windows](windows.md): The client on Windows
- [python](python.md): The client inside a Python app
- [sdks-that-lose-errors](sdks-that-lose-errors.md): Making OpenAI's SDK for JavaScript throw, with no change to the app
- [phone-simulation](phone-simulation.md): A simulation of the phone among regions
- [unnamed-chats](unnamed-chats.md): No rule for unnamed chats keeps every promise
- [senders-seats](senders-seats.md): One seat a day for each sender's unnamed chats
- [senders-queue](senders-queue.md): A batch job at one seat, and its cache
- [shelf](shelf.md): 200,000 open chats on one client
- [one-way-for-each-rule](one-way-for-each-rule.md): One way for each of the phone's rules
- [faithful-files](faithful-files.md): One Go program checks and completes each converted file

## A question's path

- [sealing](sealing.md): The sealed layers
- [resuming](resuming.md): Answers that outlive their connections
- [full-memories](full-memories.md): A full memory keeps its promises
- [links](links.md): Links in place of HTTP/2
- [silence](silence.md): Telling a silent machine from a slow one
- [lost-zone](lost-zone.md): Where the seconds go when a zone is lost
- [spill](spill.md): Leaving a slow gateway
- [arrivals](arrivals.md): A seat that has just gone live
- [descriptors](descriptors.md): Running out of descriptors
- [tail](tail.md): The tail with no failure
- [relay-front](relay-front.md): What phones connect to
- [quic](quic.md): Round trips between the phone and the relay
- [own-quic](own-quic.md): A QUIC of our own
- [lost-datagrams](lost-datagrams.md): One lost datagram
- [full-relay](full-relay.md): One host and a full relay
- [relay-cpu](relay-cpu.md): What the relay costs, with QUIC
- [relay-loops](relay-loops.md): The relay on loops
- [relay-turns](relay-turns.md): Who takes a relay's turns
- [relay-batches](relay-batches.md): Fewer wake-ups at the relay, and a quicker no
- [wake-ups](wake-ups.md): Paying for wake-ups
- [pace](pace.md): A phase for each answer, and what it costs
- [strides](strides.md): Nodes that tick once in three steps
- [idle-links](idle-links.md): A gateway of 10,000 nodes
- [dead-connections](dead-connections.md): Connections that a firewall has dropped
- [gateway-loops](gateway-loops.md): The gateway on loops
- [own-queue](own-queue.md): A gateway that is itself behind
- [datagrams](datagrams.md): Paced chunks as datagrams, and what is left of a node's cost
- [answers-by-the-tick](answers-by-the-tick.md): A model's answer that costs by the tick, and not by the token
- [gateway-writes](gateway-writes.md): No write of a gateway may show a seat
- [roofline](roofline.md): How far nodes and gateways are from their floor
- [where-the-cpu-goes](where-the-cpu-goes.md): Where the CPU goes
- [a-seventh-less-cpu](a-seventh-less-cpu.md): A seventh less CPU than `3c689641`, of which a twentieth was reached
- [server-cpu](server-cpu.md): Where the servers' CPU goes
- [collector](collector.md): Servers collect garbage seldom, in bounded memory
- [cold-memory](cold-memory.md): Cold memory, and a second processor
- [overload](overload.md): Refusing overload at a node
- [priorities-in-overload](priorities-in-overload.md): Priorities in overload
- [stalls-are-not-overload](stalls-are-not-overload.md): Stalls are not overload
- [relay-overload](relay-overload.md): Overload, once TCP is no cheaper
- [admission](admission.md): Admitting questions under overload
- [tokens](tokens.md): Making blind RSA cheap
- [signing-lanes](signing-lanes.md): Four signatures at a time without IFMA
- [lasting-tokens](lasting-tokens.md): Tokens that last two weeks and mark nobody
- [quota](quota.md): A daily quota with no counter
- [whole-quota](whole-quota.md): A quota of 50 gives 50 questions
- [providers](providers.md): Real providers' JWTs and key sets
- [own-grammar](own-grammar.md): The node's own grammar
- [reading-the-models-text](reading-the-models-text.md): The node, not llama.cpp, looks for stop strings and reasoning
- [unread-calls-are-refused](unread-calls-are-refused.md): Tools whose calls the node cannot read are refused
- [calls-without-guessing](calls-without-guessing.md): Reading calls without guessing
- [patterns-that-go-reads](patterns-that-go-reads.md): Patterns may use what Go reads
- [ranges-of-requests](ranges-of-requests.md): The ranges of requests

## The ledger and the log

- [ledger-lives](ledger-lives.md): A ledger that trusts no disk. It replaces the marks and voids of the entries below
- [ledger-spend](ledger-spend.md): The spend: no leader, and one loop a replica
- [ledger-cost](ledger-cost.md): What a spend costs
- [ledger-recovery](ledger-recovery.md): How a ledger replica catches up, and how it knows that it is damaged
- [ledger-five](ledger-five.md): Ledger shards of five, and void epochs that mend themselves
- [ledger-no-handover](ledger-no-handover.md): The ledger has no handover
- [ledger-slips](ledger-slips.md): A changed key, a second create and a rotten disk
- [ledger-at-size](ledger-at-size.md): A ledger replica of 500 million spends
- [log-storage](log-storage.md): A log that lives for years
- [log-recovery](log-recovery.md): Raft with a disk that forgets
- [log-watchdog](log-watchdog.md): A sick leader, five replicas, and a lost log
- [outliving-the-log](outliving-the-log.md): Questions outlive the log
- [witness-catch-up](witness-catch-up.md): A witness that cannot trust its disk
- [witness-deposits](witness-deposits.md): A cosignature outlives its witness's disk
- [witnesses-follow-a-quorum](witnesses-follow-a-quorum.md): A witness leaves a dead branch for a quorum's
- [monitor](monitor.md): What a monitor calls an alert
- [monitor-alerts](monitor-alerts.md): What the monitor takes for a rollout, and when it stops saying that all is well
- [exact-quota](exact-quota.md): An exact quota
- [keepers](keepers.md): An issuer's cost, whatever their number
- [full-issuers](full-issuers.md): Why overloaded issuers collapsed, and refusing before the handshake
- [issuers-in-faults](issuers-in-faults.md): Issuers beside a stopped shard, a break and a silent peer
- [stand-in-keys](stand-in-keys.md): How phones and gateways get past a lost token key
- [lives-in-the-log](lives-in-the-log.md): The log's side of a ledger that trusts no disk
- [fresh-checkpoints](fresh-checkpoints.md): Who may say that nothing later exists
- [replacement-ids](replacement-ids.md): A replacement has a random ID
- [judged-once](judged-once.md): Judging a question once
- [one-bucket](one-bucket.md): One bucket, and a door for hellos
- [under-the-knee](under-the-knee.md): Holding an overload just under the knee
- [lost-data-that-stays](lost-data-that-stays.md): Why each remaining case of lost data stays
- [seals-across-lives](seals-across-lives.md): Keeping a shard's tokens through planned stops and one crash
- [changed-tests-after-v07](changed-tests-after-v07.md): Which changed tests are looser than in v0.7
- [vouchers](vouchers.md): Vouchers for what is left of a slot
- [where-a-token-can-be-spent](where-a-token-can-be-spent.md): When the token key changes, and where it can be spent

## Running a fleet

- [controller](controller.md): Where the controller lives, and what it stores
- [sessions](sessions.md): Ten thousand platforms on one core
- [starved-replicas](starved-replicas.md): A log replica that is short of CPU
- [standby-connections](standby-connections.md): A new leader for 10,000 platforms
- [liveness](liveness.md): Who is live: ask the gateways
- [lost-majority](lost-majority.md): When most of the fleet dies
- [rollouts](rollouts.md): Rollouts that cost no redraws and keep the floor
- [overlap](overlap.md): Rollouts that chats hardly feel
- [gpu-sandbox](gpu-sandbox.md): The sandbox and a GPU
- [rollout-budget](rollout-budget.md): One budget in place of waves
- [vacating](vacating.md): A stopped node leaves its seat before it leaves its answers
- [halted-rollouts](halted-rollouts.md): A halted rollout is not an attack
- [judging-nodes](judging-nodes.md): Judging a node and a release by what users get
- [slow-seats](slow-seats.md): A slow seat rests in public
- [rollback](rollback.md): A rollback goes to one release, or refuses
- [platform](platform.md): Measuring what really runs
- [evidence](evidence.md): Verifying a chip's report
- [hardware](hardware.md): A chip's report in every bundle
- [confinement](confinement.md): Confining nodes and model servers
- [keys](keys.md): Keys that no one machine chooses
- [provisioning](provisioning.md): Provisioning, and running a cluster on one host
- [deployment](deployment.md): Following the deployment guide for real
- [helm-chart](helm-chart.md): The Helm chart
- [upgrades](upgrades.md): Stored deployments, and servers that know only the last release
- [upgrade-check](upgrade-check.md): Upgrading a production fleet of v0.6 under load, and an end of the upgrade that lost all tokens
- [routine-work](routine-work.md): Routine work that is forgotten, late or repeated
- [renewal-and-growth](renewal-and-growth.md): Renewing certificates with no folder copied, adding machines, and the operator's bugs that stay
- [model-server](model-server.md): A real model server
- [prompt-cache](prompt-cache.md): A prompt cache for each chat
- [large-seats](large-seats.md): Several model servers in one seat
- [filling-the-gpus](filling-the-gpus.md): Choosing a GPU, reading short prompts first, and turning new chats away
- [one-inference](one-inference.md): Checking a chat's template without running the model
- [model-boundary](model-boundary.md): What reaches a model, and how an answer ends
- [ordinary-requests](ordinary-requests.md): Ordinary requests work
- [whose-fault](whose-fault.md): Whose fault a failed question is
- [schemas-on-the-node](schemas-on-the-node.md): Schemas are the node's business
- [vllm-gets-the-nodes-grammar](vllm-gets-the-nodes-grammar.md): vLLM gets the node's grammar, calls, stops and prefill
- [vllm-in-ci](vllm-in-ci.md): A real vLLM in CI
- [what-a-release-serves](what-a-release-serves.md): A node proves at its start what its release serves
- [known-model-servers](known-model-servers.md): Which model servers a node serves
- [checked-answers](checked-answers.md): Every finished answer meets its schema
- [logged-orders](logged-orders.md): Logging every order, and planning both shifts
- [stranded-phones](stranded-phones.md): What a phone asks before it pays to change regions, and the strandings that stay
- [logged-chips](logged-chips.md): How a phone checks that a seat's chip is logged
- [evidence-compared](evidence-compared.md): Our checks of hardware evidence, beside the public verifiers'

## Checking and measuring

- [history-checker](history-checker.md): A checker that shares nothing with the product
- [whole-fleet-simulation](whole-fleet-simulation.md): One simulation of the whole fleet
- [timing](timing.md): Testing our own arithmetic for timing
- [specification-review](specification-review.md): Reading the code against its specifications
- [protocol-review](protocol-review.md): A review of the new protocol
- [attacks-on-new-rules](attacks-on-new-rules.md): Attacking the approval, resumes and early data
- [attacks-and-their-tests](attacks-and-their-tests.md): Known attacks, each with its defence and its test
- [replaced-tests](replaced-tests.md): Tests that were replaced, and whether anything was lost
- [speed-review](speed-review.md): Reading the changes that were made for speed and overload
- [recovery-review](recovery-review.md): Reading the changes to failure detection, admission and the load generator
- [end-to-end-tests](end-to-end-tests.md): Seeing that nothing was sealed
- [fuzzing](fuzzing.md): Fuzzing the parsers
- [laptop-tests](laptop-tests.md): The tests on four cores, without root
- [baseline](baseline.md): Against the baseline
- [earlier-releases](earlier-releases.md): Releases side by side, and the commit of each figure
- [peers](peers.md): Beside the peers
- [drill-measurement](drill-measurement.md): How the drill measures
- [drill-generator](drill-generator.md): Keeping the generator punctual
- [drill-phones](drill-phones.md): Measuring the client that ships
- [drill-model](drill-model.md): The drill through the real model engine
- [cheap-phones](cheap-phones.md): Cheaper light phones
- [drill-loop](drill-loop.md): One loop for links and light phones
- [drill-network](drill-network.md): A network for the drill, without netem
- [drill-disks](drill-disks.md): Disks that lose power
- [sick-machine-drills](sick-machine-drills.md): Machines that run and cannot work
- [drill-hosts](drill-hosts.md): One drill on many machines
- [half-scale](half-scale.md): Half scale, with each role on its own hosts
- [growth](growth.md): Open streams and uploads
- [open-answers-window](open-answers-window.md): A window on a gateway's open answers
- [credit-and-pairs](credit-and-pairs.md): Credit at the relays, two chunks to a datagram, and evictions of live seats
- [sittings](sittings.md): A zone cut, and twice the peak: the runs on many hosts
- [sittings-results](sittings-results.md): What the runs on many hosts showed
- [slow-hosts](slow-hosts.md): A host that is too slow for its dials
- [full-scale](full-scale.md): The full scale
- [separate-machines](separate-machines.md): Runs on separate machines
- [flaky-tests](flaky-tests.md): Tests that failed now and then, and the stages of CI
- [long-runs-again](long-runs-again.md): The long simulations and the fuzzers, on fresh seeds
- [final-check](final-check.md): Checking every promise on the grown system
- [relay-tail](relay-tail.md): What waits behind what in a relay
- [last-sweep](last-sweep.md): The last sweep: workloads, simulations, fuzzing and the scripts of old bugs
- [finds-again](finds-again.md): The scripts of old bugs, run again
- [incidents](incidents.md): The runbook's incidents, under load
- [full-nodes-and-late-refusals](full-nodes-and-late-refusals.md): Full nodes and late refusals
- [false-priorities](false-priorities.md): False priorities
- [cold-start-redraws](cold-start-redraws.md): Redraws in a cold start
- [quick-ci](quick-ci.md): CI in 17 minutes
- [tests-off-real-time](tests-off-real-time.md): Moving four packages' tests onto the simulated clock
- [test-bed](test-bed.md): One test bed, with the real servers
- [promise-check](promise-check.md): Checking every promise on the final code
- [promise-check-lives](promise-check-lives.md): Checking the promises after lives, senders, named answers and rests
- [replaced-workloads](replaced-workloads.md): Two failed workloads, and whether they were wrong
- [hostile-at-scale](hostile-at-scale.md): The hostile workload on 2,000 nodes
- [first-fault-runs](first-fault-runs.md): The first fault runs
- [restored-tests](restored-tests.md): Putting eased tests back
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of the ledger, the quota and the log cost
- [trials](trials.md): Showing a failing release, what a count may reveal, and signing a trial
- [bars-and-status](bars-and-status.md): Barring an account, and what status can prove
- [operator-check](operator-check.md): A model runs a production fleet by the manual, and names its faults
- [open-bugs](open-bugs.md): Each open bug and its test
- [sweep-of-the-fixes](sweep-of-the-fixes.md): The sweep after the round of fixes
- [workloads-again](workloads-again.md): Every small workload played again, and pairs after one pause
- [last-timings](last-timings.md): Every target beside its newest figure, and the last runs
- [earlier-figures](earlier-figures.md): Figures that left the manual
- [the-adversary](the-adversary.md): Testing the phone against servers that see each draw
