# The monitor's page claimed more than the log shows

**Found by** an independent test of the page in Chromium, by a model.

**How it showed.** "All is well. Now 12 of 12 machines are in service", with every node dead.

**Cause.** The floor keeps dead seats listed, and the page worded listed as serving.

**Fix.** The page and `--once` say what the log lists, and that it does not show whether machines answer.

**Rejected.** Having the manifest say which listed seats are dead. That is the operator's word, which the monitor cannot check, and a cut-off controller cannot say it either.

**Tests.** `monitor.TestThePageFitsAPhoneAndStaysCurrentWithoutReloading`, in Chromium, which also pins the 5 s by the delay that the script asks for, and not by a stopwatch.

**See also** [page-freezes-under-selection](page-freezes-under-selection.md), [page-shows-old-verdict](page-shows-old-verdict.md), [page-counts-retired-seats](page-counts-retired-seats.md), [page-states-wrong-times](page-states-wrong-times.md), [page-counts-paused-witnesses](page-counts-paused-witnesses.md), [page-stays-red-after-dip](page-stays-red-after-dip.md), [hung-monitor-stays-green](hung-monitor-stays-green.md).
