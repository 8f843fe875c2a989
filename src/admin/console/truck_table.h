// The console's table of trucks: which need attention, and its search, order and pages.
#pragma once

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "admin/client/client.h"

namespace haul::console {

using admin::Json;

// The objects {"severity", "text"} for a Truck of docs/openapi.yaml, the critical ones first.
Json find_problems(const Json& truck, absl::Time now);

// Functions that take JSON throw the exceptions of nlohmann::json if it is malformed.
class TruckTable {
 public:
  static constexpr std::size_t kPageSize = 100;

  // Both in the order of names.
  void add_truck(const Json& truck, absl::Time now);
  void append_table(TruckTable other);

  // Reads the parameters search, sort, descending and offset, and also returns the fleet's totals.
  // Each word of a search must occur in a truck's name, agent version or problems.
  [[nodiscard]] Expected<Json> select_page(const admin::QueryParameters& parameters) const;

 private:
  static constexpr std::array<std::string_view, 6> kSortColumns{"attention", "name",  "contact",
                                                                "backlog",   "spool", "quota"};
  static constexpr std::size_t kNameColumnIndex = 1;
  struct Row {
    std::array<double, kSortColumns.size()> sort_keys{};
    std::string search_text;  // Lowercase.
    std::string json_text;    // It takes a tenth of the memory of the parsed form.
  };

  std::vector<Row> rows_;
  std::uint64_t connected_count_ = 0;
  std::uint64_t attention_count_ = 0;
  std::uint64_t backlog_bytes_ = 0;
};

}  // namespace haul::console
