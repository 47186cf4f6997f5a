# The monitor stayed green while the whole log was down

**Found by** an independent test of the pages in a browser, by a model.

**How it showed.** 13 minutes after every replica was killed, the page said that nothing was wrong, and `monitor --once` exited 0.

**Cause.** Deputies keep the last checkpoint cosigned, and an idle log adds no entry. So nothing that is signed tells the two apart until a key is overdue.

**Fix.** Each relay says by `Blindlot-Log-Down` whether it has heard the log itself in 45 s. The monitor raises `log-down` if more say that it is down than that it is up.

**Tests.** `monitor.TestALogThatOnlyDeputiesKeepCosignedIsAnAlert`, `mirror.TestADeputysWordDoesNotHideThatTheLogIsDown`.

**Costs, and what is left.** This is the relays' word, and the page says so. Relays of `dd575e06` say nothing. An entry every minute would be proof, at half a million entries a year. A monitor now fetches the checkpoint from each relay, and not from one.
