#include "server/api/archive_protocol.h"

#include <array>
#include <set>

#include "server/api/json_writer.h"
#include "server/api/parameter_reader.h"

namespace haul::admin {
namespace {

constexpr std::array kRoundStateNames{"running", "passed", "failed"};

void add_member(JsonWriter& json, const catalog::MemberReport& member) {
  const catalog::ArchiveReport report =
      member.report.value_or(catalog::ArchiveReport{.failure = "it does not answer"});
  json.add_text("name", member.name);
  json.add_text_or_null("location", report.location_name);
  json.add_text_or_null("failure", report.failure);
  json.add_number("exported_upload_count", report.exported_upload_count);
  json.add_number("checked_upload_count", report.progress.checked_upload_count);
  json.add_number("defect_count", report.progress.defect_count);
  json.add_flag("finished", report.progress.is_finished);
}

// Each replica of a truck finds the same ones.
std::vector<catalog::ArchiveDefect> list_defects(
    const std::vector<catalog::MemberReport>& members) {
  std::vector<catalog::ArchiveDefect> defects;
  std::set<std::string> listed;
  for (const catalog::MemberReport& member : members) {
    if (!member.report) continue;
    for (const catalog::ArchiveDefect& defect : member.report->progress.defects) {
      if (listed.insert(defect.key.empty() ? defect.cause : defect.key).second) {
        defects.push_back(defect);
      }
    }
  }
  std::ranges::stable_sort(defects, {}, &catalog::ArchiveDefect::key);
  return defects;
}

}  // namespace

Expected<bool> parse_verification_request(QueryParameters parameters) {
  bool accepts_loss = false;
  ParameterReader reader(std::move(parameters));
  reader.read_optional("accept_loss", accepts_loss, parse_flag);
  HAUL_TRY(reader.finish_reading());
  return accepts_loss;
}

Expected<catalog::ObjectQuery> parse_object_query(QueryParameters parameters) {
  catalog::ObjectQuery query;
  ParameterReader reader(std::move(parameters));
  reader.read_required("truck", query.truck, parse_text);
  reader.read_optional("partial", query.is_partial, parse_flag);
  reader.read_optional("cursor", query.cursor, parse_text);
  HAUL_TRY(reader.finish_reading());
  return query;
}

server::HttpResponse make_object_response(const catalog::ObjectPage& page) {
  JsonWriter json;
  json.add_texts("keys", page.keys);
  json.add_text_or_null("next_cursor", page.next_cursor);
  return json.finish_response();
}

server::HttpResponse make_archive_response(const std::vector<catalog::MemberReport>& reported) {
  const catalog::ArchiveRegister merged = catalog::merge_reported_registers(reported);
  std::vector<catalog::MemberReport> members = reported;
  for (catalog::MemberReport& member : members) {
    if (member.report && !member.report->archive_register.has_same_round(merged)) {
      member.report->progress = {};
    }
  }
  const auto state = std::min(merged.round.state, catalog::RoundState::kFailed);
  JsonWriter json;
  json.add_number("generation", merged.generation);
  json.add_flag("confirmed", merged.is_confirmed);
  json.add_number("round", merged.round.number);
  json.add_text("state", kRoundStateNames[static_cast<std::size_t>(state)]);
  json.add_objects("members", members, add_member);
  json.add_objects("defects", list_defects(members),
                   [](JsonWriter& entry, const catalog::ArchiveDefect& defect) {
                     entry.add_text_or_null("key", defect.key);
                     entry.add_text("cause", defect.cause);
                   });
  return json.finish_response();
}

}  // namespace haul::admin
