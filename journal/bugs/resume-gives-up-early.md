# A resume gave up early, went to the wrong region, or kept an ended key

**Found by** two independent tests, by models.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `flapping-link-breaks-answers` | Two cuts of 4.5 s, 1 s apart, broke 10 of 12 answers, some with a `linger` of 90 s | The second passed unused: a gateway's dial waited for its next SYN, and the phone tried once a second. It gave up after 8 s whatever its `linger` | After a lost link the gateway dials every 250 ms. The phone tries twice a second, and waits out its `linger` |
| `dropped-seat-resumes-in-wrong-region` | 12 of 12 answers at a seat that had left its roster broke, and their resumes went to another region | Such a seat counted toward the first pool | The call keeps its region |
| `resume-keeps-ended-gateway-key` | 13 of 13 answers that outlasted two rotations broke | A resume never fetched the view that its refusal called for | It fetches one, and does not wait for it |
| `early-sleep-loses-answer` | 8 of 8 answers were lost to a sleep of 50 s before the first chunk | The sleep used up the call's 30 s | Time by which a call wakes late does not count, up to its `linger` |

Adding the whole `linger` to each call's 30 s would have been shorter, but an app that is awake would then wait 150 s to hear of an outage.

**Tests.** `world.TestASecondBetweenTwoCutsIsEnoughToResume`, `scenario.TestAnAnswerAtASeatThatLeftItsRosterIsResumedInItsRegion`, and `question.TestScripts/linger`. `TestScripts/dead` now expects two tries a second, with the same end.

**Costs.** The open answers of a lost zone send twice as many resumes for 8 s. An app with a `linger` hears of a dead machine only after that time, unless the seat gets a new node.
