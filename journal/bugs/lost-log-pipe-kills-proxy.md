# A lost log pipe ended the proxy

**Found by** an independent test of the clients, by a model. Script: `lost-log-pipe-kills-proxy`.

**How it showed.** The app's standard error was a pipe with no reader. A sender's 17th request ended the wheel's child, with every open answer.

**Cause.** The proxy printed advice there, and Go ends a program whose write to that pipe fails, unless it handles SIGPIPE.

**Fix.** Both programs that run the proxy ignore that signal.

**Test.** `e2e.TestAProxyOutlivesTheReaderOfItsOutput`.
