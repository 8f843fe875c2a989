#include "server/cluster/replica/handoff_check.h"

#include "server/cluster/quorum/sync_operation.h"

namespace haul::cluster {
namespace {

// The quorum may exclude this server, whose report of the handoff's end must name the holders.
void commit_on_quorum_and_locally(Context& context, const VersionKey& key, const UploadState& state,
                                  const Callback<>& callback) {
  commit_state(context, key, state, [=, &context](const Expected<>& result) {
    if (!result) return callback(result);
    context.store.merge_state(
        key, state, context.defer_callback([=](const Expected<storage::UploadRecord>& record) {
          callback(record.map([](const storage::UploadRecord&) {}));
        }));
  });
}

void commit_former_holders(Context& context, const VersionKey& key, const CopyStatus& own_copy,
                           std::vector<storage::FormerHolder> holders,
                           const std::function<void()>& handle_exemption) {
  commit_on_quorum_and_locally(
      context, key,
      {.latest_attempt = own_copy.state.latest_attempt, .former_holders = std::move(holders)},
      [handle_exemption](const Expected<>& result) {
        if (result) handle_exemption();
      });
}

// Queries drop a size that no source stores, so the departing copies must keep counting.
void skip_unreplicated_bytes(Context& context, const VersionKey& key, const CopyStatus& own_copy,
                             std::vector<storage::FormerHolder> holders,
                             const std::function<void()>& handle_exemption) {
  std::erase_if(holders, [&](const auto& holder) { return holder.size <= own_copy.intact_size; });
  if (holders.empty()) return handle_exemption();
  // The operator may discard a drained disk. The truck may have deleted a complete file, and two
  // copies were probably committed and share a temporary fault.
  if (own_copy.state.is_complete() || holders.size() > 1) return;
  commit_former_holders(context, key, own_copy, std::move(holders), handle_exemption);
}

// Two replicas store `size` bytes but cannot supply them, so any departing server, silent or not,
// may have the last recoverable copy. As a former holder it cannot be removed without --lost.
void skip_replicated_bytes(Context& context, const VersionKey& key, const CopyStatus& own_copy,
                           std::uint64_t size, const std::function<void()>& handle_exemption) {
  std::vector<storage::FormerHolder> holders;
  for (const ServerId server : context.placement->get_replicas(key.truck).departing) {
    holders.push_back({server, size});
  }
  if (holders.empty()) return handle_exemption();
  std::ranges::sort(holders, {}, &storage::FormerHolder::server_id);
  commit_former_holders(context, key, own_copy, std::move(holders), handle_exemption);
}

}  // namespace

// The server that is being replaced may have spread the size of bytes that it alone had. Nor does
// a handoff wait for bytes that are damaged on two replicas that remain.
void try_exempt_from_handoff(Context& context, const LocalCopies& copies, const VersionKey& key,
                             SourceFault fault, const std::function<void()>& handle_exemption) {
  using Version = Expected<CommittedVersion, SyncFailure>;
  auto compare_copy = [&context, &copies, key, fault, handle_exemption](
                          const Version& version, const Expected<storage::UploadRecord>& record) {
    if (!record) return;
    const CopyStatus own_copy = copies.describe_copy(*record);
    if (version) {
      if (fault == SourceFault::kFork || own_copy.intact_size >= version->size) {
        handle_exemption();
      } else if (fault != SourceFault::kUnavailable) {
        skip_replicated_bytes(context, key, own_copy, version->size, handle_exemption);
      }
    } else if (const auto& holders = version.error().departing_copies;
               holders && (fault == SourceFault::kUnreadable || fault == SourceFault::kFork)) {
      skip_unreplicated_bytes(context, key, own_copy, *holders, handle_exemption);
    }
  };
  read_version(context, key, SyncGoal::kBytesWithoutRepair,
               [&context, key, compare_copy](const Version& version) {
                 context.store.find_record(
                     key, context.defer_callback(std::bind_front(compare_copy, version)));
               });
}

void record_departing_copies(Context& context, const VersionKey& key,
                             const storage::Attempt& latest_attempt, const Callback<>& callback) {
  auto handle_version = [=, &context](const Expected<CommittedVersion, SyncFailure>& version) {
    if (version) return callback({});
    const SyncFailure& failure = version.error();
    if (!failure.departing_copies) return callback(make_unexpected(failure.error));
    UploadState state{.latest_attempt = latest_attempt,
                      .former_holders = *failure.departing_copies};
    std::erase_if(state.former_holders, [](const auto& holder) { return holder.size == 0; });
    commit_on_quorum_and_locally(context, key, state, callback);
  };
  read_version(context, key, SyncGoal::kBytes, std::move(handle_version));
}

}  // namespace haul::cluster
