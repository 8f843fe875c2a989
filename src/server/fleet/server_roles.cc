#include "server/fleet/server_roles.h"

#include <algorithm>

namespace haul::fleet {
namespace {

bool has_majority(const std::set<std::string>& servers, const ServerRoles::Predicate& is_counted) {
  return 2 * std::ranges::count_if(servers, is_counted) > std::ssize(servers);
}

}  // namespace

bool ServerRoles::has_voter_majority(const Predicate& is_counted) const {
  return has_majority(voters, is_counted);
}

bool ServerRoles::has_both_majorities(const Predicate& is_counted) const {
  return has_majority(voters, is_counted) && has_majority(members, is_counted);
}

}  // namespace haul::fleet
