// Package health judges which seats phones would get an answer from. It has no
// I/O and no clock: the controller feeds it platforms' heartbeats, gateways'
// reports and a time that never steps.
//
// Gateways say whether a seat can be reached, by majority. Its own platform says
// whether its node answers a test question. A controller that hears nothing
// therefore finds nobody at fault. Gateways that miss most of the fleet may be cut
// off themselves, so they are believed only if those of two zones agree, where
// there are two, and the seat's platform is gone too. A leader that hears fewer gateways
// than another replica holds silence against nobody. Nothing here is replicated: a new
// leader starts from the heartbeats that its own replica has heard.
//
// # How soon a seat goes out
//
//   - Its node exits: one manifest.
//   - Its model fails, crawls or hangs, or gives wrong answers to the release's questions: a minute at most, by the
//     node's test.
//   - Its machine or zone goes silent, or its certificate expires: about a second with questions in flight, and a
//     second more than the time between heartbeats without.
//   - Its machine goes silent soon after a stall, with no question in flight: up to 10 s more, or until a question
//     comes, since gateways ration their probes of a slow host.
//   - Gateways miss it for a moment, while its platform is heard: 2 s more, if its machine has been stalling.
//   - Over half of the machines go silent at once: two missed heartbeats and 4 s, or 20 s more under a new leader.
//   - No gateway has reported for 10 s: two missed heartbeats and a second, while most platforms are heard.
//   - Only its platform goes silent: never. It serves until its quote expires, takes no orders, and status lists it.
//   - The fault may lie with the gateways: too few report, they have a queue of their own, they reach under half of the
//     fleet, or the fleet is overloaded: never on their word alone.
//
// Heartbeats come twice a second up to 500 seats, every 2 s at 2,000 and every 10 s at 10,000. Changes and orders
// travel at once.
package health
