// The lists of uploads of report.h. A list may have millions of entries, so RapidJSON reads it.
#include <fmt/format.h>

#include <absl/strings/escaping.h>

#include <algorithm>
#include <future>
#include <set>

#include "admin/client/completion_cursor.h"
#include "admin/client/json_values.h"
#include "admin/client/report.h"
#include "base/sha256.h"
#include "base/text.h"

namespace haul::admin {
namespace {

constexpr std::string_view kUploadRow = "{:16}  {:8}  {:>12}  {:>12}  {:64}  {:32}  {:20}  {}\n";

std::string_view get_upload_state(const JsonValue& upload) {
  if (get_member(upload, "replicated").IsFalse()) return "one copy";
  if (!get_member(upload, "complete").IsTrue()) return "partial";
  return get_member(upload, "export_key").IsNull() ? "complete" : "exported";
}

std::string format_upload_row(const JsonValue& upload) {
  std::string time = format_member(upload, "modification_time");
  if (const std::size_t fraction = time.find('.'); fraction != std::string::npos) {
    time.replace(fraction, std::string::npos, "Z");
  }
  const JsonValue& name_hex = get_member(upload, "name_hex");
  return fmt::format(kUploadRow, format_member(upload, "truck"), get_upload_state(upload),
                     format_member(upload, "size"), format_member(upload, "committed_offset"),
                     format_member(upload, "sha256"), format_member(upload, "upload_id"), time,
                     name_hex.IsString()
                         ? escape_unprintable(absl::HexStringToBytes(get_text(name_hex)))
                         : format_member(upload, "name"));
}

using UploadFilter = std::function<bool(const JsonValue& upload)>;

std::string format_uploads(const JsonValue& uploads, bool is_json,
                           const UploadFilter& is_selected = nullptr) {
  std::string text;
  for (const JsonValue& upload : uploads.GetArray()) {
    if (is_selected && !is_selected(upload)) continue;
    text += is_json ? dump_value(upload) + '\n' : format_upload_row(upload);
  }
  return text;
}

std::string format_header(bool is_json) {
  return is_json ? ""
                 : fmt::format(kUploadRow, "TRUCK", "STATE", "SIZE", "COMMITTED", "SHA-256",
                               "UPLOAD ID", "MODIFIED", "NAME");
}

// Each page has an array `uploads`. The next one is requested meanwhile.
Expected<> visit_pages(Client& client, const QueryParameters& first_parameters,
                       const std::function<Expected<>(const JsonValue& page)>& read_page) {
  const auto request_page = [&](const JsonValue& cursor) {
    QueryParameters parameters = first_parameters;
    if (cursor.IsString()) parameters.emplace("cursor", get_text(cursor));
    return std::async(std::launch::async, [&client, parameters] {
      return client.send_request("GET", kUploadsPath, parameters);
    });
  };
  for (auto next_page = request_page({}); next_page.valid();) {
    Expected<std::string> response = next_page.get();
    HAUL_TRY(response);
    rapidjson::Document page;
    if (!get_member(page.ParseInsitu(response->data()), "uploads").IsArray() ||
        !page.HasMember("next_cursor")) {
      return make_error(ErrorCause::kProtocolViolation,
                        "the server's page of uploads is malformed");
    }
    if (page["next_cursor"].IsString()) next_page = request_page(page["next_cursor"]);
    HAUL_TRY(read_page(page));
  }
  return {};
}

std::uint64_t hash_completion(const JsonValue& upload) {
  std::string text;
  for (const char* name : {"name", "name_hex", "upload_id", "completion_sequence"})
    text += format_member(upload, name) + '\n';
  return load_big_endian<std::uint64_t>(compute_sha256(to_bytes(text)).data());
}

// Lists the index's changes, and then the catalog's new entries of each truck whose root has
// changed.
class CompletionList {
 public:
  CompletionList(Client& client, CompletionCursor& cursor, QueryParameters parameters, bool is_json,
                 const OutputWriter& write)
      : client_(client),
        cursor_(cursor),
        parameters_(std::move(parameters)),
        is_json_(is_json),
        write_(write) {}

  Expected<> write_completions() {
    QueryParameters parameters = parameters_;
    parameters.emplace("changed_since", cursor_.format_positions());
    HAUL_TRY(visit_pages(client_, parameters, [this](const JsonValue& page) {
      read_positions(page);
      return write_page(page);
    }));
    cursor_.advance_positions(positions_.value_or(std::vector<std::string>()));
    for (const auto& [truck, root] : roots_) {
      if (root != cursor_.get_root(truck)) HAUL_TRY(write_cataloged(truck, root));
    }
    return {};
  }

 private:
  void read_positions(const JsonValue& page) {
    std::vector<std::string> positions;
    if (const JsonValue& texts = get_member(page, "positions"); texts.IsArray()) {
      for (const JsonValue& text : texts.GetArray()) {
        if (text.IsString()) positions.push_back(get_text(text));
      }
    }
    if (!positions_) positions_ = positions;
    std::erase_if(*positions_, [&](const std::string& position) {
      return std::ranges::count(positions, get_position_server(position), get_position_server) == 0;
    });
    if (const JsonValue& numbers = get_member(page, "root_numbers"); numbers.IsObject()) {
      std::map<std::string, std::uint64_t> ids;
      if (const JsonValue& listed = get_member(page, "root_ids"); listed.IsObject()) {
        for (const auto& [truck, id] : listed.GetObject()) ids[get_text(truck)] = get_number(id);
      }
      for (const auto& [truck, number] : numbers.GetObject()) {
        RootVersion& highest = roots_[get_text(truck)];
        highest = std::max(highest, {get_number(number), ids[get_text(truck)]});
      }
    }
  }

  Expected<> write_cataloged(const std::string& truck, RootVersion root) {
    const RootVersion known_root = cursor_.get_root(truck);
    QueryParameters parameters = parameters_;
    parameters.erase("truck");
    parameters.insert({{"truck", truck}, {"after_root", std::to_string(known_root.number)}});
    if (known_root.id != 0) parameters.emplace("after_root_id", std::to_string(known_root.id));
    std::vector<std::uint64_t> kept_hashes;
    HAUL_TRY(visit_pages(client_, parameters, [&](const JsonValue& page) {
      if (get_member(page, "root_replaced").IsTrue()) cursor_.forget_root(truck);
      for (const JsonValue& upload : page["uploads"].GetArray()) {
        const std::uint64_t number = get_number(get_member(upload, "root_number"));
        if (get_member(upload, "complete").IsTrue() && (number == 0 || number > root.number))
          kept_hashes.push_back(hash_completion(upload));
      }
      return write_page(page);
    }));
    if (root.number >= cursor_.get_root(truck).number)
      cursor_.advance_root(truck, root, std::move(kept_hashes));
    return {};
  }

  Expected<> write_page(const JsonValue& page) {
    const auto is_new = [this](const JsonValue& upload) {
      const JsonValue& truck = get_member(upload, "truck");
      return truck.IsString() && get_member(upload, "complete").IsTrue() &&
             cursor_.add_completion(get_text(truck), hash_completion(upload),
                                    get_number(get_member(upload, "root_number")));
    };
    return write_(std::exchange(header_, {}) + format_uploads(page["uploads"], is_json_, is_new));
  }

  Client& client_;
  CompletionCursor& cursor_;
  const QueryParameters parameters_;
  const bool is_json_;
  const OutputWriter& write_;
  std::string header_ = format_header(is_json_);
  std::optional<std::vector<std::string>> positions_;  // Empty before the first page.
  std::map<std::string, RootVersion> roots_;
};

}  // namespace

Expected<> write_upload_list(Client& client, const ListRequest& request, bool is_json,
                             const OutputWriter& write) {
  std::string header = format_header(is_json);
  return visit_pages(client, to_parameters(request), [&](const JsonValue& page) {
    return write(std::exchange(header, {}) + format_uploads(page["uploads"], is_json));
  });
}

Expected<> write_new_completions(Client& client, ListRequest request,
                                 const std::filesystem::path& cursor_path, bool is_json,
                                 const OutputWriter& write) {
  std::set<std::string> selection;
  for (const auto& [name, value] : to_parameters(request)) {
    if (name != "limit" && name != "completed_since" && !value.empty())
      selection.insert(fmt::format("{}={}", name, value));
  }
  Expected<CompletionCursor> cursor =
      CompletionCursor::load(cursor_path, fmt::to_string(fmt::join(selection, " ")));
  HAUL_TRY(cursor);
  std::optional<std::int64_t>& since_seconds = cursor->completed_since_seconds;
  if (request.completed_since) {
    const std::int64_t requested_seconds = absl::ToUnixSeconds(*request.completed_since);
    // The cursor has passed the completions between the two times without printing them.
    if (since_seconds && requested_seconds < *since_seconds) {
      return make_error(
          ErrorCause::kInvalidArgument,
          "{} has skipped the completions before {}; an earlier --completed-since "
          "needs another cursor file",
          cursor_path.string(),
          absl::FormatTime(absl::FromUnixSeconds(*since_seconds), absl::UTCTimeZone()));
    }
    since_seconds = requested_seconds;
  }
  if (since_seconds) request.completed_since = absl::FromUnixSeconds(*since_seconds);
  HAUL_TRY(
      CompletionList(client, *cursor, to_parameters(request), is_json, write).write_completions());
  return cursor->save(cursor_path);
}

}  // namespace haul::admin
