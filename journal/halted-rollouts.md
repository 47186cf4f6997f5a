# A halted rollout is not an attack

## The problem

On 8 seats, a release whose model server would not start halted by itself, and the monitor raised `floor` for an hour. One that served and then failed raised `old-release`.
Both alerts were true of the log. An operator who drains seats and calls them back can hold a victim on the smaller fleet, and one who moves a seat and moves it back can lend it to another release.
The log shows no difference, and a flag in the manifest would be the operator's own word.

## The dip: make none

The monitor's rule is unchanged. Until a seat has proved the release, the controller keeps 80% of the roster live, and counts the seats on trial as lost already.

Keeping 80% for the whole rollout was tried first. In simulation 8 seats then took 336 s and 2,000 took 280 s, against 217 s and 241 s when the limit ends with the first proof.
Holding a hurried rollout to it was not tried: 29 seats would need a fourth round of drains.

The first version still dipped to 5 of 8. A seat that the release had brought down counted as gone for good, so the rule that one seat may always drain let out another.

## The way back: one trial for each approved release

| Considered | Why not |
|---|---|
| Excuse a seat that was evicted before it went back | The operator chooses evictions |
| Excuse it if the release is then revoked | The halt would page until somebody acted |
| Excuse any few seats that go back | The operator could lend a seat for every victim |

So the excuse is tied to what the operator cannot make: the release that the app team approved last, the first time that it serves, on at most four drained seats.
The operator may move the whole fleet to that release with no alert, so four seats gain it nothing. Each seat that goes back is still a notice.

Two holes came with the first draft, and each is now a test. The monitor reports only the first seat of a run that moves to one release, so an excused seat hid those after it.
And moved seats explain a dip, so seats that then went back for free could have hidden a dip of four. A trial now ends when it explains one.
