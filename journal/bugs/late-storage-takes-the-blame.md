# A question that its region had failed ended in `storage-failed`

**Found by** an independent test, by a model, in a soak with faults of regions on too few cores.

**How it showed.** 55 of 15,238 calls ended at their deadline with `storage-failed`, which tells the user to free some space. The three that we read had been sending to a region that was cut off for over half of their time.

**Cause.** A call that ran out of time in an update named the storage if that one update had taken a second, whatever had used up the other 29. A starved process takes that long.

**Fix.** The storage is named only if the call's updates together took half of its time. Otherwise the call gives the reason that it had, and counts toward the alarm as that reason does.

**The same soak** had 132 questions that failed with a redraw in hand. The process that ran all of its phones was starved: a later turn's claim of its seat, which needs no server, took up to 12 s.
Of 19 that we read, 6 had paid to move, after 19 to 27 s, and ran out of time in the other region. We found no cause in the phone, and changed nothing for them.

**Test.** `scenario.TestACallThatRunsOutOfTimeInTheStorageNamesWhatTookMostOfIt`.
