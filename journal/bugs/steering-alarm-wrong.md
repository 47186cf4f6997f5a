# The steering alarm came late for some failures

**Found by** an independent test of the phone's guards, by a model. Script: `failures-that-raise-no-alarm`.

**How it showed.** Relays that answered 511, closed the connection or sent only heartbeats needed 41 failures to raise the alarm, in place of 8.

**Cause.** A failure counted only if a relay had given a reply that was not taken for a captive portal's.

**Fix.** Any sign of life counts, since TLS has shown who gives it.

**Tests.** `TestEightFailuresRaiseTheAlarmHoweverARelayEndsThem`.

**Costs.** In a deep overload a device's calls end in `steering-suspected`, though nobody steers.

**See also** [overload-raises-steering-alarm](overload-raises-steering-alarm.md).
