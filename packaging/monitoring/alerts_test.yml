# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5m
group_eval_order: [haul-servers, haul-trucks]
tests:
  - name: only the latest report of a truck counts
    interval: 5m
    input_series:
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="full",instance="a"}', values: 0+300x40}
      - {series: 'haul_truck_spool_used_bytes{truck="full",instance="a"}', values: 90x40}
      - {series: 'haul_truck_spool_capacity_bytes{truck="full",instance="a"}', values: 100x40}
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="rising",instance="a"}', values: 0+300x40}
      - {series: 'haul_truck_spool_used_bytes{truck="rising",instance="a"}', values: 30+1x40}
      - {series: 'haul_truck_spool_capacity_bytes{truck="rising",instance="a"}', values: 100x40}
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="drained",instance="a"}', values: 0x40}
      - {series: 'haul_truck_spool_used_bytes{truck="drained",instance="a"}', values: 95x40}
      - {series: 'haul_truck_spool_capacity_bytes{truck="drained",instance="a"}', values: 100x40}
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="drained",instance="b"}', values: 1+300x40}
      - {series: 'haul_truck_spool_used_bytes{truck="drained",instance="b"}', values: 5x40}
      - {series: 'haul_truck_spool_capacity_bytes{truck="drained",instance="b"}', values: 100x40}
    alert_rule_test:
      - eval_time: 150m
        alertname: HaulTruckSpoolFilling
        exp_alerts:
          - exp_labels: {truck: full, severity: warning}
            exp_annotations:
              summary: The spool of full is 90% full.
              description: "It is over 80% full, or over 50% and full within 8 hours. Check the truck's link policy and quotas."
          - exp_labels: {truck: rising, severity: warning}
            exp_annotations:
              summary: The spool of rising is 60% full.
              description: "It is over 80% full, or over 50% and full within 8 hours. Check the truck's link policy and quotas."

  - name: dropped files alert for an hour
    interval: 5m
    input_series:
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="recent"}', values: 0x40}
      - {series: 'haul_truck_dropped_files_total{truck="recent"}', values: 0x30 2x9}
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="earlier"}', values: 0x40}
      - {series: 'haul_truck_dropped_files_total{truck="earlier"}', values: 5x40}
    promql_expr_test:
      - expr: count by (truck) (ALERTS{alertname="HaulTruckDroppedFiles"})
        eval_time: 3h
        exp_samples: [{labels: '{truck="recent"}', value: 1}]

  - name: a silent truck alerts with and without a backlog
    interval: 5m
    input_series:
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="lost"}', values: 0x300}
      - {series: 'haul_truck_backlog_bytes{truck="lost"}', values: 1x300}
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="drained"}', values: 0x300}
      - {series: 'haul_truck_backlog_bytes{truck="drained"}', values: 0x300}
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="online"}', values: 0+300x300}
    promql_expr_test:
      - expr: count by (truck) (ALERTS{alertname="HaulTruckSilent"})
        eval_time: 25h
        exp_samples: [{labels: '{truck="lost"}', value: 1}, {labels: '{truck="drained"}', value: 1}]

  - name: certificate, quota and document alerts follow the latest report
    interval: 5m
    input_series:
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="bad",instance="a"}', values: 0x12}
      - {series: 'haul_truck_certificate_expiry_timestamp_seconds{truck="bad",instance="a"}', values: 86400x12}
      - {series: 'haul_truck_exhausted_quotas{truck="bad",instance="a"}', values: 1x12}
      - {series: 'haul_truck_refused_documents{truck="bad",instance="a"}', values: 1x12}
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="fixed",instance="a"}', values: 0x12}
      - {series: 'haul_truck_certificate_expiry_timestamp_seconds{truck="fixed",instance="a"}', values: 86400x12}
      - {series: 'haul_truck_exhausted_quotas{truck="fixed",instance="a"}', values: 1x12}
      - {series: 'haul_truck_refused_documents{truck="fixed",instance="a"}', values: 1x12}
      - {series: 'haul_truck_last_contact_timestamp_seconds{truck="fixed",instance="b"}', values: 1x12}
      - {series: 'haul_truck_certificate_expiry_timestamp_seconds{truck="fixed",instance="b"}', values: 9000000x12}
      - {series: 'haul_truck_exhausted_quotas{truck="fixed",instance="b"}', values: 0x12}
      - {series: 'haul_truck_refused_documents{truck="fixed",instance="b"}', values: 0x12}
    promql_expr_test:
      - expr: count by (truck) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: [{labels: '{truck="bad"}', value: 3}]

  - name: each server alert fires for the failing server alone
    interval: 5m
    input_series:
      - {series: 'up{job="haul",instance="bad"}', values: 0x12}
      - {series: 'up{job="haul",instance="good"}', values: 1x12}
      - {series: 'haul_ready{instance="bad"}', values: 0x12}
      - {series: 'haul_ready{instance="good"}', values: 1x12}
      - {series: 'haul_unsynced_bytes{instance="bad"}', values: 1x12}
      - {series: 'haul_unsynced_bytes{instance="good"}', values: 1x12}
      - {series: 'haul_committed_bytes_total{instance="bad"}', values: 1x12}
      - {series: 'haul_committed_bytes_total{instance="good"}', values: 1+1x12}
      - {series: 'haul_disk_free_bytes{instance="bad"}', values: 50x12}
      - {series: 'haul_reserved_bytes{instance="bad"}', values: 45x12}
      - {series: 'haul_disk_capacity_bytes{instance="bad"}', values: 100x12}
      - {series: 'haul_disk_errors_total{instance="bad"}', values: 0+1x12}
      - {series: 'haul_disk_errors_total{instance="good"}', values: 3x12}
      - {series: 'haul_refused_uploads_total{instance="bad"}', values: 0+1x12}
      - {series: 'haul_hash_mismatches_total{instance="bad"}', values: 0+1x12}
      - {series: 'haul_certificate_expiry_timestamp_seconds{instance="bad"}', values: 86400x12}
      - {series: 'haul_certificate_expiry_timestamp_seconds{instance="good"}', values: 9000000x12}
      - {series: 'haul_handshakes_total{instance="bad",result="certificate_refused"}', values: 0+1x12}
      - {series: 'haul_config_last_reload_successful{instance="bad"}', values: 0x12}
      - {series: 'haul_export_failing{instance="bad"}', values: 1x12}
      - {series: 'haul_export_failing{instance="good"}', values: 0x12}
      - {series: 'haul_retention_failing{instance="bad"}', values: 1x12}
      - {series: 'haul_webhook_failing{instance="bad"}', values: 1x12}
      - {series: 'haul_unexported_age_seconds{instance="bad"}', values: 4000x12}
      - {series: 'haul_unexported_age_seconds{instance="good"}', values: 240x12}
      - {series: 'haul_undelivered_event_age_seconds{instance="bad"}', values: 4000x12}
      - {series: 'haul_archive_lost_uploads{instance="bad"}', values: 1x12}
      - {series: 'haul_archive_lost_uploads{instance="good"}', values: 0x12}
      - {series: 'haul_cluster_pending_repairs{instance="bad"}', values: 1x12}
      - {series: 'haul_cluster_pending_repairs{instance="good"}', values: 1x12}
      - {series: 'haul_cluster_repaired_bytes_total{instance="bad"}', values: 1x12}
      - {series: 'haul_cluster_repaired_bytes_total{instance="good"}', values: 1+1x12}
      - {series: 'haul_cluster_lost_uploads_total{instance="bad"}', values: 0+1x12}
      - {series: 'haul_cluster_unrepairable_total{instance="bad"}', values: 0+1x12}
      - {series: 'haul_cluster_etcd_reachable{instance="bad"}', values: 0x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: [{labels: '{instance="bad"}', value: 20}]
