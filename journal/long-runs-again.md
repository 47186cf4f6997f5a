# The long simulations and the fuzzers, on fresh seeds

These ran on `2fe9e3d4`, with three cores each, so they are far shorter than the sizes in DEVELOPING.md. Seeds begin at 81,000,000 unless a row says otherwise.

| Simulation | Schedules | Outcome |
|---|---|---|
| The ledger, with three replicas and with five | 3,000 of each kind | Passed. Its core and simulation have not changed since `ac64f9eb`, where 100,000 passed |
| The log's consensus | 1,500 of each kind | No failure in the six minutes that we gave it, which did not reach the end. 600 of each kind then passed |
| Rollouts | 1,000 | **One failed.** See below |
| Issuers; witnesses; phones among regions | 40; 300; 2,500 | Passed |
| The whole fleet, on `42fad32b` | Seeds 70,100 to 70,163 and 70,200 to 70,263; and CI's 32, twice | Passed |

Of 125 fuzz tests, 104 lie in packages that have changed since v0.6. Each ran for 20 s, and none found anything.

Not run: pools and shifts under random orders, 10,000 simulated platforms, schemas through llama.cpp, and real reports with each bit changed.

## The rollout that forgot its way back

Seed 81,000,787 rolls out C to some seats, and then revokes A, which moves the rest. A leader of an earlier release then drops the mark which says that the way back is no guess.
The next leader keeps such a way back only if every seat came from it. Seats that a revocation moved do not say where they came from, so it forgets A, where the simulation expects it to remember.

A rollback is refused either way, since A is revoked, and only the error's words differ. v0.6 fails the same seed. We changed neither the planner nor the test.

    go test ./internal/operator/controller/plan -run '^TestSimulation$' -schedules 1 -seed 81000787
