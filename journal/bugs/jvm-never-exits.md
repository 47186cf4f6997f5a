# A JVM did not exit after `close`

**Found by** an independent test, by a model, with no script.

**How it showed.** Nine threads that were no daemons outlasted `main`. Also, a timeout of 1,000 years failed at once.

**Cause.** The generated binding attaches each of Go's threads that calls the app as an ordinary thread, and those never end. Our tests called `exitProcess`. The timeout overflowed a `Duration`.

**Fix.** `kotlin/jvm/build.sh` attaches them as daemons. The timeout is capped at 292 years.

**Test.** `interop.TestKotlinOnTheJVM` ends by listing the threads that are no daemons. The first test in `mobile` asks with such a timeout.
