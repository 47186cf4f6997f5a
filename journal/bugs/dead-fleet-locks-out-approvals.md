# A dead fleet locked out the approval that would mend it

**Found by** an independent test of the request path, by a model. Script: `dead-fleet-locks-out-approvals`.

**How it showed.** With all 16 nodes down, both runs of `approval draft` failed as `overloaded`, and the monitor called all three relays unreachable.

**Cause.** A relay took every request for a view as the start of a question.

**Fix.** A `GET /v1/view` that states no priority is never refused for want of nodes, and `Refresh` states none. Tools and monitors of earlier releases need no change. The script now has no failed draft and no alert.

**Tests.** `path.TestAFleetThatStaysFullIsRefusedAtTheView` and `world.TestRefreshWorksWithEveryNodeDown`.

**Cost.** Phones of `68e117b` and earlier state no priority either. Those that fetch a view by itself now meet a shortage at their seats.
