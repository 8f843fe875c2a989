// The per-interface sockets of a client network.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/error.h"
#include "os/runtime/log.h"
#include "transport/io/network.h"

namespace haul::runtime {

// `Path` has a member `LocalInterface local`.
template <typename Path>
class PathTable {
 public:
  // Keeps the paths of unchanged interfaces, and calls `open_path`, which returns
  // Expected<std::unique_ptr<Path>>, for the others. Returns the interfaces that have a path.
  template <typename Opener>
  std::vector<NetworkInterface> update_paths(const std::vector<LocalInterface>& interfaces,
                                             Opener open_path) {
    std::erase_if(
        paths_, [&](const auto& path) { return std::ranges::count(interfaces, path->local) == 0; });
    std::vector<NetworkInterface> usable_interfaces;
    for (const LocalInterface& local : interfaces) {
      if (find_path(local.interface.id) == nullptr) {
        auto path = open_path(local);
        if (!path) {
          get_logger()->warn("cannot use interface {:?}: {}", local.interface.name,
                             path.error().message);
          continue;
        }
        paths_.push_back(std::move(*path));
      }
      usable_interfaces.push_back(local.interface);
    }
    return usable_interfaces;
  }

  [[nodiscard]] Path* find_path(InterfaceId id) const {
    for (const auto& path : paths_) {
      if (path->local.interface.id == id) return path.get();
    }
    return nullptr;
  }

  [[nodiscard]] const std::vector<std::unique_ptr<Path>>& get_paths() const { return paths_; }

 private:
  std::vector<std::unique_ptr<Path>> paths_;
};

}  // namespace haul::runtime
