# Nothing warned the operator before phones refused a fleet under 80% of its roster

**Found by** the author of the phone's [excess](victim-held-at-floor.md), a model, by reading.

**How it showed.** With a quarter of the roster retired or held out, no alert fires, and after 160 minutes busy phones refuse new chats. Promise O29 is that whatever will stop alerts in time.

**Cause.** The excess was new. `FleetNearFloor` looks at 63% of the roster, `SeatsSick` leaves out seats that are retired or held, and the monitor compares with the week's peak.

**Fix.** `FleetUnderRoster` pages once the fleet has been under 80% for one of the last two hours. It counts minutes over all replicas, since a rule with `for` would start again at each change of leader and each short recovery.

**Test.** Its case in `deploy/controller_test.yml`.

**Cost.** A rollout that keeps over a fifth of the roster out for an hour pages too. Phones count that as well.
