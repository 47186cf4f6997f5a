# A phone's last tree size can reach the operator

**Found by** an independent comparison of the design with the threat model, by a model. **It is not fixed. The argument below says that it conflicts with another promise.**

**How it showed.** The design says that no tree size reaches the operator. A phone that is over 65,536 entries behind makes its relay fetch the one tile in which
that phone's last checkpoint ended. `mirror.TestKnownIssueAPhoneFarBehindShowsTheLogItsTile` shows it. With stock nginx as the relay, a gateway gets the whole query for a view: `interop.TestKnownIssueNginxShowsAGatewayThePhonesTreeSize`.

**Cause.** A phone checks that the new tree extends its old one. For an odd size N, that proof holds the hash of entry N. So a server that can answer every N from what it holds
must hold a hash for every second entry, which is 16 MB for each year of the log. But no server except the log may grow with the log's age. A server that holds less must ask, and nginx holds nothing.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| The relay keeps every hash | It breaks the promise on growth. The first release did so, in `mirror-leaves` |
| The relay fetches every old tile, and keeps the one that it wants | Any stranger could make it read 32 MB a year of log, for each request |
| The relay fetches decoys too | The operator tells them apart when the phone's next try, or another relay, asks for the same tile among other decoys |
| A phone that is far behind asks from size 0 | It would accept a log that had dropped what it saw |
| The phone stores a checkpoint of a rounded size | It would check nothing of the entries after that size, which hold the manifest that it used |

**What is left.** The operator learns that some phone of that relay has been away for weeks, and since about when. It may tie that to the question which follows, if the relay is otherwise quiet.
It gets no address and no account. An operator of nginx avoids its half by serving views from a cache in front of a Blindlot relay, as for any bought relay.
