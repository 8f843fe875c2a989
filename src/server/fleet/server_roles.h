// The servers that count for the majorities of documents and revocations.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

namespace haul::fleet {

struct ServerRoles {
  using Predicate = std::function<bool(const std::string& server)>;

  std::vector<std::string> peers;  // The other servers of the map; empty on a single server.
  // Both may include this server. The others only receive documents.
  std::set<std::string> voters;
  std::set<std::string> members;  // All were voters in release 0.2, so a start asks them too.
  // Both are set only during a handoff that changes the voters. See models/voters.m.
  std::set<std::string> next_voters;
  std::uint64_t handoff_epoch = 0;

  [[nodiscard]] bool has_voter_majority(const Predicate& is_counted) const;
  // A majority of the voters, and one of the members.
  [[nodiscard]] bool has_both_majorities(const Predicate& is_counted) const;
  bool operator==(const ServerRoles&) const = default;
};

}  // namespace haul::fleet
