// Package monitor lets anyone audit the log. A monitor rebuilds the tree from
// C2SP tiles, reads every entry, and holds the checkpoints that phones hand it
// against its own copy. A fork becomes Evidence that can be checked offline.
//
// It needs only the trust root, and sees only public data and the checkpoints
// that it is handed. It trusts no relay: it verifies all that it reads.
//
// # Dips and evictions
//
//   - The alert "floor" means that live seats are under the floor, or within a twentieth of the way from it to the
//     whole fleet. It also means that one manifest had that, or under 80% of the week's peak, and it was not seats on a
//     new release that ended the dip.
//   - The alert "shrinking" is excused if the seats were drained, and within the last 10 minutes the dip began or as
//     many seats moved to another release as the fleet lacks.
//   - For "flapping", a seat is evicted when it is taken out, drained or not, for anything but a change of release. The
//     limit is 20 occasions an hour, or one for each twenty seats if that is more.
//
// Entries carry no time, so each lies between the monitor's last confirmation, or the date of the manifest's keys, and
// the confirmation under which it was read. Evictions that may lie within the last hour count as if they did. A first
// run excuses a dip only for a rollout that has moved a seat and still goes on.
//
// # A rollout that halts
//
// A bad release halts in its first few seats, which go back by themselves or by release rollback. Each is a notice, if
// all of these hold. Otherwise it is old-release.
//
//   - The release is the last in the app team's approval, and had never served before.
//   - At most four seats, and at most half the fleet, have run it. Each was drained first, and ran it once.
//   - The seat goes back to the release that it came from.
//   - No dip has been put down to these seats' moves.
//
// Until a seat has proved the release, the controller keeps 80% of the fleet live, so there is no floor alert either.
// There still is one on a fleet of under five seats, after a rollout that hurried, or if the release hangs a fifth of
// the machines.
//
// # The page and the state
//
// The page refreshes every 5 s. It stops saying that nothing is wrong 45 s after the last cosignatures, when no relay
// says that it hears the log, or when it cannot reach the monitor. If monitor.json is damaged, the monitor reads the
// log again, and holds it against the checkpoints and evidence that are left. A checkpoint under a retired key of the
// log counts if a quorum of that trust root's witnesses cosigned it.
package monitor
