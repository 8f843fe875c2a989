# Prometheus alert rules. They expect the scrape job to be named haul.
groups:
  - name: haul-servers
    rules:
      - alert: HaulServerDown
        expr: up{job="haul"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Restart it. If its disk is lost, start it with an empty one, or replace it; see docs/cluster.md."
      - alert: HaulServerNotReady
        expr: haul_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not ready; `haul status` names the cause."
          description: "If it is catching up, check that both other replicas run."
      - alert: HaulCommitsStalled
        expr: haul_unsynced_bytes > 0 and rate(haul_committed_bytes_total[5m]) == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds received bytes and commits none."
          description: "Read the kernel log, and replace the disk. A cluster repairs single unreadable sectors."
      - alert: HaulDiskFilling
        expr: (haul_disk_free_bytes - haul_reserved_bytes) / haul_disk_capacity_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 10% of its disk left for new uploads."
          description: "Check the export, then `truck_quota`. Trucks keep refused files and retry."
      - alert: HaulDiskErrors
        expr: increase(haul_disk_errors_total[15m]) > 0 or haul_damaged_uploads > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has disk errors or damaged copies."
          description: "Read the kernel log, and replace the disk. A cluster repairs single unreadable sectors."
      - alert: HaulCommitsLost
        expr: increase(haul_cluster_lost_uploads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks bytes that trucks were told are committed."
          description: "A single server's disk, or two replicas' disks, were wiped or restored. The trucks send the bytes again; the log names the uploads."
      - alert: HaulUploadsRefused
        expr: rate(haul_refused_uploads_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses uploads for space, size or quota."
          description: "Check the export, then `truck_quota`. Trucks keep refused files and retry."
      - alert: HaulHashMismatch
        expr: increase(haul_hash_mismatches_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An upload to {{ $labels.instance }} missed its SHA-256 and was restarted."
          description: "If it repeats, suspect the memory of the truck or the server."
      - alert: HaulServerCertificateExpiring
        expr: haul_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          description: "Renew the certificate; see docs/security.md."
      - alert: HaulCertificatesRefused
        expr: rate(haul_handshakes_total{result="certificate_refused"}[15m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Handshakes with {{ $labels.instance }} fail on certificates; its log names the trucks."
          description: "Renew the certificate; see docs/security.md."
      - alert: HaulReloadFailed
        expr: haul_config_last_reload_successful == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused its new configuration and runs the previous one."
          description: "Run `haul config check server FILE`."
      - alert: HaulExportFailing
        expr: haul_export_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot export; `haul status` shows the error."
          description: "Correct the cause. The server retries until it succeeds."
      - alert: HaulWebhookFailing
        expr: haul_webhook_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver completion events; `haul status` shows the error."
          description: "Correct the cause. The server retries until it succeeds."
      - alert: HaulRetentionFailing
        expr: haul_retention_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot delete expired files; `haul status` shows the error."
          description: "Correct the cause. The server retries until it succeeds."
      - alert: HaulExportDelayed
        expr: haul_unexported_age_seconds > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a file that has waited over an hour for its export."
          description: "Without a warning in `haul status`, the destination is too slow. The server retries until it succeeds."
      - alert: HaulEventsDelayed
        expr: haul_undelivered_event_age_seconds > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an event that has waited over an hour for its delivery."
          description: "Without a warning in `haul status`, the destination is too slow. The server retries until it succeeds."
      - alert: HaulArchiveLostObjects
        expr: haul_archive_lost_uploads > 0 or increase(haul_archive_lost_objects_total[1h]) > 0 or increase(haul_archive_lost_manifests_total[1h]) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found exported objects missing or altered; the logs name them."
          description: "Find what deletes or changes objects, and restore them; see docs/export.md."
      - alert: HaulRepairsStalled
        expr: haul_cluster_pending_repairs > 0 and rate(haul_cluster_repaired_bytes_total[15m]) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has incomplete copies and repairs none."
          description: "Check that the other replicas run and that the disk has space."
      - alert: HaulUnrepairableUpload
        expr: increase(haul_cluster_unrepairable_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "No replica has the bytes that {{ $labels.instance }} needs for a repair."
          description: "More than one copy is lost; see docs/cluster.md."
      - alert: HaulTrucksWithoutQuorum
        expr: haul_cluster_unavailable_partitions > 0 and haul_ready == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches at most one replica of {{ $value }} partitions, whose trucks wait."
          description: "Restart or reconnect the servers that `haul status` shows without an answer."
      - alert: HaulServerUnreachable
        expr: haul_cluster_unreachable_servers > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from {{ $value }} servers, so new files have two copies."
          description: "Restart or reconnect the servers that `haul status` shows without an answer."
      - alert: HaulServerDegraded
        expr: rate(haul_cluster_redirections_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slower than its peers and keeps redirecting trucks."
          description: "Check its disk, CPU and network."
      - alert: HaulEtcdUnreachable
        expr: haul_cluster_etcd_reachable == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach etcd. Uploads continue, but no lost server is replaced."
          description: "Restore etcd; see docs/cluster.md."

  - name: haul-trucks
    rules:
      # A truck may have reported to several servers. Only its latest report counts.
      - record: truck:haul_latest_contact:timestamp_seconds
        expr: topk by (truck) (1, haul_truck_last_contact_timestamp_seconds)
      - record: truck:haul_spool_used:ratio
        expr: max by (truck) (haul_truck_spool_used_bytes / haul_truck_spool_capacity_bytes and truck:haul_latest_contact:timestamp_seconds)
      - record: truck:haul_backlog:bytes
        expr: max by (truck) (haul_truck_backlog_bytes and truck:haul_latest_contact:timestamp_seconds)
      - record: truck:haul_dropped_files:total
        expr: max by (truck) (haul_truck_dropped_files_total and truck:haul_latest_contact:timestamp_seconds)
      - alert: HaulTruckDroppedFiles
        expr: truck:haul_dropped_files:total > 0 unless truck:haul_dropped_files:total == truck:haul_dropped_files:total offset 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.truck }} has deleted unsaved files to keep free space."
          description: "The agent deleted expendable files for `spool.min_free_space`; its log names them."
      - alert: HaulTruckSpoolFilling
        expr: truck:haul_spool_used:ratio > 0.8 or (truck:haul_spool_used:ratio > 0.5 and predict_linear(truck:haul_spool_used:ratio[2h], 8 * 3600) > 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The spool of {{ $labels.truck }} is {{ $value | humanizePercentage }} full."
          description: "It is over 80% full, or over 50% and full within 8 hours. Check the truck's link policy and quotas."
      - alert: HaulTruckSilent
        expr: time() - max by (truck) (haul_truck_last_contact_timestamp_seconds) > 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.truck }} has had no contact for a day."
          description: "Read its last report in `haul fleet status`. Revoking or suspending a retired truck ends the alert."
      - alert: HaulTruckCertificateExpiring
        expr: max by (truck) (haul_truck_certificate_expiry_timestamp_seconds and truck:haul_latest_contact:timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.truck }} expires within 30 days."
          description: "Run `haul fleet renew`. After the expiry, the truck needs a visit."
      - alert: HaulTruckQuotaExhausted
        expr: max by (truck) (haul_truck_exhausted_quotas and truck:haul_latest_contact:timestamp_seconds) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.truck }} has used up the monthly quota of a link."
          description: "`haul fleet status` names the link, and `haul fleet configure` can raise its quota."
      - alert: HaulTruckRefusedDocument
        expr: max by (truck) (haul_truck_refused_documents and truck:haul_latest_contact:timestamp_seconds) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.truck }} rejected or rolled back a configuration or a certificate."
          description: "`haul fleet status` shows the cause."
