#include "server/exporter/work/version_description.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "server/storage/format1_state.h"

namespace haul::exporter {
namespace {

using Json = nlohmann::ordered_json;

// Null for the epoch, which stands for an unknown time.
Json format_time(absl::Time time) {
  if (time == absl::UnixEpoch()) return nullptr;
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", time, absl::UTCTimeZone());
}

// A migrated completion keeps the id that it had in format 1.
std::string make_event_id(const catalog::Version& version, const storage::Attempt& attempt) {
  const auto& [key, state] = version;
  Buffer input;
  Encoder encoder(input);
  if (attempt.migrated_generation == 0) {
    encoder.write(key);
  } else {
    encoder.write(storage::format1::UploadIdentity{key.truck, key.name, state.seal->size,
                                                   state.seal->sha256});
    encoder.write(attempt.migrated_generation);
  }
  encoder.write(attempt.ordinal.value);
  return to_hex(compute_sha256(input)).substr(0, 32);
}

// Of a complete object that no removal deletes, preferably a verified one.
Json find_export_key(const storage::UploadState& state) {
  Json key;
  for (const storage::ExportRecord& object : state.exports) {
    const bool is_removed = state.is_covered(object.attempt) && object.attempt > state.kept_attempt;
    if (object.is_partial || is_removed || object.sha256 != state.seal->sha256) continue;
    if (key.is_null() || object.status == storage::ObjectStatus::kVerified) key = object.key;
  }
  return key;
}

// A truck chooses the name, so no type that a browser executes, such as HTML, SVG or XML, is here.
std::string find_content_type(const std::string& name) {
  static const std::map<std::string, std::string> kTypes = {
      {".avi", "video/x-msvideo"},
      {".csv", "text/csv"},
      {".flac", "audio/flac"},
      {".gz", "application/gzip"},
      {".jpeg", "image/jpeg"},
      {".jpg", "image/jpeg"},
      {".json", "application/json"},
      {".jsonl", "application/x-ndjson"},
      {".log", "text/plain"},
      {".mkv", "video/x-matroska"},
      {".mov", "video/quicktime"},
      {".mp3", "audio/mpeg"},
      {".mp4", "video/mp4"},
      {".ndjson", "application/x-ndjson"},
      {".parquet", "application/vnd.apache.parquet"},
      {".png", "image/png"},
      {".tar", "application/x-tar"},
      {".ts", "video/mp2t"},
      {".txt", "text/plain"},
      {".wav", "audio/wav"},
      {".webm", "video/webm"},
      {".zip", "application/zip"},
      {".zst", "application/zstd"}};
  const auto type =
      kTypes.find(absl::AsciiStrToLower(std::filesystem::path(name).extension().native()));
  return type == kTypes.end() ? ObjectHeader().content_type : type->second;
}

// The members of `details` follow those that every event has.
CompletionEvent make_event(const std::string& id, const char* kind, const catalog::Version& version,
                           const Json& details) {
  const auto& [key, state] = version;
  Json event = {{"id", id},
                {"event", kind},
                {"truck", key.truck},
                {"name", key.name},
                {"name_hex", to_hex(to_bytes(key.name))},
                {"upload_id", to_hex(key.upload_id)},
                {"size", state.seal->size},
                {"sha256", to_hex(state.seal->sha256)}};
  event.update(details);
  return {id, dump_json(event)};
}

}  // namespace

CompletionEvent make_completion_event(const catalog::Version& version,
                                      const storage::Completion& completion) {
  const storage::UploadState& state = version.state;
  const storage::Attempt& attempt = completion.attempt;
  const std::string id = make_event_id(version, attempt);
  const bool is_removed = state.is_covered(attempt);
  const std::uint64_t generation = state.get_generation() - (is_removed ? 1 : 0);
  Json labels = Json::object();
  for (const upload::Label& label : state.get_labels()) labels[label.key] = label.value;
  return make_event(
      id, "completed", version,
      {{"generation", attempt.migrated_generation != 0 ? attempt.migrated_generation : generation},
       {"completion_sequence", attempt.ordinal.value},
       {"modification_time",
        format_time(absl::FromUnixNanos(state.get_saved_modification_time_ns()))},
       {"completion_time", format_time(absl::FromUnixSeconds(completion.unix_seconds))},
       {"removed", is_removed},
       {"export_key", find_export_key(state)},
       {"labels", labels}});
}

CompletionEvent make_removal_event(const catalog::Version& version) {
  const storage::UploadState& state = version.state;
  storage::Attempt attempt;
  for (const storage::Completion& completion : state.completions) {
    if (state.is_covered(completion.attempt)) attempt = completion.attempt;
  }
  const std::string id = make_event_id(version, attempt) + "-removed";
  return make_event(
      id, "removed", version,
      {{"completion_sequence", attempt.ordinal.value},
       {"cause", state.removal_intent.accepted.rules_revision > 0 ? "retention" : "operator"},
       {"kept_exported", attempt <= state.kept_attempt}});
}

ObjectHeader make_object_header(const catalog::Version& version,
                                const storage::ExportRecord& object) {
  const auto& [key, state] = version;
  ObjectHeader header{.key = object.key,
                      .content_type = find_content_type(key.name),
                      .metadata = {{"upload-id", to_hex(key.upload_id)}}};
  const auto add_time = [&header](const char* name, absl::Time time) {
    if (const Json text = format_time(time); !text.is_null()) header.metadata[name] = text;
  };
  add_time("modification-time",
           absl::FromUnixNanos(state.is_complete() ? state.get_saved_modification_time_ns()
                                                   : state.modification_time_ns));
  if (!object.is_partial) {
    add_time("completion-time", absl::FromUnixSeconds(state.completions.back().unix_seconds));
  }
  for (const upload::Label& label : state.get_labels()) {
    header.metadata["label-" + absl::AsciiStrToLower(label.key)] =
        upload::encode_label_value(label.value);
  }
  return header;
}

}  // namespace haul::exporter
