// haul check-history: checks what clients recorded against the promises.
#include <fmt/core.h>

#include <fstream>
#include <memory>

#include "base/file_descriptor.h"
#include "cli/command.h"
#include "tools/history/checker.h"
#include "tools/history/history_file.h"

namespace haul::cli {
namespace {

Expected<> check_history_file(const std::string& path) {
  std::ifstream input(path);
  if (!input) return make_system_error(ErrorCause::kInvalidArgument, "cannot open {}", path);
  const auto parsed = history::parse_history(input);
  if (!parsed)
    return make_error(ErrorCause::kInvalidArgument, "{}: {}", path, parsed.error().message);
  const history::CheckResult result = history::check_history(*parsed);
  for (const history::Violation& violation : result.violations) {
    fmt::print("{}: {}\n", to_string(violation.rule), violation.message);
  }
  fmt::print("{} uploads, {} removes, {} gets, {} lists: {} observations, {} violations\n",
             parsed->uploads.size(), parsed->removes.size(), parsed->gets.size(),
             parsed->lists.size(), result.observation_count, result.violations.size());
  if (result.violations.empty()) return {};
  return make_error(ErrorCause::kFailed, "{} has {} violations", path, result.violations.size());
}

const CommandRegistration kCheckHistoryRegistration([](Command& root) {
  auto path = std::make_shared<std::string>();
  Command command = root.add_subcommand(
      "check-history", "Check recorded uploads, gets, lists and removes against the guarantees",
      "haul check-history history.jsonl");
  command.add_option("HISTORY", path.get(), "One JSON object per operation and line").require();
  command.set_action([path] { return check_history_file(*path); });
});

}  // namespace
}  // namespace haul::cli
