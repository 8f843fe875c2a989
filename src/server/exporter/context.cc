#include "server/exporter/context.h"

#include <spdlog/spdlog.h>

namespace haul::exporter {

void Context::commit_state(const storage::UploadIdentity& identity,
                           const storage::UploadState& state, storage::Callback<> callback) {
  store.merge_state(identity, state,
                    [this, identity, state, callback = std::move(callback)](
                        const Expected<storage::UploadRecord>& record) {
                      if (!record) return callback(make_unexpected(record.error()));
                      if (!hooks.replicate_state) return callback({});
                      hooks.replicate_state(identity, state, callback);
                    });
}

void Context::count_export_failure(const Error& error) {
  ++statistics.export_failure_count;
  statistics.export_failure = error.message;
}

void Context::record_export_failure(const Error& error) {
  count_export_failure(error);
  if (export_backoff.record_failure(jobs.get_time())) {
    spdlog::warn("export will be retried: {}", error.message);
  }
}

}  // namespace haul::exporter
