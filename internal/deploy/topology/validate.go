package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
)

var (
	machineName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)
	fleetName   = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`)
	hostName    = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)
)

// Validate reports the first thing that could not be deployed.
func (t *Topology) Validate() error {
	if !fleetName.MatchString(t.Fleet) {
		return errors.New(`key "fleet": use up to 63 lower-case letters, digits, dots and hyphens`)
	}
	if limit := time.Duration(t.MaxLogOutage); limit < 0 || limit > log.MaxOutage {
		return fmt.Errorf(`key "max_log_outage": must be at most %v`, log.MaxOutage)
	}
	if err := t.Origins.Validate(); err != nil {
		return err
	}
	seats := map[uint32]string{}
	for i, m := range t.Machines {
		err := cmp.Or(m.validate(), t.validateChip(i))
		for _, other := range t.Machines[:i] {
			err = cmp.Or(err, m.clash(other))
		}
		for _, seat := range m.Seats {
			if owner, taken := seats[seat]; taken {
				err = cmp.Or(err, fmt.Errorf(`key "seats": %s already serves seat %d`, owner, seat))
			}
			seats[seat] = m.Name
		}
		if err != nil {
			return fmt.Errorf("machines[%d] (%q): %w", i, m.Name, err)
		}
	}
	for _, role := range Roles {
		if len(t.With(role)) == 0 {
			return fmt.Errorf(`key "machines": none has the role %q`, role)
		}
	}
	if n := len(t.With(mtls.Log)); n != 3 && n != 5 {
		return fmt.Errorf(`key "machines": the log needs 3 or 5 replicas, not %d`, n)
	}
	for _, shard := range t.Shards() {
		if n := len(t.Replicas(shard)); n != 3 && n != 5 {
			return fmt.Errorf(`key "machines": ledger shard %d needs 3 or 5 replicas, not %d`, shard, n)
		}
	}
	for _, shard := range t.Controller.Shards {
		if len(t.Replicas(shard)) == 0 {
			return fmt.Errorf(`key "controller.shards": no machine serves shard %d`, shard)
		}
	}
	if err := t.validatePools(seats); err != nil {
		return fmt.Errorf(`key "pools": %w`, err)
	}
	if err := t.validateRegions(); err != nil {
		return err
	}
	witnesses := len(t.With(mtls.Witness))
	switch {
	case t.Quorum() > witnesses || t.Quorum() < max(2, leastQuorum(witnesses)):
		return fmt.Errorf(`key "witness_quorum": with %d witnesses it must be from %d to %d`, witnesses, max(2, leastQuorum(witnesses)), witnesses)
	case len(slices.DeleteFunc(t.With(mtls.Witness), func(m Machine) bool { return !m.OtherSoftware })) >= t.Quorum():
		return fmt.Errorf(`key "other_software": at most %d witnesses may have it, so that every quorum has one that keeps the log's entries`, t.Quorum()-1)
	case t.Floor() < 1 || t.Floor() > t.firstPoolSize():
		return fmt.Errorf(`key "min_live_seats": must be from 1 to the number of seats, %d`, t.firstPoolSize())
	case t.Accounts != nil:
		return t.Accounts.Config().Validate()
	}
	return nil
}

// CheckWitnessMix reports witnesses on other software that leave too few on Blindlot's to bear the loss of one. Each of ours
// deposits a checkpoint with two others of ours before it cosigns, and the rest are no quorum.
// It is no part of Validate, since a fleet that runs with such a mix must still load its topology.
func (t *Topology) CheckWitnessMix() error {
	const least = 4
	all := t.With(mtls.Witness)
	ours := len(slices.DeleteFunc(slices.Clone(all), func(m Machine) bool { return m.OtherSoftware }))
	if ours < least && ours < len(all) {
		return fmt.Errorf(`key "other_software": with only %d witnesses on Blindlot's software, the log stops when one of them does; have at least %d`, ours, least)
	}
	return nil
}

func isHost(s string) bool { return net.ParseIP(s) != nil || hostName.MatchString(s) }

func (m Machine) validate() error {
	switch {
	case !machineName.MatchString(m.Name):
		return errors.New(`key "name": use up to 63 lower-case letters, digits and hyphens`)
	case !slices.Contains(Roles, m.Role):
		return fmt.Errorf(`key "role": %q is none of %q`, m.Role, Roles)
	case !isHost(m.Host):
		return fmt.Errorf(`key "host": %q is not a host name or an IP address`, m.Host)
	case m.ListenHost != "" && !isHost(m.ListenHost):
		return fmt.Errorf(`key "listen_host": %q is not a host name or an IP address`, m.ListenHost)
	case m.AdminHost != "" && !isHost(m.AdminHost):
		return fmt.Errorf(`key "admin_host": %q is not a host name or an IP address`, m.AdminHost)
	case m.Port < 1 || m.Port > 1<<16-m.Ports():
		return fmt.Errorf(`key "port": must be from 1 to %d`, 1<<16-m.Ports())
	case (m.Zone == "") != (m.Role == mtls.Witness):
		return errors.New(`key "zone": a witness has none, and every other machine has one`)
	case (len(m.Seats) > 0) != (m.Role == mtls.Platform):
		return errors.New(`key "seats": a platform has some, and no other machine has any`)
	case m.Shard != 0 && m.Role != mtls.Ledger:
		return errors.New(`key "shard": only a ledger replica has one`)
	case m.Generation != 0 && (m.Role == mtls.Witness || m.Role == mtls.Platform):
		return errors.New(`key "generation": a witness or a platform has none`)
	case m.Replacement != 0 && m.Generation == 0, m.Replacement >= ReplacementIDs:
		return errors.New(`key "replacement": leave it to "topology replace", which sets it together with "generation"`)
	case m.PublicURL+m.PublicCert != "" && !m.IsPublic():
		return errors.New(`keys "public_url" and "public_cert": only a relay, an issuer or a witness has them`)
	case (m.OtherSoftware || m.RequestsPerDay != 0) && m.Role != mtls.Witness:
		return errors.New(`keys "other_software" and "requests_per_day": only a witness has them`)
	case m.RequestsPerDay != 0 && m.RequestsPerDay < log.MinRequestsPerDay:
		return fmt.Errorf(`key "requests_per_day": must be at least %d`, log.MinRequestsPerDay)
	case m.Unlisted && m.Role != mtls.Relay && m.Role != mtls.Issuer:
		return errors.New(`key "unlisted": only a relay or an issuer has it`)
	case (m.PublicCert == "") != (m.PublicKey == ""):
		return errors.New(`keys "public_cert" and "public_key": give both or neither`)
	}
	if u, err := url.Parse(m.PublicURL); m.PublicURL != "" && (err != nil || u.Scheme != "https" || u.Host == "") {
		return fmt.Errorf(`key "public_url": %q is not an https URL`, m.PublicURL)
	}
	return nil
}

func (m Machine) clash(other Machine) error {
	switch {
	case m.Name == other.Name:
		return errors.New(`key "name": another machine has it`)
	case m.Host == other.Host && m.Port < other.Port+other.Ports() && other.Port < m.Port+m.Ports():
		return fmt.Errorf(`key "port": its %d ports overlap those of %s`, m.Ports(), other.Name)
	case m.Host == other.Host && m.DataDir != "" && m.DataDir == other.DataDir:
		return fmt.Errorf(`key "data_dir": %s has the same one`, other.Name)
	}
	return nil
}
