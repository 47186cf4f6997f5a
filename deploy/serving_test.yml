# Each case lists every alert that fires. None of them runs an archive.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: users send some bad questions, and one in a hundred fails, which pages nobody
    interval: 1m
    input_series:
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x90}
      - {series: 'blindlot_canary_refused_timestamp_seconds', values: 0x90}
      - {series: 'blindlot_model_answers_total{outcome="whole"}', values: 0+1600x90}
      - {series: 'blindlot_model_answers_total{outcome="rejected"}', values: 0+800x90}
      - {series: 'blindlot_model_answers_total{outcome="failed"}', values: 0+16x90}
      - {series: 'blindlot_model_answers_total{outcome="truncated"}', values: 0+80x90}
      - {series: 'blindlot_model_first_tokens_total{within="1s"}', values: 0+1600x90}
      - {series: 'blindlot_model_first_tokens_total{within="+Inf"}', values: 0+16x90}
      - {series: 'blindlot_model_failed_tests_total', values: 0x70 1x20}
      - {series: 'blindlot_platform_node_failures_total', values: 0x70 1x20}
      - {series: 'blindlot_gateway_requests_total{outcome="ok"}', values: 0+1000x90}
      - {series: 'blindlot_gateway_requests_total{outcome="busy"}', values: 0+5x90}
      - {series: 'blindlot_log_failing_witnesses', values: 1x90}
      - {series: 'blindlot_mirror_manifest_age_seconds', values: 10x90}
      - {series: 'blindlot_ledger_mending', values: 0x90}
    promql_expr_test:
      - eval_time: 80m
        expr: &firing 'group by (alertname) (ALERTS{alertstate="firing",alertname!="ArchiveBehind"})'
        exp_samples: [{labels: '{alertname="QuestionsFailing"}', value: 1}]

  - name: the canary's first refusal pages, and that ends
    interval: 1m
    input_series:
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x30}
      - {series: 'blindlot_canary_refused_timestamp_seconds', values: 0x9 590x20}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 10m
        expr: *firing
        exp_samples: [{labels: '{alertname="CanaryRefused"}', value: 1}]
      - eval_time: 13m
        expr: *firing
        exp_samples: []

  - name: a canary that gets no answer
    interval: 1m
    input_series:
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x10 600x10}
    promql_expr_test:
      - eval_time: 10m
        expr: *firing
        exp_samples: []
      - eval_time: 14m
        expr: *firing
        exp_samples: [{labels: '{alertname="CanaryUnanswered"}', value: 1}]

  - name: strangers' bad JWTs and requests alert nobody
    interval: 1m
    input_series:
      - {series: 'blindlot_issuer_requests_total{outcome="ok"}', values: 0+10x60}
      - {series: 'blindlot_issuer_requests_total{outcome="unauthorized"}', values: 0+9000x60}
      - {series: 'blindlot_issuer_requests_total{outcome="malformed"}', values: 0+9000x60}
      - {series: 'blindlot_issuer_requests_total{outcome="stale-key"}', values: 0+9000x60}
      - {series: 'blindlot_issuer_requests_total{outcome="quota-exceeded"}', values: 0+9000x60}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x60}
    promql_expr_test:
      - eval_time: 50m
        expr: *firing
        exp_samples: []

  - name: nor do they hide an issuer's own failures
    interval: 1m
    input_series:
      - {series: 'blindlot_issuer_requests_total{outcome="ok"}', values: 0+90x60}
      - {series: 'blindlot_issuer_requests_total{outcome="ledger-unavailable"}', values: 0x10 0+10x50}
      - {series: 'blindlot_issuer_requests_total{outcome="unauthorized"}', values: 0+9000x60}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x60}
    promql_expr_test:
      - eval_time: 10m
        expr: *firing
        exp_samples: []
      - eval_time: 25m
        expr: *firing
        exp_samples: [{labels: '{alertname="IssuerFailing"}', value: 1}]

  - name: issuers that refuse every account
    interval: 1m
    input_series:
      - {series: 'blindlot_issuer_requests_total{outcome="ok"}', values: 0+90x10 900x50}
      - {series: 'blindlot_issuer_requests_total{outcome="unauthorized"}', values: 0x10 0+90x50}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x60}
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples: []
      - eval_time: 45m
        expr: *firing
        exp_samples: [{labels: '{alertname="AccountsRefused"}', value: 1}]

  - name: a model that fails one question in ten, which gateways count as answered
    interval: 1m
    input_series:
      - {series: 'blindlot_model_answers_total{outcome="whole"}', values: 0+144x30}
      - {series: 'blindlot_model_answers_total{outcome="failed"}', values: 0x10 0+16x20}
      - {series: 'blindlot_gateway_requests_total{outcome="ok"}', values: 0+160x30}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x30}
    promql_expr_test:
      - eval_time: 12m
        expr: *firing
        exp_samples: []
      - eval_time: 22m
        expr: *firing
        exp_samples: [{labels: '{alertname="ModelFailing"}', value: 1}, {labels: '{alertname="QuestionsFailing"}', value: 1}]

  - name: a trial on one seat in a thousand begins at ten minutes, and fails one question in ten
    interval: 1m
    input_series:
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x30}
      - {series: 'blindlot_controller_pool_newest_release{pool="chat",release="b"}', values: 1x30}
      - {series: 'blindlot_controller_pool_newest_release{pool="chat",release="a"}', values: 0x30}
      - {series: 'blindlot_model_answers_total{pool="chat",release="a",outcome="whole"}', values: 0+160000x30}
      - {series: 'blindlot_model_answers_total{pool="chat",release="a",outcome="failed"}', values: 0+160x30}
      - {series: 'blindlot_model_answers_total{pool="chat",release="b",outcome="whole"}', values: 0x10 144+144x19}
      - {series: 'blindlot_model_answers_total{pool="chat",release="b",outcome="failed"}', values: 0x10 16+16x19}
    promql_expr_test:
      - eval_time: 10m
        expr: *firing
        exp_samples: []
      - eval_time: 13m
        expr: *firing
        exp_samples: [{labels: '{alertname="ReleaseFailing"}', value: 1}]

  - name: a trial that mends the last release, in a pool that fails more than another and whose users send bad questions
    interval: 1m
    input_series:
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x30}
      - {series: 'blindlot_controller_pool_newest_release{pool="chat",release="b"}', values: 1x30}
      - {series: 'blindlot_controller_pool_newest_release{pool="chat",release="a"}', values: 0x30}
      - {series: 'blindlot_model_answers_total{pool="chat",release="a",outcome="whole"}', values: 0+1536x30}
      - {series: 'blindlot_model_answers_total{pool="chat",release="a",outcome="failed"}', values: 0+64x30}
      - {series: 'blindlot_model_answers_total{pool="chat",release="b",outcome="whole"}', values: 0+157x30}
      - {series: 'blindlot_model_answers_total{pool="chat",release="b",outcome="failed"}', values: 0+3x30}
      - {series: 'blindlot_model_answers_total{pool="chat",release="b",outcome="rejected"}', values: 0+160x30}
      - {series: 'blindlot_model_answers_total{pool="voice",release="a",outcome="whole"}', values: 0+160000x30}
      - {series: 'blindlot_model_answers_total{pool="voice",release="a",outcome="failed"}', values: 0x30}
    promql_expr_test:
      - eval_time: 20m
        expr: *firing
        exp_samples: []

  - name: a trial that takes twice as long to begin its answers
    interval: 1m
    input_series:
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x30}
      - {series: 'blindlot_controller_pool_newest_release{pool="chat",release="b"}', values: 1x30}
      - {series: 'blindlot_controller_pool_newest_release{pool="chat",release="a"}', values: 0x30}
      - {series: 'blindlot_model_finished_answers_total{pool="chat",release="a"}', values: 0+32000x30}
      - {series: 'blindlot_model_first_token_seconds_total{pool="chat",release="a"}', values: 0+32000x30}
      - {series: 'blindlot_model_finished_answers_total{pool="chat",release="b"}', values: 0x10 1600+1600x19}
      - {series: 'blindlot_model_first_token_seconds_total{pool="chat",release="b"}', values: 0x10 3200+3200x19}
    promql_expr_test:
      - eval_time: 10m
        expr: *firing
        exp_samples: []
      - eval_time: 13m
        expr: *firing
        exp_samples: [{labels: '{alertname="ReleaseSlower"}', value: 1}]

  - name: a model that is slow, and runs out of tokens
    interval: 1m
    input_series:
      - {series: 'blindlot_model_answers_total{outcome="whole"}', values: 0+128x60}
      - {series: 'blindlot_model_answers_total{outcome="truncated"}', values: 0+32x60}
      - {series: 'blindlot_model_first_tokens_total{within="4s"}', values: 0+144x60}
      - {series: 'blindlot_model_first_tokens_total{within="+Inf"}', values: 0+16x60}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x60}
    promql_expr_test:
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="ModelSlow"}', value: 1}]
      - eval_time: 40m
        expr: *firing
        exp_samples: [{labels: '{alertname="ModelSlow"}', value: 1}, {labels: '{alertname="ModelAnswersCutShort"}', value: 1}]

  - name: a model that hangs after each restart
    interval: 1m
    input_series:
      - {series: 'blindlot_model_failed_tests_total', values: 0+1x20}
      - {series: 'blindlot_platform_node_failures_total', values: 0+1x20}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x20}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 10m
        expr: *firing
        exp_samples: [{labels: '{alertname="ModelTestsFailing"}', value: 1}, {labels: '{alertname="NodesRestarting"}', value: 1}]

  - name: a journal that is mended within a minute still gets its disk replaced
    interval: 1m
    input_series:
      - {series: 'blindlot_ledger_mending', values: 0x9 1 0x70}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x80}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 40m
        expr: *firing
        exp_samples: [{labels: '{alertname="LedgerMending"}', value: 1}]
      - eval_time: 75m
        expr: *firing
        exp_samples: []

  - name: no canary, and servers that are down, unready or behind
    interval: 1m
    input_series:
      - {series: 'up{job="blindlot"}', values: 1x5 0x15}
      - {series: 'blindlot_ready', values: 1x5 0x15}
      - {series: 'blindlot_mirror_manifest_age_seconds', values: 5x5 5+60x15}
      - {series: 'blindlot_mirror_unconfirmed_seconds', values: 0x5 0+60x15}
    promql_expr_test:
      - eval_time: 4m
        expr: *firing
        exp_samples: []
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="CanaryMissing"}', value: 1}, {labels: '{alertname="ServerDown"}', value: 1}, {labels: '{alertname="ServerNotReady"}', value: 1}, {labels: '{alertname="ManifestAging"}', value: 1}, {labels: '{alertname="ServerBehindTheLog"}', value: 1}]

  - name: one issuer loses the log, and then the other does
    interval: 1m
    input_series:
      - {series: 'blindlot_deputy_outage_seconds{instance="a"}', values: 0+60x20}
      - {series: 'blindlot_deputy_outage_seconds{instance="b"}', values: 0x5 0+60x15}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x20}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples: []
      - eval_time: 9m
        expr: *firing
        exp_samples: [{labels: '{alertname="LogDown"}', value: 1}]

  - name: two questions in a thousand fail at the gateways, and then two more at the models
    interval: 1m
    input_series:
      - {series: 'blindlot_gateway_requests_total{outcome="ok"}', values: 0+998x60}
      - {series: 'blindlot_gateway_requests_total{outcome="busy"}', values: 0+2x60}
      - {series: 'blindlot_model_answers_total{outcome="whole"}', values: 0+996x60}
      - {series: 'blindlot_model_answers_total{outcome="rejected"}', values: 0+300x60}
      - {series: 'blindlot_model_answers_total{outcome="failed"}', values: 0x30 0+2x30}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x60}
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples: []
      - eval_time: 50m
        expr: *firing
        exp_samples: [{labels: '{alertname="QuestionsFailing"}', value: 1}]

  - name: trouble in the log
    interval: 1m
    input_series:
      - {series: 'blindlot_controller_rollout_halted', values: 0x5 1x15}
      - {series: 'blindlot_log_failing_witnesses', values: 0x5 2x15}
      - {series: 'blindlot_witness_halted', values: 0x5 1x15}
      - {series: 'blindlot_log_damaged_tiles', values: 0x5 1x15}
      - {series: 'blindlot_monitor_alerts', values: 0x5 1x15}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x20}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples: []
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="RolloutHalted"}', value: 1}, {labels: '{alertname="WitnessesFailing"}', value: 1}, {labels: '{alertname="WitnessHalted"}', value: 1}, {labels: '{alertname="LogDamaged"}', value: 1}, {labels: '{alertname="MonitorAlert"}', value: 1}]

  - name: trouble on a question's path
    interval: 1m
    input_series:
      - {series: 'blindlot_ledger_commit_seconds_bucket{le="0.01"}', values: 0+100x5 500x25}
      - {series: 'blindlot_ledger_commit_seconds_bucket{le="0.1"}', values: 0+100x30}
      - {series: 'blindlot_ledger_commit_seconds_bucket{le="+Inf"}', values: 0+100x30}
      - {series: 'blindlot_gateway_requests_total{outcome="ok"}', values: 0+1000x30}
      - {series: 'blindlot_gateway_requests_total{outcome="busy"}', values: 0x5 0+50x25}
      - {series: 'blindlot_overload_refusals_total', values: 0x5 0+600x25}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x30}
    promql_expr_test:
      - eval_time: 5m
        expr: *firing
        exp_samples: []
      - eval_time: 25m
        expr: *firing
        exp_samples: [{labels: '{alertname="LedgerSlow"}', value: 1}, {labels: '{alertname="GatewayFailing"}', value: 1}, {labels: '{alertname="Overloaded"}', value: 1}, {labels: '{alertname="QuestionsFailing"}', value: 1}]

  - name: a break is answered by a stand-in for an hour, in an upgrade that is never finished
    interval: 1m
    input_series:
      - {series: 'blindlot_controller_ledger_breaks', values: 0x70 1x330}
      - {series: 'blindlot_controller_stand_in_seconds', values: 0x70 3540-60x58 0x270}
      - {series: 'blindlot_controller_token_key_stuck', values: 0x70 1x10 0x320}
      - {series: 'blindlot_controller_token_rotation_held', values: 0x62 1x20 0x320}
      - {series: 'blindlot_controller_shards_left_out', values: 0x70 1x330}
      - {series: 'blindlot_controller_shards_trusting_disks', values: 1x400}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x400}
    promql_expr_test:
      - eval_time: 65m
        expr: *firing
        exp_samples: []
      - eval_time: 75m
        expr: *firing
        exp_samples: [{labels: '{alertname="LedgerBreak"}', value: 1}, {labels: '{alertname="StandInKey"}', value: 1}, {labels: '{alertname="TokenKeyStuck"}', value: 1}, {labels: '{alertname="TokenRotationHeld"}', value: 1}]
      - eval_time: 390m
        expr: *firing
        exp_samples: [{labels: '{alertname="ShardLeftOut"}', value: 1}, {labels: '{alertname="LedgerUpgradeUnfinished"}', value: 1}]

  - name: scanners fail some handshakes, and then a renewal leaves out the intermediate certificate
    interval: 1m
    input_series:
      - {series: 'blindlot_relay_handshake_failures_total{reason="certificate_refused"}', values: 0+60x10 660+6000x20}
      - {series: 'blindlot_relay_handshake_failures_total{reason="not_tls"}', values: 0+60000x30}
      - {series: 'blindlot_relay_requests_total{outcome="forwarded"}', values: 0+6000x10 60000x20}
      - {series: 'blindlot_relay_certificate_held_back', values: 0x10 1x20}
      - {series: 'blindlot_canary_answered_timestamp_seconds', values: 0+60x30}
    promql_expr_test:
      - eval_time: 10m
        expr: *firing
        exp_samples: []
      - eval_time: 25m
        expr: *firing
        exp_samples: [{labels: '{alertname="RelayHandshakesFailing"}', value: 1}, {labels: '{alertname="RelayCertificateHeldBack"}', value: 1}]
