# Run by "promtool test rules".
rule_files: [alerts.yml]
tests:
  - name: a routine rollout on eight seats alerts nobody
    interval: 1m
    input_series:
      - {series: blindlot_controller_leading, values: "1x60"}
      - {series: blindlot_controller_reporting_gateways, values: "3x60"}
      - {series: blindlot_controller_unheard_seats, values: "0x60"}
      - {series: blindlot_controller_absent_seats, values: "0x60"}
      - {series: blindlot_controller_seats, values: "8x60"}
      - {series: blindlot_controller_live_seats, values: "6x60"}
      - {series: blindlot_controller_approval_seats, values: "8x60"}
      - {series: blindlot_controller_floor_seats, values: "5x60"}
      - {series: blindlot_controller_failing_seats, values: "0x60"}
      - {series: blindlot_controller_load_percent, values: "70x60"}
      - {series: blindlot_controller_rollout_running, values: "1x60"}
      - {series: blindlot_controller_rollout_moved_seats, values: "0+1x60"}
      - {series: blindlot_log_idle_seconds, values: "12x60"}
      - {series: blindlot_log_term, values: "2x30 3x30"}
      - {series: blindlot_log_cosigned_size, values: "100+20x60"}
      - {series: blindlot_archive_size, values: "99+20x60"}
    alert_rule_test:
      - {eval_time: 55m, alertname: NoController}
      - {eval_time: 55m, alertname: LogReplicaBehind}
      - {eval_time: 55m, alertname: LogLeaderUnsteady}
      - {eval_time: 55m, alertname: ArchiveBehind}
      - {eval_time: 55m, alertname: GatewaysNotReporting}
      - {eval_time: 55m, alertname: PlatformsSilent}
      - {eval_time: 55m, alertname: SeatsSick}
      - {eval_time: 55m, alertname: FleetTooFull}
      - {eval_time: 55m, alertname: RolloutStalled}
      - {eval_time: 55m, alertname: FleetNearFloor}
      - {eval_time: 55m, alertname: FleetUnderRoster}
  - name: FleetUnderRoster outlasts a short recovery and a change of leader, and ends at 80%
    interval: 1m
    input_series:
      - {series: 'blindlot_controller_live_seats{instance="a"}', values: "15x29 20x4 0x60"}
      - {series: 'blindlot_controller_approval_seats{instance="a"}', values: "20x34 0x60"}
      - {series: 'blindlot_controller_live_seats{instance="b"}', values: "0x34 15x44 16x15"}
      - {series: 'blindlot_controller_approval_seats{instance="b"}', values: "0x34 20x60"}
    alert_rule_test:
      - {eval_time: 60m, alertname: FleetUnderRoster}
      - eval_time: 70m
        alertname: FleetUnderRoster
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {runbook_url: "docs/operations/runbook.md#fleetunderroster", summary: "Under 80% of the roster has been live for an hour. After 160 minutes, busy phones refuse new chats."}}]
      - {eval_time: 85m, alertname: FleetUnderRoster}
  - name: FleetUnheard ignores a moment, outlasts a change of leader, and ends
    interval: 15s
    input_series:
      - {series: 'blindlot_controller_fleet_unheard{instance="a"}', values: "0x3 1 0x14 1x15 0x44"}
      - {series: 'blindlot_controller_fleet_unheard{instance="b"}', values: "0x36 1x19 0x23"}
    alert_rule_test:
      - {eval_time: 2m, alertname: FleetUnheard}
      - eval_time: 9m
        alertname: FleetUnheard
        exp_alerts: &unheard [{exp_labels: {severity: page}, exp_annotations: {runbook_url: "docs/operations/runbook.md#fleetunheard", summary: "The fleet cannot be heard: most seats are down, or cut off from the controller or from gateways."}}]
      - {eval_time: 10m, alertname: FleetUnheard, exp_alerts: *unheard}
      - {eval_time: 16m, alertname: FleetUnheard}
  - name: NoController
    interval: 1m
    input_series:
      - {series: blindlot_controller_leading, values: "1 0x60"}
    alert_rule_test:
      - eval_time: 55m
        alertname: NoController
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: {runbook_url: "docs/operations/runbook.md#nocontroller", summary: "No log replica leads, so no seat is judged and no order is taken."}}]
  - name: LogReplicaBehind
    interval: 1m
    input_series:
      - {series: blindlot_log_idle_seconds, values: "0+60x60"}
    alert_rule_test:
      - eval_time: 55m
        alertname: LogReplicaBehind
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#logreplicabehind", summary: "A log replica has applied nothing for a minute."}}]
  - name: LogLeaderUnsteady
    interval: 1m
    input_series:
      - {series: blindlot_log_term, values: "2+1x60"}
    alert_rule_test:
      - eval_time: 55m
        alertname: LogLeaderUnsteady
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#logleaderunsteady", summary: "The log has changed its leader over five times in half an hour."}}]
  - name: ArchiveBehind
    interval: 1m
    input_series:
      - {series: blindlot_log_cosigned_size, values: "100+1x60"}
      - {series: blindlot_archive_size, values: "100x60"}
    alert_rule_test:
      - eval_time: 55m
        alertname: ArchiveBehind
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#archivebehind", summary: "No archive is up to date, so the log could not be restored."}}]
  - name: GatewaysNotReporting
    interval: 1m
    input_series:
      - {series: blindlot_controller_leading, values: "1x60"}
      - {series: blindlot_controller_reporting_gateways, values: "0x60"}
    alert_rule_test:
      - eval_time: 55m
        alertname: GatewaysNotReporting
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#gatewaysnotreporting", summary: "No gateway tells the controller which seats it reaches."}}]
  - name: PlatformsSilent
    interval: 1m
    input_series:
      - {series: blindlot_controller_unheard_seats, values: "1x60"}
    alert_rule_test:
      - eval_time: 55m
        alertname: PlatformsSilent
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#platformssilent", summary: "Some seats serve, but their platforms take no orders."}}]
  - name: SeatsSick
    interval: 1m
    input_series:
      - {series: blindlot_controller_absent_seats, values: "50x60"}
      - {series: blindlot_controller_seats, values: "2000x60"}
    alert_rule_test:
      - eval_time: 55m
        alertname: SeatsSick
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#seatssick", summary: "Over 2% of the seats are out for faults of their own."}}]
  - name: SeatsSlow
    interval: 1m
    input_series:
      - {series: blindlot_controller_slow_seats, values: "1x60"}
    alert_rule_test:
      - {eval_time: 20m, alertname: SeatsSlow}
      - eval_time: 55m
        alertname: SeatsSlow
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#seatsslow", summary: "Some seats are much slower than their peers."}}]
  - name: FleetTooFull
    interval: 1m
    input_series:
      - {series: blindlot_controller_load_percent, values: "90x60"}
    alert_rule_test:
      - eval_time: 55m
        alertname: FleetTooFull
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#fleettoofull", summary: "Slots are so full that questions queue and rollouts crawl."}}]
  - name: RolloutStalled
    interval: 1m
    input_series:
      - {series: blindlot_controller_rollout_paused, values: "1x60"}
      - {series: blindlot_controller_rollout_moved_seats, values: "0+1x7 7x52"}
    alert_rule_test:
      - {eval_time: 35m, alertname: RolloutStalled}
      - eval_time: 40m
        alertname: RolloutStalled
        exp_alerts: [{exp_labels: {severity: ticket}, exp_annotations: {runbook_url: "docs/operations/runbook.md#rolloutstalled", summary: "A rollout has moved no seat for half an hour."}}]
  - name: A small pool in trouble alerts by its name, beside a large one that is well
    interval: 1m
    input_series:
      - {series: 'blindlot_controller_pool_roster_seats{pool="chat"}', values: "1900x80"}
      - {series: 'blindlot_controller_pool_live_seats{pool="chat"}', values: "1900x80"}
      - {series: 'blindlot_controller_pool_floor_seats{pool="chat"}', values: "1140x80"}
      - {series: 'blindlot_controller_pool_load_percent{pool="chat"}', values: "50x80"}
      - {series: 'blindlot_controller_pool_roster_seats{pool="vision"}', values: "100x80"}
      - {series: 'blindlot_controller_pool_live_seats{pool="vision"}', values: "60x80"}
      - {series: 'blindlot_controller_pool_floor_seats{pool="vision"}', values: "60x80"}
      - {series: 'blindlot_controller_pool_failing_seats{pool="vision"}', values: "0x80"}
      - {series: 'blindlot_controller_pool_roster_seats{pool="tiny"}', values: "2x80"}
      - {series: 'blindlot_controller_pool_live_seats{pool="tiny"}', values: "2x80"}
      - {series: 'blindlot_controller_pool_floor_seats{pool="tiny"}', values: "2x80"}
      - {series: 'blindlot_controller_pool_failing_seats{pool="tiny"}', values: "0x80"}
      - {series: 'blindlot_controller_pool_load_percent{pool="vision"}', values: "90x80"}
    alert_rule_test:
      - eval_time: 5m
        alertname: PoolNearFloor
        exp_alerts: [{exp_labels: {severity: page, pool: vision}, exp_annotations: {runbook_url: "docs/operations/runbook.md#poolnearfloor", summary: "Pool vision is at or near its floor, or most of its seats cannot be heard."}}]
      - eval_time: 20m
        alertname: PoolTooFull
        exp_alerts: [{exp_labels: {severity: ticket, pool: vision}, exp_annotations: {runbook_url: "docs/operations/runbook.md#pooltoofull", summary: "The slots of pool vision are so full that its questions queue and its rollouts crawl."}}]
      - {eval_time: 55m, alertname: PoolUnderRoster}
      - eval_time: 70m
        alertname: PoolUnderRoster
        exp_alerts: [{exp_labels: {severity: page, pool: vision}, exp_annotations: {runbook_url: "docs/operations/runbook.md#poolunderroster", summary: "Under 80% of pool vision has been live for an hour. After 160 minutes, busy phones refuse its new chats."}}]
