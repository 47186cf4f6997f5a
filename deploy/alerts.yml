# Prometheus alert rules. They expect every admin address to be scraped as job "blindlot".
# Each links to its entry in the runbook. Set the external label repository_url, with a final slash, to make the links absolute.
groups:
  - name: blindlot
    rules:
      - alert: ManifestAging
        expr: "min(blindlot_mirror_manifest_age_seconds) > 120"
        labels: {severity: page}
        annotations:
          summary: "No fresh checkpoint for 2 minutes. Phones refuse at 10."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#manifestaging"
      - alert: LogDown
        expr: "min(blindlot_deputy_outage_seconds) > 60"
        labels: {severity: page}
        annotations:
          summary: "No issuer hears the log. Questions flow for up to a day, and nothing can be revoked or evicted."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#logdown"
      - alert: ServerBehindTheLog
        expr: "blindlot_mirror_unconfirmed_seconds > 30"
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A server has not heard from a live log replica."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#serverbehindthelog"
      - alert: CanaryRefused
        expr: "time() - blindlot_canary_refused_timestamp_seconds < 120"
        labels: {severity: page}
        annotations:
          summary: "The real client refuses on grounds of trust, so phones do too."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#canaryrefused"
      - alert: CanaryUnanswered
        expr: "time() - blindlot_canary_answered_timestamp_seconds > 60"
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The canary has had no answer for a minute."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#canaryunanswered"
      - alert: CanaryMissing
        expr: "absent(blindlot_canary_answered_timestamp_seconds)"
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No canary is running, so refusals would go unseen."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#canarymissing"
      - alert: RoleDown
        # A failed scrape ends a server's blindlot_ready at once. With scrapes and evaluations every 15 s, this pages within a minute.
        expr: 'group by (role, region) (up{job="blindlot", role=~"relay|gateway|issuer|ledger|log|platform"}) unless on (role, region) blindlot_ready == 1'
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No {{ $labels.role }} is up and ready."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#roledown"
      - alert: RelaysGone
        # The operator does not scrape the relays, which are another party's.
        expr: "max by (region) (blindlot_gateway_relay_links) == 0"
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No relay is linked to any gateway, so no question arrives."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#relaysgone"
      - alert: ServerDown
        expr: "up{job=\"blindlot\"} == 0"
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "A server does not answer scrapes."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#serverdown"
      - alert: ServerNotReady
        expr: "blindlot_ready == 0"
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A server is up and not ready."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#servernotready"
      - alert: CertificateExpiring
        expr: "blindlot_certificate_expiry_timestamp_seconds - time() < 21 * 86400"
        labels: {severity: ticket}
        annotations:
          summary: "A certificate runs out within 21 days."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#certificateexpiring"
      - alert: CertificateAboutToExpire
        expr: "min(blindlot_certificate_expiry_timestamp_seconds) - time() < 3 * 86400"
        labels: {severity: page}
        annotations:
          summary: "A certificate runs out within 3 days, and its server then stops."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#certificateabouttoexpire"
      - alert: WitnessCertificateExpiring
        expr: "max by (peer) (blindlot_peer_certificate_expiry_timestamp_seconds) - time() < 14 * 86400"
        labels: {severity: ticket}
        annotations:
          summary: "A witness's certificate runs out within 14 days."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#witnesscertificateexpiring"
      - alert: AuthorityExpiring
        expr: "min(blindlot_authority_expiry_timestamp_seconds) - time() < 2 * 365 * 86400"
        labels: {severity: ticket}
        annotations:
          summary: "A TLS authority runs out within two years."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#authorityexpiring"
      - alert: ApprovalExpiring
        expr: "(blindlot_controller_approval_expiry_timestamp_seconds > 0) - time() < 30 * 86400"
        labels: {severity: ticket}
        annotations:
          summary: "The app team's approval runs out within 30 days."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#approvalexpiring"
      - alert: ApprovalAboutToExpire
        expr: "blindlot_controller_leading == 1 and blindlot_controller_approval_expiry_timestamp_seconds - time() < 7 * 86400"
        labels: {severity: page}
        annotations:
          summary: "The approval is missing, or runs out within 7 days. Without one, phones refuse every question."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#approvalabouttoexpire"
      - alert: FleetNearFloor
        expr: "blindlot_controller_live_seats < 1.05 * blindlot_controller_floor_seats or blindlot_controller_failing_seats > 0"
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The fleet is at or near its floor."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#fleetnearfloor"
      - alert: PoolNearFloor
        # A pool or a shift of one or two seats is at its floor even when it is whole.
        expr: >-
          blindlot_controller_pool_live_seats{pool!=""} < 1.05 * blindlot_controller_pool_floor_seats
          and blindlot_controller_pool_live_seats - blindlot_controller_pool_failing_seats < blindlot_controller_pool_roster_seats
          or blindlot_controller_pool_unheard{pool!=""} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Pool {{ $labels.pool }} is at or near its floor, or most of its seats cannot be heard."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#poolnearfloor"
      - alert: PoolUnderRoster
        expr: >-
          5 * max by (pool) (blindlot_controller_pool_live_seats{pool!=""}) < 4 * max by (pool) (blindlot_controller_pool_roster_seats)
          and count_over_time((5 * max by (pool) (blindlot_controller_pool_live_seats) < 4 * max by (pool) (blindlot_controller_pool_roster_seats))[2h:1m]) > 60
        labels: {severity: page}
        annotations:
          summary: "Under 80% of pool {{ $labels.pool }} has been live for an hour. After 160 minutes, busy phones refuse its new chats."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#poolunderroster"
      - alert: FleetUnheard
        # The maximum over time outlasts a change of leader.
        expr: "max(max_over_time(blindlot_controller_fleet_unheard[30s])) == 1"
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "The fleet cannot be heard: most seats are down, or cut off from the controller or from gateways."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#fleetunheard"
      - alert: FleetUnderRoster
        # Short recoveries do not restart the count, since they do not empty a phone's excess either.
        expr: >-
          5 * max(blindlot_controller_live_seats) < 4 * max(blindlot_controller_approval_seats)
          and count_over_time((5 * max(blindlot_controller_live_seats) < 4 * max(blindlot_controller_approval_seats))[2h:1m]) > 60
        labels: {severity: page}
        annotations:
          summary: "Under 80% of the roster has been live for an hour. After 160 minutes, busy phones refuse new chats."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#fleetunderroster"
      - alert: RolloutHalted
        expr: "blindlot_controller_rollout_halted == 1"
        labels: {severity: ticket}
        annotations:
          summary: "A rollout halted on an unhealthy release."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#rollouthalted"
      - alert: NoController
        expr: "max(blindlot_controller_leading) == 0"
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No log replica leads, so no seat is judged and no order is taken."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#nocontroller"
      - alert: LogReplicaBehind
        expr: "blindlot_log_idle_seconds > 60"
        labels: {severity: ticket}
        annotations:
          summary: "A log replica has applied nothing for a minute."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#logreplicabehind"
      - alert: LogLeaderUnsteady
        expr: "max(changes(blindlot_log_term[30m])) > 5"
        labels: {severity: ticket}
        annotations:
          summary: "The log has changed its leader over five times in half an hour."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#logleaderunsteady"
      - alert: ArchiveBehind
        expr: "(max(blindlot_log_cosigned_size offset 5m) > max(blindlot_archive_size)) or absent(blindlot_archive_size)"
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "No archive is up to date, so the log could not be restored."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#archivebehind"
      - alert: GatewaysNotReporting
        expr: "blindlot_controller_reporting_gateways == 0 and blindlot_controller_leading == 1"
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "No gateway tells the controller which seats it reaches."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#gatewaysnotreporting"
      - alert: PlatformsSilent
        expr: "blindlot_controller_unheard_seats > 0"
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Some seats serve, but their platforms take no orders."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#platformssilent"
      - alert: SeatsSick
        expr: "blindlot_controller_absent_seats > 0.02 * blindlot_controller_seats"
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Over 2% of the seats are out for faults of their own."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#seatssick"
      - alert: SeatsSlow
        expr: "blindlot_controller_slow_seats > 0"
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Some seats are much slower than their peers."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#seatsslow"
      - alert: FleetTooFull
        expr: "blindlot_controller_load_percent > 82"
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Slots are so full that questions queue and rollouts crawl."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#fleettoofull"
      - alert: PoolTooFull
        expr: 'blindlot_controller_pool_load_percent{pool!=""} > 82'
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The slots of pool {{ $labels.pool }} are so full that its questions queue and its rollouts crawl."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#pooltoofull"
      - alert: RolloutStalled
        expr: "(blindlot_controller_rollout_paused == 1 or blindlot_controller_rollout_running == 1) and changes(blindlot_controller_rollout_moved_seats[2m]) == 0"
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "A rollout has moved no seat for half an hour."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#rolloutstalled"
      - alert: ModelFailing
        expr: "sum(rate(blindlot_model_answers_total{outcome=\"failed\"}[5m])) > 0.05 * sum(rate(blindlot_model_answers_total[5m]))"
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The models fail over 5% of their questions."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#modelfailing"
      - alert: ReleaseFailing
        # The pool's newest release is measured against the other that it ran in the last hour, or the best of them.
        expr: >-
          (sum by (pool, release) (increase(blindlot_model_answers_total{outcome=~"failed|empty"}[5m])) / (sum by (pool, release) (increase(blindlot_model_answers_total{outcome!="rejected"}[5m])) > 0)
          and on (pool, release) blindlot_controller_pool_newest_release == 1
          and sum by (pool, release) (increase(blindlot_model_answers_total{outcome=~"failed|empty"}[5m])) >= 5)
          > on (pool) group_left () 0.01 + 2 * min by (pool) (
          sum by (pool, release) (increase(blindlot_model_answers_total{outcome=~"failed|empty"}[1h])) / (sum by (pool, release) (increase(blindlot_model_answers_total{outcome!="rejected"}[1h])) > 0)
          unless on (pool, release) blindlot_controller_pool_newest_release == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The newest release, {{ $labels.release }}, fails over twice as many of its questions as the last."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#releasefailing"
      - alert: ReleaseSlower
        # The sums have noise, so each release needs 500 answers.
        expr: >-
          (sum by (pool, release) (increase(blindlot_model_first_token_seconds_total[3m])) / (sum by (pool, release) (increase(blindlot_model_finished_answers_total[3m])) >= 500)
          and on (pool, release) blindlot_controller_pool_newest_release == 1)
          > on (pool) group_left () 0.25 + 1.5 * min by (pool) (
          sum by (pool, release) (increase(blindlot_model_first_token_seconds_total[1h])) / (sum by (pool, release) (increase(blindlot_model_finished_answers_total[1h])) >= 500)
          unless on (pool, release) blindlot_controller_pool_newest_release == 1)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The newest release, {{ $labels.release }}, takes much longer to begin an answer than the last."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#releaseslower"
      - alert: ModelAnswersCutShort
        expr: "sum(rate(blindlot_model_answers_total{outcome=~\"truncated|empty\"}[30m])) > 0.1 * sum(rate(blindlot_model_answers_total[30m]))"
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Over 10% of answers are cut at the limit of tokens, or empty."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#modelanswerscutshort"
      - alert: ModelSlow
        expr: "sum(rate(blindlot_model_first_tokens_total{within=\"+Inf\"}[10m])) > 0.05 * sum(rate(blindlot_model_first_tokens_total[10m]))"
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 5% of answers take more than 16 s to begin."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#modelslow"
      - alert: ModelTestsFailing
        expr: "increase(blindlot_model_failed_tests_total[30m]) > 2"
        labels: {severity: ticket}
        annotations:
          summary: "A machine's model keeps failing its node's own test question."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#modeltestsfailing"
      - alert: NodesRestarting
        expr: "increase(blindlot_platform_node_failures_total[30m]) > 3"
        labels: {severity: ticket}
        annotations:
          summary: "A machine's nodes keep ending, or will not start."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#nodesrestarting"
      - alert: WitnessesFailing
        # Two must fail for two minutes. Three of seven leave no quorum, and page within a minute, as any lost role does.
        expr: "max(blindlot_log_failing_witnesses) > 2 or min_over_time(max(blindlot_log_failing_witnesses)[2m:]) > 1"
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} witnesses are failing. Three of seven stop the log, and all questions ten minutes later."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#witnessesfailing"
      - alert: WitnessHalted
        expr: "blindlot_witness_halted == 1 or blindlot_witness_branches_left > 0"
        labels: {severity: page}
        annotations:
          summary: "A witness met conflicting checkpoints."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#witnesshalted"
      - alert: LogDamaged
        expr: "blindlot_log_damaged_tiles > 0"
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A log replica has damage that its peers could not repair."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#logdamaged"
      - alert: MonitorAlert
        expr: "blindlot_monitor_alerts > 0"
        labels: {severity: page}
        annotations:
          summary: "The monitor found something in the public log."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#monitoralert"
      - alert: LedgerBreak
        expr: "max(blindlot_controller_ledger_breaks) > (max(max_over_time(blindlot_controller_ledger_breaks[5m] offset 1h)) or vector(0))"
        labels: {severity: page}
        annotations:
          summary: "In the last hour a shard lost its spends or stayed stopped, so phones lost their tokens."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#ledgerbreak"
      - alert: StandInKey
        expr: "max(blindlot_controller_stand_in_seconds) > 0"
        labels: {severity: page}
        annotations:
          summary: "A stand-in token key is in use. Apps of earlier releases may fail until its promise ends."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#standinkey"
      - alert: TokenKeyStuck
        expr: "max(blindlot_controller_token_key_stuck) == 1"
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A shard refuses the token key in use, and the next key cannot take over."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#tokenkeystuck"
      - alert: TokenRotationHeld
        expr: "max(blindlot_controller_token_rotation_held) == 1"
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The token key is due, and stays because the log's leader does not hear a ledger shard vote."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#tokenrotationheld"
      - alert: ShardLeftOut
        expr: "max(blindlot_controller_shards_left_out) > 0"
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "A ledger shard takes no tokens of the key in use, so the others carry its load."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#shardleftout"
      - alert: LedgerUpgradeUnfinished
        expr: "max(blindlot_controller_shards_trusting_disks) > 0"
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "A shard is still in life 0, in which it trusts its disks."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#ledgerupgradeunfinished"
      - alert: LedgerMending
        expr: "max_over_time(blindlot_ledger_mending[1h]) == 1"
        labels: {severity: ticket}
        annotations:
          summary: "Part of a ledger replica's journal went bad in the last hour."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#ledgermending"
      - alert: LedgerSlow
        expr: "histogram_quantile(0.99, rate(blindlot_ledger_commit_seconds_bucket[5m])) > 0.01"
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A ledger replica's disk is slow."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#ledgerslow"
      - alert: QuestionsFailing
        # Gateways count a model's failure as an answer, so the two shares are added.
        expr: "(sum(rate(blindlot_gateway_requests_total{outcome=~\"busy|overloaded|seat-unavailable|ledger-unavailable|internal\"}[10m])) / (sum(rate(blindlot_gateway_requests_total[10m])) > 0) or vector(0)) + (sum(rate(blindlot_model_answers_total{outcome=\"failed\"}[10m])) / (sum(rate(blindlot_model_answers_total[10m])) > 0) or vector(0)) >= 0.003"
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "At least 0.3% of requests have been failing at the gateways or the models."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#questionsfailing"
      - alert: GatewayFailing
        expr: "sum(rate(blindlot_gateway_requests_total{outcome=~\"busy|overloaded|seat-unavailable|ledger-unavailable|internal\"}[2m])) > 0.01 * sum(rate(blindlot_gateway_requests_total[2m]))"
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of requests fail at the gateways."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#gatewayfailing"
      - alert: Overloaded
        expr: "rate(blindlot_overload_refusals_total[1m]) > 1"
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A relay or issuer has been turning phones away for two minutes."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#overloaded"
      # Scanners fail handshakes too, so the failures count only if they outnumber the requests.
      - alert: RelayHandshakesFailing
        expr: "sum by (instance) (rate(blindlot_relay_handshake_failures_total{reason=~\"certificate_refused|proxy_protocol\"}[2m])) > 0.1 + sum by (instance) (rate(blindlot_relay_requests_total[2m]))"
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Phones refuse a relay's certificate, or its balancer sends the PROXY protocol."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#relayhandshakesfailing"
      - alert: RelayCertificateHeldBack
        expr: "blindlot_relay_certificate_held_back == 1 or blindlot_issuer_certificate_held_back == 1"
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A relay's or an issuer's renewed certificate is not trusted, and would be used after a restart."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#relaycertificateheldback"
      # What a stranger can cause, with a bad JWT or a bad request, counts on neither side.
      - alert: IssuerFailing
        expr: "sum(rate(blindlot_issuer_requests_total{outcome=~\".*unavailable|overloaded|internal\"}[5m])) > 0.05 * sum(rate(blindlot_issuer_requests_total{outcome=~\"ok|.*unavailable|overloaded|internal\"}[5m]))"
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Issuers fail over 5% of token requests by their own fault."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#issuerfailing"
      - alert: AccountsRefused
        expr: "sum(rate(blindlot_issuer_requests_total{outcome=\"unauthorized\"}[15m])) > 0 unless sum(rate(blindlot_issuer_requests_total{outcome=\"ok\"}[15m])) > 0"
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Issuers refuse accounts, and have served none for half an hour."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#accountsrefused"
      - alert: KeyRotationStopped
        expr: "max by (key) (blindlot_controller_key_overdue_seconds) > 600"
        labels: {severity: ticket}
        annotations:
          summary: "A gateway or token key should have been replaced ten minutes ago."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#keyrotationstopped"
      - alert: KeyRotationLongStopped
        expr: "max by (key) (blindlot_controller_key_overdue_seconds) > 6 * 3600"
        labels: {severity: page}
        annotations:
          summary: "A key has been overdue for six hours."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#keyrotationlongstopped"
      - alert: KeysNotStored
        expr: "max by (key) (blindlot_controller_key_machines_lacking + blindlot_controller_coming_keys_unnamed) > 0"
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A gateway or an issuer does not store the keys, or coming keys cannot be named."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#keysnotstored"
      - alert: AccountKeysStale
        expr: "blindlot_issuer_jwks_age_seconds > 3600"
        labels: {severity: ticket}
        annotations:
          summary: "An issuer has not read the identity provider's keys for an hour."
          runbook_url: "{{ $externalLabels.repository_url }}docs/operations/runbook.md#accountkeysstale"
