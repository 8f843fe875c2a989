"""A rebuild whose checkpoint names a root with deleted segments."""

import time

from harness import wait_until
from harness.export_checks import export_files, make_config
from harness.s3_stub import make_error
from test_archive import run_get
from test_archive_identity import start_on_empty_disks
from test_catalog import list_keys, start_tier, wait_for_segments

ERASED_FILE_COUNT = 300
LISTINGS_PER_SECOND = 200


class ListingQueue:
    """Answers the listings in turn, as a store of limited capacity does."""

    def __init__(self):
        self.end_time = 0
        self.root_listing_count = 0

    def get_delay_s(self, request):
        if "prefix" not in request.query:
            return 0
        self.root_listing_count += "/roots/" in request.query["prefix"]
        now = time.monotonic()
        self.end_time = max(self.end_time, now) + 1 / LISTINGS_PER_SECOND
        return self.end_time - now


def refuse_batch_deletion(request):
    return make_error(501, "NotImplemented") if "delete" in request.query else None


def refuse_checkpoint(request):
    is_checkpoint = request.method == "PUT" and "/t/" in request.key
    return make_error(503, "SlowDown") if is_checkpoint else refuse_batch_deletion(request)


def test_rebuild_does_not_list_the_roots_for_each_removal(testbed):
    stub, tier = start_tier(testbed, 3)
    stub.intercept_request = refuse_batch_deletion
    export_files(tier, {"kept.mp4": 1000})
    wait_for_segments(tier, stub, 1)
    first_keys = set(list_keys(stub, "/catalog/"))
    tier.restart_with_config(make_config(stub))
    export_files(tier, {f"old-{index}.mp4": 10 for index in range(ERASED_FILE_COUNT)}, seed=1)
    wait_until(lambda: tier.servers[0].run_admin(
        "erase", "--truck", "truck-1", "--prefix", "old-", "--yes").returncode == 0, "the erasure")
    stub.intercept_request = refuse_checkpoint
    tier.restart_with_config(make_config(stub, 'catalog_delay = "0s"'))
    wait_until(lambda: first_keys - set(list_keys(stub, "/catalog/")), "a segment's deletion")
    tier.kill()

    listings = ListingQueue()
    stub.intercept_request, stub.get_delay_s = refuse_batch_deletion, listings.get_delay_s
    tier.config_path.write_text(make_config(stub))
    start_on_empty_disks(tier)
    wait_until(lambda: listings.root_listing_count > ERASED_FILE_COUNT
               or run_get(tier.servers[0], "kept.mp4").returncode == 0, "the rebuild")
    assert listings.root_listing_count <= ERASED_FILE_COUNT
