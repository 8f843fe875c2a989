#include "server/cluster/core/archive_replica.h"

#include <utility>

namespace haul::cluster {
namespace {

constexpr const char* kRegisterKey = "archive_register";

}  // namespace

Expected<> ArchiveReplica::load_register() {
  const auto stored =
      decode_tagged<catalog::ArchiveRegister>(Bytes(context_.store.get_metadata(kRegisterKey)));
  if (!stored) return make_error(ErrorCause::kDamaged, "the archive register is malformed");
  context_.condition.archive.archive_register = *stored;
  return {};
}

void ArchiveReplica::merge_register(const catalog::ArchiveRegister& other) {
  catalog::ArchiveAnnouncement announcement = context_.condition.archive;
  const catalog::ArchiveRegister previous = announcement.archive_register;
  announcement.archive_register = catalog::merge_registers(previous, other);
  if (announcement.archive_register == previous) return;
  HAUL_CHECK(announcement.archive_register.generation >= previous.generation);
  if (!announcement.archive_register.has_same_round(previous)) announcement.pass = {};
  set_announcement(announcement);
  sync_register([](const Expected<>&) {});
}

void ArchiveReplica::sync_register(Callback<> callback) {
  context_.store.put_metadata(
      kRegisterKey, encode_tagged(context_.condition.archive.archive_register),
      context_.defer_callback([this, callback = std::move(callback)](const Expected<>& result) {
        has_write_failed_ = !result;
        callback(result);
      }));
}

void ArchiveReplica::retry_write() {
  if (!context_.store.is_disk_full() && std::exchange(has_write_failed_, false)) {
    sync_register([](const Expected<>&) {});
  }
}

void ArchiveReplica::announce_location(catalog::LocationHash location) {
  catalog::ArchiveAnnouncement announcement = context_.condition.archive;
  announcement.configured_location = location;
  set_announcement(announcement);
}

void ArchiveReplica::announce_pass(const catalog::ArchiveRegister& pass_register,
                                   catalog::PassResult result) {
  catalog::ArchiveAnnouncement announcement = context_.condition.archive;
  if (!announcement.archive_register.has_same_round(pass_register)) return;
  announcement.pass = result;
  set_announcement(announcement);
}

void ArchiveReplica::set_announcement(const catalog::ArchiveAnnouncement& announcement) {
  if (std::exchange(context_.condition.archive, announcement) == announcement) return;
  context_.post_event([this] {
    advance_register();
    for (const ServerId peer : context_.links.list_peers()) {
      context_.links.use_link(peer).send_ping(context_.now);
    }
  });
}

void ArchiveReplica::advance_register() {
  const catalog::ArchiveAnnouncement& own = context_.condition.archive;
  const bool may_advance =
      own.archive_register.location == 0
          ? own.configured_location != 0
          : own.archive_register.is_round_running() && own.pass.map_version != 0;
  if (!may_advance || !context_.placement) return;
  std::vector<catalog::ArchiveAnnouncement> voters;
  for (const ServerEntry& server : context_.placement->get_map().servers) {
    if (!server.is_in_service()) continue;
    const ServerId id = compute_server_id(server.name);
    catalog::ArchiveAnnouncement& voter = voters.emplace_back();
    if (id == context_.self) {
      voter = own;
    } else if (context_.shares_map(id)) {
      voter = context_.links.find_link(id)->get_condition().archive;
    }
  }
  merge_register(catalog::advance_register(own, voters, context_.get_map_version()));
}

// An operator may end the export by removing the table from every member.
void ArchiveReplica::compare_targets() {
  if (context_.archive != nullptr || !context_.placement) return;
  const auto may_have_target = [this](const ServerEntry& server) {
    if (!server.is_in_service() || server.name == context_.config.name) return false;
    const PeerLink* link = context_.links.find_link(compute_server_id(server.name));
    return link != nullptr && context_.condition.shares_cluster(link->get_condition())
               ? link->get_condition().archive.has_target
               : context_.condition.archive.archive_register.location != 0;
  };
  context_.lacks_export_target =
      std::ranges::any_of(context_.placement->get_map().servers, may_have_target);
}

}  // namespace haul::cluster
