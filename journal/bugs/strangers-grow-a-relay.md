# A stranger's TLS key updates grew a relay without bound

**Found by** an independent test of the public ports under stress, by a model. Script: `key-updates-grow-relay`.

**How it showed.** One connection's TLS key updates took a relay from 35 to 464 MB in 40 s.

**Cause.** `crypto/tls` writes its reply to a key update from inside `Read`, past every check of the backlog.

**Fix.** A relay reads no more of a request while 32 KiB wait for its sender.

**Test.** `front.TestARequestIsNotReadWhileItsSenderIsBehind`.

**See also** [idle-http2-holds-a-megabyte](idle-http2-holds-a-megabyte.md), [heads-of-many-fields](heads-of-many-fields.md), [limits-of-a-head](limits-of-a-head.md).
