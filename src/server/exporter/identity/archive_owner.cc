#include "server/exporter/identity/archive_owner.h"

#include <absl/strings/ascii.h>

#include "server/exporter/core/operation.h"

namespace haul::exporter {
namespace {

using catalog::ArchivedCluster;
using catalog::ClusterId;

constexpr std::size_t kMaxOwnerSize = 256;
constexpr std::size_t kMaxListedClusterCount = 1024;

struct Owner {
  std::optional<ClusterId> id;  // Empty if the object is missing or damaged.
  std::string tag;
};

void read_owner(Target& target, const Callback<Owner>& callback) {
  target.get_object(kOwnerKey, 0, kMaxOwnerSize, [=, &target](const Expected<ObjectRange>& range) {
    if (range) {
      std::string text(to_string_view(range->bytes.view));
      absl::StripAsciiWhitespace(&text);
      return callback(Owner{parse_cluster_id(text), range->info.tag});
    }
    if (range.error().cause == ErrorCause::kNotFound) return callback(Owner());
    if (range.error().cause != ErrorCause::kDamaged)
      return callback(make_unexpected(range.error()));
    target.head_object(kOwnerKey, [callback](const Expected<ObjectInfo>& empty_object) {
      callback(empty_object.map([](const ObjectInfo& info) { return Owner{.tag = info.tag}; }));
    });
  });
}

// The id in `key`, which is below `directory`, and the key after which the next id is listed.
std::pair<std::optional<ClusterId>, std::string> parse_cluster_directory(std::string_view directory,
                                                                         const std::string& key) {
  const std::string subdirectory = key.substr(0, key.find('/', directory.size()));
  const auto id = parse_cluster_id(subdirectory.substr(directory.size()));
  return {id, id ? std::max(key, subdirectory + static_cast<char>('/' + 1)) : key};
}

class ArchiveClaim final : public Operation<KeyLayout> {
 public:
  ArchiveClaim(Target& target, const ClusterId& id, bool may_create_owner,
               std::function<void()> handle_missing_owner, ResultCallback callback)
      : Operation(std::move(callback)),
        target_(target),
        id_(id),
        may_create_owner_(may_create_owner),
        handle_missing_owner_(std::move(handle_missing_owner)) {}

  // Reading again verifies the write, and shows the winner of a race.
  void start() {
    read_owner(target_, bind_success_step([this](const Owner& owner) { handle_owner(owner); }));
  }

 private:
  void handle_owner(const Owner& owner) {
    if (owner.id) return finish(KeyLayout{id_, owner.id == id_});
    if (!may_create_owner_) {
      return finish(make_error(ErrorCause::kUnavailable,
                               "the export directory was a mount before, and now lacks {}",
                               kOwnerKey));
    }
    if (std::exchange(has_written_, true)) {
      return finish(make_error(ErrorCause::kIo, "{} is damaged after a write", kOwnerKey));
    }
    replaced_tag_ = owner.tag;
    list_archived_clusters(target_, bind_success_step([this](std::vector<ArchivedCluster> list) {
                             unchecked_clusters_ = std::move(list);
                             check_next_cluster();
                           }));
  }

  // The owner object may have been lost. The former owner is the cluster without a root of its own.
  void check_next_cluster() {
    if (unchecked_clusters_.empty()) return write_owner();
    const ClusterId id = unchecked_clusters_.back().id;
    unchecked_clusters_.pop_back();
    target_.list_objects(KeyLayout{id, false}.get_root(), "",
                         bind_success_step([this, id](const KeyPage& page) {
                           if (page.keys.empty() == (id == id_)) return check_next_cluster();
                           finish(KeyLayout{id_, false});
                         }));
  }

  void write_owner() {
    handle_missing_owner_();
    const std::string text = to_hex(id_) + "\n";
    target_.put_object({kOwnerKey, replaced_tag_, "text/plain"},
                       Payload::create({text.begin(), text.end()}),
                       bind_success_step([this] { start(); }));
  }

  Target& target_;
  ClusterId id_;
  bool may_create_owner_;
  std::function<void()> handle_missing_owner_;
  bool has_written_ = false;
  std::string replaced_tag_;
  std::vector<ArchivedCluster> unchecked_clusters_;
};

class ClusterListing final : public Operation<std::vector<ArchivedCluster>> {
 public:
  ClusterListing(Target& target, ResultCallback callback)
      : Operation(std::move(callback)), target_(target) {}

  void start() {
    read_owner(target_, bind_success_step([this](const Owner& owner) {
                 if (owner.id) clusters_.push_back({*owner.id});
                 list_after("");
               }));
  }

 private:
  void list_after(const std::string& after) {
    target_.list_objects(std::string(kManifestDirectory), after,
                         bind_success_step([this](const KeyPage& page) { handle_page(page); }));
  }

  void handle_page(const KeyPage& page) {
    if (page.keys.empty() || clusters_.size() == kMaxListedClusterCount) return list_members(0, "");
    const auto [id, last_key] = parse_cluster_directory(kManifestDirectory, page.keys.front());
    if (id && std::ranges::count(clusters_, *id, &ArchivedCluster::id) == 0) {
      clusters_.push_back({*id});
    }
    list_after(last_key);
  }

  void list_members(std::size_t index, const std::string& after) {
    if (index == clusters_.size()) return finish(std::move(clusters_));
    const std::string prefix = KeyLayout{clusters_[index].id}.get_member_prefix();
    target_.list_objects(prefix, after, bind_success_step([=, this](const KeyPage& page) {
                           for (const std::string& key : page.keys) {
                             if (key == prefix) continue;
                             clusters_[index].member_tags.insert(key.substr(prefix.size()));
                           }
                           if (page.is_truncated) return list_members(index, page.keys.back());
                           list_members(index + 1, "");
                         }));
  }

  Target& target_;
  std::vector<ArchivedCluster> clusters_;
};

class OtherClusterSearch final : public Operation<bool> {
 public:
  OtherClusterSearch(Target& target, const ClusterId& id, ResultCallback callback)
      : Operation(std::move(callback)), target_(target), id_(id) {}

  void start() { list_directory(kMemberDirectory, ""); }

 private:
  void list_directory(std::string_view directory, const std::string& after) {
    target_.list_first_object(
        std::string(directory), after,
        bind_success_step([=, this](const KeyPage& page) { handle_page(directory, page); }));
  }

  void handle_page(std::string_view directory, const KeyPage& page) {
    if (page.keys.empty()) {
      return directory == kMemberDirectory ? list_directory(kManifestDirectory, "") : finish(false);
    }
    const auto [id, last_key] = parse_cluster_directory(directory, page.keys.front());
    if (id && id != id_) return finish(true);
    list_directory(directory, last_key);
  }

  Target& target_;
  ClusterId id_;
};

}  // namespace

void find_other_cluster(Target& target, const ClusterId& cluster_id, Callback<bool> callback) {
  start_operation<OtherClusterSearch>(target, cluster_id, std::move(callback));
}

void claim_archive(Target& target, const ClusterId& cluster_id, bool may_create_owner,
                   std::function<void()> handle_missing_owner, Callback<KeyLayout> callback) {
  start_operation<ArchiveClaim>(target, cluster_id, may_create_owner,
                                std::move(handle_missing_owner), std::move(callback));
}

void list_archived_clusters(Target& target, Callback<std::vector<ArchivedCluster>> callback) {
  start_operation<ClusterListing>(target, std::move(callback));
}

}  // namespace haul::exporter
