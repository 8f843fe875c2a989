#include "server/exporter/work/archive_verification.h"

#include <algorithm>

#include "base/tagged_codec.h"
#include "server/exporter/work/checkpoint_pass.h"
#include "server/exporter/work/chunk_verification.h"

namespace haul::exporter {
namespace {

constexpr const char* kPassKey = "export_verification";
constexpr std::uint32_t kPageSize = 200;
constexpr std::size_t kAutomaticCheckCount = 4;
constexpr std::size_t kCheckCountFactor = 4;  // Times `concurrency`.
constexpr Duration kSaveInterval = 1s;
constexpr std::size_t kMaxCauseLength = 300;

}  // namespace

ArchiveVerification::ArchiveVerification(const CatalogParts& parts)
    : parts_(parts),
      context_(parts.context),
      pass_(decode_tagged<Pass>(Bytes(context_.store.get_metadata(kPassKey))).value_or(Pass())) {}

bool ArchiveVerification::may_run() const {
  return context_.coordinator.get_archive_register().is_round_running() &&
         context_.archive.is_writable() && context_.archive.is_index_complete() &&
         !context_.coordinator.may_lack_history() &&
         context_.coordinator.get_stable_map_version() != 0;
}

bool ArchiveVerification::is_pass_current() const {
  return pass_.archive_register.has_same_round(context_.coordinator.get_archive_register()) &&
         pass_.map_version == context_.coordinator.get_stable_map_version();
}

bool ArchiveVerification::is_due() const {
  return may_run() && !(is_pass_current() && is_announced_);
}

TimePoint ArchiveVerification::get_next_deadline() const {
  if (!is_due()) return kNever;
  if (!is_pass_current()) return running_count_ == 0 ? TimePoint{} : kNever;
  if (!page_ || page_->waiting_checks.empty()) return running_count_ == 0 ? timer_.time : kNever;
  const std::size_t max_count =
      is_automatic() ? kAutomaticCheckCount : kCheckCountFactor * context_.config.concurrency;
  return running_count_ < max_count ? timer_.time : kNever;
}

void ArchiveVerification::process(TimePoint now) {
  while (get_next_deadline() <= now) {
    if (!is_pass_current()) {
      start_pass();
    } else if (pass_.progress.is_finished) {
      is_announced_ = true;
      context_.coordinator.announce_archive_pass(
          pass_.archive_register, {pass_.map_version, pass_.progress.defect_count > 0});
    } else if (!page_) {
      read_page();
    } else if (!page_->waiting_checks.empty()) {
      start_check(now);
    } else if (!page_->failed_checks.empty()) {
      page_->waiting_checks = std::exchange(page_->failed_checks, {});
    } else {
      finish_page(now);
    }
  }
}

void ArchiveVerification::start_pass() {
  HAUL_CHECK(running_count_ == 0);
  pass_ = {context_.coordinator.get_archive_register(),
           context_.coordinator.get_stable_map_version()};
  page_.reset();
  manifest_checker_.start_pass();
  parts_.segments.clear_cache();
  is_announced_ = false;
  timer_.time = TimePoint{};
  timer_.record_success();
  spdlog::info("verifying the archive at {}", describe_location(context_.config));
}

void ArchiveVerification::read_page() {
  ++running_count_;
  const auto callback =
      context_.defer_callback(std::bind_front(&ArchiveVerification::handle_page, this));
  if (pass_.is_in_catalog) return read_catalog_page(parts_, pass_.after, kPageSize, callback);
  context_.store.scan_records(
      {.after = pass_.after, .limit = kPageSize}, [callback](Expected<storage::ScanPage> page) {
        callback(
            page.map([](storage::ScanPage& scanned) { return CatalogPage{std::move(scanned)}; }));
      });
}

void ArchiveVerification::handle_page(Expected<CatalogPage> page) {
  --running_count_;
  if (!page)
    return timer_.record_failure("the archive's verification", page.error(),
                                 context_.jobs.get_time());
  // The server's partitions may have changed, which replaces the pass.
  if (!is_pass_current()) return;
  page_ = Page{.next = page->page.next};
  std::vector<Check>& checks = page_->waiting_checks;
  for (storage::UploadRecord& record : page->page.records) {
    if (!context_.coordinator.get_replica_rank(record.key.truck)) continue;
    if (!pass_.is_in_catalog && needs_chunk_verification(record.state))
      checks.emplace_back(std::bind_front(verify_chunks, std::ref(context_), record.key));
    if (!is_in_archive(record.state)) continue;
    checks.emplace_back(std::bind_front(
        verify_record, std::ref(context_), std::ref(parts_.manifests), std::ref(manifest_checker_),
        std::cref(timer_), record.key,
        pass_.is_in_catalog ? std::optional(std::move(record.state)) : std::nullopt));
  }
  if (page->root)
    checks.emplace_back(std::bind_front(verify_segments, parts_, *page->root, page->defect));
  if (pass_.is_in_catalog && !page_->next)
    checks.emplace_back(std::bind_front(verify_checkpoints, std::ref(context_)));
}

void ArchiveVerification::start_check(TimePoint now) {
  const Check check = std::move(page_->waiting_checks.back());
  page_->waiting_checks.pop_back();
  // One request for the object, and one for its manifest.
  if (is_automatic()) timer_.time = now + 2 * context_.config.get_scrub_request_time();
  ++running_count_;
  check(context_.defer_callback(std::bind_front(&ArchiveVerification::handle_result, this, check)));
}

void ArchiveVerification::handle_result(const Check& check,
                                        const Expected<VerificationResult>& result) {
  --running_count_;
  if (!result) {
    if (page_->failed_checks.empty()) {
      timer_.record_failure("the archive's verification", result.error(), context_.jobs.get_time());
    }
    return page_->failed_checks.push_back(check);
  }
  if (is_automatic()) timer_.time += context_.config.compute_scrub_read_time(result->read_size);
  catalog::PassProgress& progress = pass_.progress;
  progress.checked_upload_count += result->upload_count;
  for (const catalog::ArchiveDefect& defect : result->defects) {
    // A record may be in the index and in a segment.
    if (std::ranges::any_of(progress.defects, [&](const catalog::ArchiveDefect& listed) {
          return listed.key == defect.key && (!defect.key.empty() || listed.cause == defect.cause);
        }))
      continue;
    spdlog::warn("the archive's verification has found a defect: {}: {}", defect.key, defect.cause);
    if (progress.defect_count++ < catalog::kMaxListedDefectCount) {
      progress.defects.push_back({defect.key, defect.cause.substr(0, kMaxCauseLength)});
    }
  }
}

// If the write fails, a restart only repeats part of the pass.
void ArchiveVerification::finish_page(TimePoint now) {
  pass_.after = std::exchange(page_, std::nullopt)->next;
  pass_.progress.is_finished = !pass_.after && std::exchange(pass_.is_in_catalog, true);
  if (pass_.progress.is_finished) manifest_checker_.start_pass();
  timer_.record_success();
  if ((pass_.after && now < save_time_) || context_.store.is_disk_full()) return;
  save_time_ = now + kSaveInterval;
  context_.store.put_metadata(kPassKey, encode_tagged(pass_), [](const Expected<>&) {});
}

catalog::ArchiveReport ArchiveVerification::make_report() const {
  const ArchiveState& archive = context_.archive;
  const storage::StorageStatistics statistics = context_.store.get_statistics();
  catalog::ArchiveReport report{
      .archive_register = context_.coordinator.get_archive_register(),
      .configured_location =
          archive.get_phase() >= ArchivePhase::kIdentified ? archive.get_location() : 0,
      .location_name = describe_location(context_.config),
      .exported_upload_count =
          statistics.exported_upload_count + statistics.export_lost_upload_count};
  for (const storage::AgedRoot& root : list_own_roots(context_))
    report.exported_upload_count += root.root.version_count;
  if (const Expected<> writable = archive.check_writable(); !writable) {
    report.failure = writable.error().message;
  } else if (report.archive_register.is_round_running()) {
    report.failure = may_run() ? timer_.failure : "it is catching up, or a handoff is running";
  }
  if (pass_.archive_register.has_same_round(report.archive_register)) {
    report.progress = pass_.progress;
  }
  return report;
}

}  // namespace haul::exporter
