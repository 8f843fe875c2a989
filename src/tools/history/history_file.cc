#include "tools/history/history_file.h"

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace haul::history {
namespace {

using nlohmann::json;

// The library would convert a fraction or a negative number.
std::uint64_t read_count(const json& record, const char* key) {
  const json& value = record.at(key);
  if (value.is_number_unsigned() && value.get<std::uint64_t>() <= INT64_MAX) return value;
  throw std::invalid_argument(fmt::format("{} must be an integer from 0 to {}", key, INT64_MAX));
}

TimePoint read_time(const json& record, const char* key) {
  return TimePoint(Duration(read_count(record, key)));
}

Interval read_interval(const json& record) {
  return {read_time(record, "invoked_ns"), read_time(record, "answered_ns")};
}

std::optional<std::string> read_optional_text(const json& record, const char* key) {
  if (!record.contains(key) || record.at(key).is_null()) return std::nullopt;
  return record.at(key).get<std::string>();
}

std::optional<std::uint64_t> read_optional_count(const json& record, const char* key) {
  if (!record.contains(key) || record.at(key).is_null()) return std::nullopt;
  return read_count(record, key);
}

// A history without upload ids identifies each version by its hash.
Version read_version(const json& record) {
  return {record.at("truck"), record.at("name"),
          record.at(record.contains("upload_id") ? "upload_id" : "sha256")};
}

Selector read_selector(const json& record) {
  return {record.at("truck"), record.at("name"), read_optional_text(record, "sha256"),
          read_optional_text(record, "upload_id")};
}

Outcome read_outcome(const json& record) {
  const std::string outcome = record.at("outcome");
  if (outcome == "succeeded") return Outcome::kSucceeded;
  if (outcome == "not_found") return Outcome::kNotFound;
  if (outcome == "unknown") return Outcome::kUnknown;
  throw std::invalid_argument(
      fmt::format("outcome is \"{}\", expected succeeded, not_found or unknown", outcome));
}

Upload read_upload(const json& record) {
  Upload upload{.interval = read_interval(record),
                .version = read_version(record),
                .size = read_count(record, "size"),
                .sha256 = read_optional_text(record, "sha256").value_or(""),
                .outcome = read_outcome(record),
                .instance_number = read_optional_count(record, "instance_number")};
  for (const json& report : record.at("reports")) {
    upload.reports.push_back({read_time(report, "received_ns"), read_count(report, "offset"),
                              report.value("is_resume_offset", false)});
  }
  return upload;
}

Get read_get(const json& record) {
  return {read_interval(record),
          read_selector(record),
          record.value("allows_partial", false),
          read_outcome(record),
          read_optional_count(record, "returned_size").value_or(0),
          record.value("matching_upload_ids",
                       record.value("matching_sha256s", std::vector<std::string>()))};
}

List read_list(const json& record) {
  List list{read_interval(record), read_optional_text(record, "truck")};
  list.is_final = record.value("is_final", false);
  for (const json& entry : record.at("entries")) {
    ListEntry& listed = list.entries.emplace_back(
        ListEntry{read_version(entry), read_optional_count(entry, "size")});
    if (entry.at("committed_offset").is_null() && entry.at("is_complete").is_null()) continue;
    listed.committed_offset = read_count(entry, "committed_offset");
    listed.is_complete = entry.at("is_complete");
  }
  return list;
}

void add_record(const json& record, History& history) {
  const std::string operation = record.at("operation");
  if (operation == "upload") {
    history.uploads.push_back(read_upload(record));
  } else if (operation == "remove") {
    history.removes.push_back({read_interval(record), read_selector(record), read_outcome(record),
                               record.value("is_refused", false)});
  } else if (operation == "get") {
    history.gets.push_back(read_get(record));
  } else if (operation == "list") {
    history.lists.push_back(read_list(record));
  } else if (operation == "copy_loss") {
    history.copy_losses.push_back({read_interval(record)});
  } else {
    throw std::invalid_argument(fmt::format(
        "operation is \"{}\", expected upload, remove, get, list or copy_loss", operation));
  }
}

}  // namespace

Expected<History> parse_history(std::istream& input) {
  History history;
  std::string line;
  for (std::size_t line_number = 1; std::getline(input, line); ++line_number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    try {
      add_record(json::parse(line), history);
    } catch (const std::exception& error) {
      return make_error(ErrorCause::kInvalidArgument, "line {}: {}", line_number, error.what());
    }
  }
  return history;
}

}  // namespace haul::history
