"""The whole product at once; benchmarks/operator_day.py runs the full size."""

import sys

import pytest

from harness.export_targets import find_minio
from harness.operator_day import Day, OperatorDay

SHORT_DAY = Day(file_count=75, large_file_size=12_000_000, quota_bytes=2_000_000,
                departure_s=4, server_power_loss_s=9, tunnel_entry_s=14, tunnel_exit_s=19,
                truck_power_loss_s=23, truck_restart_s=24, arrival_s=28, server_restart_s=29)


@pytest.mark.privileged
@pytest.mark.skipif(not find_minio(), reason="minio is not on PATH")
def test_every_file_of_a_day_is_in_the_bucket_once(testbed):
    result = OperatorDay(testbed, SHORT_DAY, sys.stdout).run_day()
    assert result["violations"] == []
    assert result["object_count"] == 2 * SHORT_DAY.file_count
