#include "server/catalog/policy.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>

#include "base/rotated_name.h"
#include "base/sha256.h"
#include "base/tagged_codec.h"
#include "base/text.h"
#include "base/utf8_glob.h"

namespace haul::catalog {
namespace {

constexpr std::size_t kTimeSize = sizeof(std::uint64_t);
// Retention rules match the names with these prefixes as relative paths too.
constexpr std::array kPathRoots{"./", "/"};

struct StoredRule {
  std::string pattern;
  std::uint64_t max_age_ms = 0;
  HAUL_FIELDS(pattern, max_age_ms)
};

struct StoredRules {
  std::vector<StoredRule> rules;
  std::string operator_name;
  std::int64_t unix_seconds = 0;
  bool matches_names = false;  // By PathPattern::matches_name().
  HAUL_FIELDS(rules, operator_name, unix_seconds, matches_names)
};

bool has_path_root(std::string_view name) {
  return std::ranges::any_of(kPathRoots,
                             [name](const char* root) { return name.starts_with(root); });
}

bool has_name_prefix(const std::string& name, const std::string& prefix) {
  const auto has_prefix = [&](const std::string& text) {
    return text.starts_with(prefix) || (has_non_ascii_byte(prefix) &&
                                        compose_accents(text).starts_with(compose_accents(prefix)));
  };
  return has_prefix(name) || has_prefix(remove_rotation_time(name).value_or(""));
}

}  // namespace

bool Hold::covers_version(const CatalogEntry& entry) const {
  if (entry.key.truck != truck) return false;
  const std::string& name = entry.key.name;
  if (!has_name_prefix(name, name_prefix) &&
      !(has_path_root(name) &&
        has_name_prefix(std::filesystem::path(name).lexically_normal().relative_path(),
                        name_prefix)))
    return false;
  const std::int64_t end_ns = std::max(entry.modification_time_ns, entry.highest_end_ns);
  const bool has_end = end_ns != 0 && (entry.is_complete() || entry.is_removed);
  return !(since_ns && has_end && end_ns < *since_ns) &&
         !(until_ns && entry.has_known_start() && entry.recording_start_ns > *until_ns);
}

// The time of a rotation precedes the last dot, or ends the name.
std::vector<std::string> Hold::list_name_prefixes() const {
  const std::size_t index = name_prefix.find_last_of("./");
  const bool may_be_rotated = index != std::string::npos && name_prefix[index] == '.';
  std::vector prefixes{may_be_rotated ? name_prefix.substr(0, index + 1) : name_prefix};
  // The encodings of an accent differ from its base letter on.
  while (has_non_ascii_byte(name_prefix.substr(0, prefixes.front().size() + 1)) &&
         !prefixes.front().empty())
    prefixes.front().pop_back();
  if (has_path_root(name_prefix) && has_path_root(prefixes.front())) return prefixes;
  for (const std::string_view root : kPathRoots) {
    if (!root.starts_with(prefixes.front())) prefixes.emplace_back(root);
  }
  return prefixes;
}

Expected<> validate_case_id(const std::string& case_id) {
  if (!case_id.empty() && case_id.size() <= kMaxCaseIdSize &&
      escape_unprintable(case_id) == case_id && case_id.front() != ' ' && case_id.back() != ' ') {
    return {};
  }
  return make_error(ErrorCause::kInvalidArgument,
                    "case={:?} must have 1 to {} bytes of printable text, without a space at "
                    "either end",
                    case_id.substr(0, 2 * kMaxCaseIdSize), kMaxCaseIdSize);
}

std::string compute_hold_tag(const std::vector<Hold>& holds) {
  std::string digests;
  for (const Hold& hold : holds) digests += to_string_view(compute_sha256(encode_tagged(hold)));
  return to_hex(compute_sha256(to_bytes(digests)));
}

std::vector<std::string> list_holding_cases(const std::vector<Hold>& holds,
                                            const CatalogEntry& entry) {
  std::set<std::string> case_ids;
  for (const Hold& hold : holds) {
    if (hold.covers_version(entry)) case_ids.insert(hold.case_id);
  }
  return {case_ids.begin(), case_ids.end()};
}

bool RetentionRule::has_expired(const CatalogEntry& entry, std::int64_t now_unix_seconds) const {
  return AgeLimit{max_age}.check_version(entry.get_save_time(), now_unix_seconds) ==
         AgeVerdict::kSelected;
}

std::optional<std::size_t> RetentionRules::find_rule(const CatalogEntry& entry) const {
  auto rule = std::ranges::find_if(rules, [&](const RetentionRule& candidate) {
    return candidate.pattern.matches_name(entry.key.name);
  });
  if (rule == rules.end() || entry.is_removed) return std::nullopt;
  if (has_bytewise_patterns) {
    const auto bytewise_rule = std::ranges::find_if(rules, [&](const RetentionRule& candidate) {
      return candidate.pattern.matches_file(entry.key.name, MatchUnit::kByte);
    });
    if (bytewise_rule == rules.end()) return std::nullopt;
    if (bytewise_rule->max_age > rule->max_age) rule = bytewise_rule;
  }
  return static_cast<std::size_t>(rule - rules.begin());
}

// It starts with its time, by which release 0.3.0 has ordered equal revisions.
std::string encode_retention_rules(const RetentionRules& rules) {
  Buffer time(kTimeSize);
  store_big_endian(time.data(), static_cast<std::uint64_t>(rules.unix_seconds));
  std::string content(to_string_view(time));
  if (rules.rules.empty()) return content;
  StoredRules stored{.operator_name = rules.operator_name,
                     .unix_seconds = rules.unix_seconds,
                     .matches_names = !rules.has_bytewise_patterns};
  for (const auto& [pattern, max_age] : rules.rules) {
    stored.rules.push_back({pattern.get_text(), static_cast<std::uint64_t>(max_age.count())});
  }
  return content + std::string(to_string_view(encode_tagged(stored)));
}

Expected<RetentionRules> decode_retention_rules(const std::string& content) {
  const std::optional<StoredRules> stored =
      decode_tagged<StoredRules>(to_bytes(content).subspan(std::min(content.size(), kTimeSize)));
  if (!stored) return make_error(ErrorCause::kDamaged, "the stored retention rules are malformed");
  RetentionRules rules{.operator_name = stored->operator_name,
                       .unix_seconds = stored->unix_seconds,
                       .has_bytewise_patterns = !stored->matches_names};
  for (const StoredRule& rule : stored->rules) {
    Expected<PathPattern> pattern = PathPattern::parse(rule.pattern);
    HAUL_TRY(pattern);
    rules.rules.push_back({std::move(*pattern), std::chrono::milliseconds(rule.max_age_ms)});
  }
  return rules;
}

}  // namespace haul::catalog
