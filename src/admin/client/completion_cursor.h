// The content of `haul list --cursor-file`. See journal/completion-cursor.md.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/error.h"

namespace haul::admin {

struct RootVersion {
  std::uint64_t number = 0;
  std::uint64_t id = 0;  // 0 if it is unknown.

  auto operator<=>(const RootVersion&) const = default;
};

// The servers list whatever may be new, and this class knows what has been printed.
class CompletionCursor {
 public:
  // An absent or empty file is a new cursor. `selection` must equal that of the earlier calls.
  static Expected<CompletionCursor> load(const std::filesystem::path& path,
                                         const std::string& selection);
  [[nodiscard]] Expected<> save(const std::filesystem::path& path) const;

  [[nodiscard]] std::string format_positions() const;
  // `positions` are from the first page, of the servers that have answered for every page.
  void advance_positions(const std::vector<std::string>& positions);

  [[nodiscard]] RootVersion get_root(const std::string& truck) const;
  // The archive no longer has that root, so any entry may be new.
  void forget_root(const std::string& truck) { trucks_[truck].root = {}; }
  // Notes a completion, and returns true if it is new. `root_number` is that of its entry.
  bool add_completion(const std::string& truck, std::uint64_t hash, std::uint64_t root_number);
  // Every completion up to that root has been added. Of the others, only `kept_hashes` exist.
  void advance_root(const std::string& truck, RootVersion root,
                    std::vector<std::uint64_t> kept_hashes);

  std::optional<std::int64_t> completed_since_seconds;  // It also applies to later calls.

 private:
  struct Truck {
    RootVersion root;
    absl::flat_hash_set<std::uint64_t> hashes;  // Of the printed completions beyond that root.
  };

  std::string selection_;
  std::map<std::string, std::string> positions_;  // By their first numbers.
  std::map<std::string, Truck> trucks_;
};

// The part of a position that names its server.
inline std::string get_position_server(const std::string& position) {
  return position.substr(0, position.find('-'));
}

}  // namespace haul::admin
