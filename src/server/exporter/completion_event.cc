#include "server/exporter/completion_event.h"

#include <nlohmann/json.hpp>

#include "base/text.h"

namespace haul::exporter {

CompletionEvent make_completion_event(const storage::UploadRecord& record) {
  const storage::UploadIdentity& identity = record.identity;
  const storage::UploadState& state = record.state;
  Buffer completion = encode(identity);
  Encoder(completion).write(std::array{state.generation, state.completion_sequence});
  const std::string id = to_hex(compute_sha256(completion)).substr(0, 32);
  nlohmann::ordered_json event = {{"id", id},
                                  {"event", "completed"},
                                  {"truck", identity.truck},
                                  {"name", identity.name},
                                  {"name_hex", to_hex(to_bytes(identity.name))},
                                  {"size", identity.size},
                                  {"sha256", to_hex(identity.sha256)},
                                  {"generation", state.generation},
                                  {"completion_sequence", state.completion_sequence},
                                  {"export_key", nullptr}};
  if (state.export_record && record.is_fully_exported()) {
    event["export_key"] = state.export_record->key;
  }
  return {id, dump_json(event)};
}

}  // namespace haul::exporter
