# A phone's last tree size could reach the operator

**Found by** an independent comparison of the design with the threat model, by a model. **It is fixed for Blindlot's relay, and stays for stock nginx.**

**How it showed.** The design says that no tree size reaches the operator. A phone that was over 65,536 entries behind made its relay fetch the one tile in which
that phone's last checkpoint ended. With stock nginx as the relay, a gateway gets the whole query for a view: `interop.TestKnownIssueNginxShowsAGatewayThePhonesTreeSize`.

**Cause.** A phone checks that the new tree extends its old one. For an odd size N, that proof holds the hash of entry N. So a server that can answer every N from what it holds
must grow with the log, which the design allowed no server but the log. A server that holds less must ask, and nginx holds nothing.

**Fix.** The design now lets a relay grow. It stores every full tile of hashes, fetches those that it lacks as it starts, and checks them all each hour. A phone's request reads only that disk.
Had it fallen back to the log, the operator could withhold tiles at the start, and wait for the requests. Monitors get tiles from the disk too, or the operator could play one, and see which tiles a phone had brought into memory.

**Tests.** `mirror.TestAPhoneFarBehindShowsTheLogNothing` and `TestADamagedTileIsMendedButNotAtAPhonesRequest`.

**Cost.** 32 bytes of a relay's disk for each entry, or about 32 MB a year, which a new relay downloads once. Until it has, or while its disk is full or damaged, phones that need the missing tiles must use another relay.
In return they are now served while the log is down.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| The relay keeps every hash in memory | Twice the bytes, and a long log could end the relay |
| The relay fetches every old tile, and keeps the one that it wants | Any stranger could make it read 32 MB a year of log, for each request |
| The relay fetches decoys too | The operator tells them apart when the phone's next try, or another relay, asks for the same tile among other decoys |
| A phone that is far behind asks from size 0 | It would accept a log that had dropped what it saw |
| The phone stores a checkpoint of a rounded size | It would check nothing of the entries after that size, which hold the manifest that it used |

**What is left.** An operator of nginx avoids its half by serving views from a cache in front of a Blindlot relay, as for any bought relay.
A relay answers sooner for a size or a tile that it has in memory. Nobody has tried to time that from outside.
