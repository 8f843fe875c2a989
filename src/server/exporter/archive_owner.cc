#include "server/exporter/archive_owner.h"

#include <absl/strings/ascii.h>

#include "server/exporter/operation.h"

namespace haul::exporter {
namespace {

using catalog::ClusterId;

constexpr std::size_t kMaxOwnerSize = 256;
constexpr std::size_t kMaxListedClusterCount = 16;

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

class ArchiveClaim final : public Operation<KeyLayout> {
 public:
  ArchiveClaim(Target& target, const ClusterId& id, ResultCallback callback)
      : Operation(std::move(callback)), target_(target), id_(id) {}

  // Reading again verifies the write, and shows the winner of a race.
  void start() {
    read_owner(target_, bind_success_step([this](const Owner& owner) {
                 if (owner.id) return finish(KeyLayout{id_, owner.id == id_});
                 if (!std::exchange(has_written_, true)) return write_owner(owner.tag);
                 finish(make_error(ErrorCause::kIo, "{} is damaged after a write", kOwnerKey));
               }));
  }

 private:
  void write_owner(const std::string& replaced_tag) {
    const std::string text = to_hex(id_) + "\n";
    target_.put_object({kOwnerKey, replaced_tag, "text/plain"},
                       Payload::create({text.begin(), text.end()}),
                       bind_success_step([this] { start(); }));
  }

  Target& target_;
  ClusterId id_;
  bool has_written_ = false;
};

class ClusterListing final : public Operation<std::vector<ClusterId>> {
 public:
  ClusterListing(Target& target, ResultCallback callback)
      : Operation(std::move(callback)), target_(target) {}

  void start() {
    read_owner(target_, bind_success_step([this](const Owner& owner) {
                 if (owner.id) ids_.push_back(*owner.id);
                 list_after("");
               }));
  }

 private:
  void list_after(const std::string& after) {
    target_.list_objects(std::string(kManifestDirectory), after,
                         bind_success_step([this](const KeyPage& page) { handle_page(page); }));
  }

  void handle_page(const KeyPage& page) {
    if (page.keys.empty() || ids_.size() == kMaxListedClusterCount) return finish(ids_);
    const std::string& key = page.keys.front();
    const std::string directory = key.substr(0, key.find('/', kManifestDirectory.size()));
    const auto id = parse_cluster_id(directory.substr(kManifestDirectory.size()));
    if (!id) return list_after(key);
    if (std::ranges::count(ids_, *id) == 0) ids_.push_back(*id);
    list_after(directory + static_cast<char>('/' + 1));
  }

  Target& target_;
  std::vector<ClusterId> ids_;
};

}  // namespace

void claim_archive(Target& target, const ClusterId& cluster_id, Callback<KeyLayout> callback) {
  start_operation<ArchiveClaim>(target, cluster_id, std::move(callback));
}

void list_cluster_ids(Target& target, Callback<std::vector<ClusterId>> callback) {
  start_operation<ClusterListing>(target, std::move(callback));
}

}  // namespace haul::exporter
