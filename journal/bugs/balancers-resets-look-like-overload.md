# A misconfigured balancer's resets looked like overload

**Found by** an audit of eased tests, by a model. An incident test had been given a balancer that does not reset.

**How it showed.** Behind a balancer that sent the PROXY protocol, 64 of 251 questions ended as `busy`, and the rest as `offline`.

**Cause.** Go's TLS sends no alert if a connection does not begin with TLS. The balancer passed the relay's close on as a reset, which is how an overloaded relay refuses a handshake.

**Fix.** The relay sends a fatal alert first. We did not mark the resets for overload instead, since a reset can overtake or discard bytes sent just before it.

**Tests.** `front.TestAConnectionThatIsNotTLSGetsAnAlertAndNoBareReset`. `TestIncidentABalancerSendsTheProxyProtocolAndAnAlertFires` has the resetting balancer again, and 414 of 414 were `offline`.
