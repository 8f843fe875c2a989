#include "server/cluster/core/attempt_state.h"

#include <algorithm>

#include "upload/protocol/recording.h"

namespace haul::cluster {

UploadState make_attempt_state(const WriteOpening& opening) {
  UploadState state{.latest_attempt = {opening.ordinal},
                    .expected_size = opening.expected_size,
                    .expected_sha256 = opening.expected_sha256,
                    .modification_time_ns = opening.modification_time_ns,
                    .recording_start_ns = upload::estimate_recording_start(
                        opening.recording_start_ns, opening.modification_time_ns)};
  if (!opening.labels.empty()) state.declared_labels = {{opening.ordinal}, opening.labels};
  state.is_start_estimated = state.recording_start_ns != opening.recording_start_ns;
  return state;
}

UploadState add_completion(UploadState state, const WriteSeal& seal) {
  state.modification_time_ns = std::max(state.modification_time_ns, seal.modification_time_ns);
  state.seal = seal.seal;
  state.completions = {{state.latest_attempt, seal.unix_seconds}};
  return state;
}

}  // namespace haul::cluster
