// The archive's copy of the signed revocation lists, as the rest of the server uses it.
#pragma once

#include <functional>
#include <string>
#include <vector>

namespace haul::exporter {

class RevocationStore {
 public:
  // Each list is PEM text.
  struct Hooks {
    std::function<std::vector<std::string>()> list_own_lists;
    // Returns true if a trusted authority has signed `list`, so that the own lists now cover it.
    std::function<bool(const std::string& list)> merge_list;
  };

  virtual ~RevocationStore() = default;

  // Nothing is read or written before this call.
  virtual void set_hooks(Hooks hooks) = 0;
  // Call it after each change of the own lists or of the trusted authorities.
  virtual void request_pass() = 0;
  // The server has a new disk or rebuilds its index, and has not merged the archive's lists yet.
  [[nodiscard]] virtual bool is_first_read_pending() const = 0;
  [[nodiscard]] virtual bool has_read_lists() const = 0;
};

}  // namespace haul::exporter
