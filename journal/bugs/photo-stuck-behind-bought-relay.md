# Behind a bought relay, one paused gateway failed photos

**Found by** an independent test of the clients, by a model. Script: `paused-gateway-holds-photo-behind-bought-relay`.

**How it showed.** With one gateway of three paused, 3 to 5 of 24 photos of 1.2 MB failed at their deadline of 30 s. The rest took under 2 s.

**Cause.** A stock relay sends no heartbeat, so a part there had a second for each 32 KiB. The node said all along that it was missing. If the message had met the paused gateway too, the part excused its silence.

**Fix.** Such a part is doubted once the node says that it is missing and the transport has stopped taking it. Neither is enough alone: a relay may keep an upload until it is whole, and buffers may take all of a slow one at once.
The part excuses its message only after that has been tried a few times.

**Tests.** `TestAPhotoThatIsStuckBehindAStockRelayGoesAnotherWay` and `TestASlowUploadToARelayThatBuffersItIsSentOnce`.

**Cost.** Behind a long upload to a stock relay, up to five more copies of the small message.

**See also** [prepared-photo-held-behind-bought-relay](prepared-photo-held-behind-bought-relay.md).
