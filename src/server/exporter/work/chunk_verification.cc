#include "server/exporter/work/chunk_verification.h"

#include <algorithm>
#include <utility>

#include "server/exporter/chunks/chunk_listing.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/work/chunk_deletion.h"

namespace haul::exporter {
namespace {

// Of ChunkLimits::copy_delay, after which the replicas start to copy.
constexpr int kCopyTimeoutFactor = 3;

class ChunkVerification final : public Operation<VerificationResult> {
 public:
  ChunkVerification(Context& context, upload::VersionKey key, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), key_(std::move(key)) {}

  void start() {
    context_.store.find_record(key_, bind_success_step([this](storage::UploadRecord record) {
                                 record_ = std::move(record);
                                 check_record();
                               }));
  }

 private:
  void check_record() {
    if (record_.state.find_chunks() == nullptr &&
        context_.coordinator.get_replica_rank(key_.truck) == 0U)
      return sweep_chunks(context_, key_,
                          bind_step([this](const Expected<>& result) { report_result(result); }));
    const storage::ChunkSet* chunks = record_.state.find_chunks();
    const storage::ExportRecord* object = record_.state.find_object();
    const std::uint64_t offset = object != nullptr ? object->size : 0;
    if (chunks == nullptr || std::max(offset, record_.copy.get_intact_size()) >= chunks->get_size())
      return report_result({});
    list_chunk_chain(
        context_, key_, *chunks, offset, bind_step([this](Expected<std::vector<ChunkName>> chain) {
          const Duration age = storage::compute_age(record_, context_.store.get_uptime());
          if (!chain && age < kCopyTimeoutFactor * context_.config.chunk_limits.copy_delay)
            chain.error().cause = ErrorCause::kUnavailable;
          report_result(get_outcome(chain));
        }));
  }

  void report_result(const Expected<>& outcome) {
    if (!outcome && outcome.error().is_temporary()) return finish(make_unexpected(outcome.error()));
    VerificationResult result;
    if (!outcome) {
      result.defects.push_back(
          {make_chunk_directory(context_.archive.get_layout(), key_), outcome.error().message});
    }
    finish(std::move(result));
  }

  Context& context_;
  const upload::VersionKey key_;
  storage::UploadRecord record_;
};

}  // namespace

bool needs_chunk_verification(const storage::UploadState& state) {
  return !state.chunk_sets.empty();
}

void verify_chunks(Context& context, const upload::VersionKey& key,
                   Callback<VerificationResult> callback) {
  start_operation<ChunkVerification>(context, key, std::move(callback));
}

}  // namespace haul::exporter
