# The monitor's page claimed more than the log shows, and showed old verdicts

**Found by** an independent test of the page in Chromium, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| "All is well. Now 12 of 12 machines are in service", with every node dead | The floor keeps dead seats listed, and the page worded listed as serving | The page and `--once` say what the log lists, and that it does not show whether machines answer |
| A selection froze its section, and Ctrl+A hid the alerts | The script skipped any part that was in use | It changes only the nodes that differ, so nothing need be skipped |
| Back showed an old verdict, for good without JavaScript | `no-cache` lets history use a stored page | `no-store`; the page withdraws its verdict when it is left or has slept; without scripts it reloads. Chromium keeps even a `no-store` page in memory, and shows it until that reload, so the verdict then opens with its time. (A CSS animation that should hide an old page did not) |
| "10 of 12 seats moved" after two were retired | Every seat that had ever run counted | Seats that are out, and retired or outside the roster, do not |
| Times of service were wrong | One time stood for a lower bound on a first run, and an upper one later | Each has both bounds. Times that an earlier version stored keep only an upper one |
| "Witnesses 7 of 7" with all paused | Any cosignature counted | Only those of the last 45 s do, and old figures turn grey |
| Red for an hour above "12 of 12"; two counts in a drain | A dip that had ended read as a present fault; draining seats counted in one place | The headline says that it is over, and the alert stays for its hour; draining seats are given apart |

One more came from reading: the verdict aged only when a pass over the relays ended, so one that hung kept it green. It now ages when it is read.

**Rejected.** Having the manifest say which listed seats are dead. That is the operator's word, which the monitor cannot check, and a cut-off controller cannot say it either.

**Tests.** `monitor.TestThePageFitsAPhoneAndStaysCurrentWithoutReloading`, in Chromium, which also pins the 5 s by the delay that the script asks for, and not by a stopwatch;
`TestAVerdictAgesWhileTheMonitorIsStuck`, `TestThePageGivesTimesAsBounds`, `TestRetiredSeatsAreNoPartOfARollout` and `TestThePageSaysThatADipIsOver`.
