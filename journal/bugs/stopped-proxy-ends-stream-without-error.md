# A proxy that was stopped cut its streams with no error

**Found by** an independent test of the public ports, by a model. Script: `stopped-proxy-ends-stream-without-error`.

**How it showed.** After SIGTERM, two streams ended at 20 and 21 of 50 words with no error event. Through nginx, which speaks HTTP/1.0 to its upstream, that was a clean end, which SDKs take for success.

**Cause.** When the 10 s for open answers were over, the proxy closed the connections under its handlers.

**Fix.** It ends the questions first, so each fails in the usual way, as `canceled`. One that has sent nothing yet gets a 503 that SDKs retry, as they did the closed connection.

**Test.** `proxy.TestAStreamThatOutlastsAStopEndsInAnError`.

**Cost.** A stop takes up to 2 s longer if a caller reads nothing. A proxy that is killed still sends no error, so a server in front of it should speak HTTP/1.1.
