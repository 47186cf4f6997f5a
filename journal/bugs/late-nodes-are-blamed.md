# A gateway blamed live seats when all were late together

**Found by** the project's own list of known issues.

**How it showed.** When round trips jumped to 400 ms, requests for live seats' bundles got `seat-unavailable`, for which phones pay redraws.

**Cause.** A link counts as silent after 0.2 s, before a survey can measure the lag. With under eight links there was no survey.

**Fix.** While over half of its links are overdue, and for 600 ms after, a gateway answers such a request with `unavailable`, which blames no seat. A survey needs only three links. The first rule alone, without the 600 ms, still failed 11 runs of 20 with four seats.

**Tests.** `TestRoutesThatGrowAtOnceHaveNoSeatBlamed`, with 4 and 24 seats. Before, it counted 5 and 3 blames.

**Cost.** When over half of a gateway's nodes really go silent, phones leave them up to 2.6 s later.

**What is left.** A message that is under way can still get `seat-unavailable`, which alone costs no redraw.
