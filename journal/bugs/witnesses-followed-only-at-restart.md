# A change of witnesses needed restarts

**Found by** a model's comparison of the manual's pages.

**How it showed.** The design promises that servers follow their peers, and the manual restarted the log and every witness.

**Cause.** Witnesses are named by URL, and only endpoints were followed.

**Fix.** Both follow the list and its file of authorities (`serve.FollowOutsiders`).

**Test.** `log.TestALeaderFollowsAWitnessThatMoves`, `witness.TestAWitnessFollowsPeersThatMove`. The deployment guide's test replaces a witness with no restart.

**Cost.** A change of witnesses restarts the controller inside its leader, as a failover does.
