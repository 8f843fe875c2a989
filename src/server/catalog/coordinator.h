// The two interfaces between the coordinator of a server and its exporter. Both run on one thread.
#pragma once

#include <memory>
#include <set>

#include "server/catalog/archive_register.h"
#include "server/catalog/chunk_archive.h"
#include "server/catalog/content_group.h"
#include "server/catalog/lock_report.h"
#include "server/catalog/manifest_cursor.h"
#include "server/catalog/segment_query.h"
#include "server/storage/callback.h"
#include "server/storage/upload_state.h"

namespace haul::catalog {

using storage::Callback;

// Random. It tells this cluster's, or single server's, disks and objects from any other's.
using ClusterId = std::array<std::uint8_t, 16>;

struct Version {
  upload::VersionKey key;
  storage::UploadState state;
};

// A derived id is completed again when its content is sent again, which is owed an event.
inline bool has_random_id(const upload::VersionKey& key, const storage::UploadState& state) {
  return state.seal && key.upload_id != upload::derive_upload_id(*state.seal);
}

struct SizedVersion : Version {
  std::uint64_t committed_size = 0;
};

// One version, and other versions of its name. Concurrent reads share `related`, which is not null
// and may include the version itself.
template <typename Related>
struct RelatedVersions {
  SizedVersion version;
  std::shared_ptr<const Related> related;
};
using VersionWithSiblings = RelatedVersions<ContentGroup>;
using CompletedVersions = RelatedVersions<std::vector<Version>>;

// A cluster, or a single server, that has used the archive.
struct ArchivedCluster {
  ClusterId id{};
  std::set<std::string>
      member_tags;             // See Coordinator::get_member_tag(). Release 0.2.0 wrote none.
  bool is_configured = false;  // `export.cluster_id` names it.
};

enum class RestoreScope : std::uint8_t {
  kAll,
  kUnread,  // The manifests beyond this disk's cursors.
  kRecent,  // Of those, the ones that uploads wait for: an upgrade omits old time-keyed ones.
};

enum class RestoreOutcome : std::uint8_t {
  kRestored,
  kUncommitted,  // This disk does not need the state, but no cursor may pass it.
  kSuperseded,   // Release 0.2.1 has saved the version again under an ordinal that this state
                 // covers.
};

struct ObjectDeletion {
  std::vector<storage::ExportRecord> deleted_objects;
  std::optional<Error> refusal;  // The version stays readable.
  bool has_lost_reply = false;   // A request may still take effect.
};

// Receives the number of bytes read so far, from 0 once the archive has answered. May be null.
using ProgressObserver = std::function<void(std::uint64_t checked_size)>;

// What the coordinator needs from the archive.
class Archive {
 public:
  virtual ~Archive() = default;

  // Null without an export target.
  [[nodiscard]] virtual ChunkArchive* get_chunk_archive() { return nullptr; }
  // True if eviction is configured.
  [[nodiscard]] virtual bool is_eviction_enabled() const = 0;
  // Succeeds only if `object` counts as a copy and is, now, what was verified. Fails with kDamaged,
  // after committing the loss, if it is missing or altered.
  virtual void check_object(upload::VersionKey key, storage::ExportRecord object,
                            ProgressObserver observer, Callback<> callback) = 0;
  // Returns between 1 and kMaxReadSize bytes at `offset`, which is below object.size. Fails as
  // check_object() does. With `is_seal_compared`, the caller hashes the whole version, which spares
  // a target without checksums a second read of it.
  virtual void read_object(upload::VersionKey key, storage::ExportRecord object,
                           std::uint64_t offset, bool is_seal_compared,
                           Callback<SharedBytes> callback) = 0;
  // Of the recorded objects that a removal would delete.
  virtual void check_locks(Version version, Callback<LockReport> callback) = 0;
  // Writes `version` to a manifest without delay, and then commits it. The caller commits the
  // reference, which is empty without an export target.
  virtual void write_state(Version version,
                           Callback<std::optional<storage::ManifestReference>> callback) = 0;
  // Deletes the objects of the accepted storage::RemovalOrder ahead of its tombstone, where the
  // archive may refuse that. The order must be chosen.
  virtual void delete_lockable_objects(Version version, Callback<ObjectDeletion> callback) = 0;
  // Called after the commit of a tombstone. Writes its manifest, reads the versions again, and
  // deletes the objects that no tombstone keeps. Returns the keys of those that one does.
  // With `is_sole_version`, the caller has read `version` after that commit, and no other of its
  // name.
  virtual void delete_objects(Version version, bool is_sole_version,
                              Callback<std::vector<std::string>> callback) = 0;
  virtual void list_cataloged(SegmentQuery query, Callback<SegmentPage> callback) = 0;
  // CatalogRoot::id of the root object with that number; 0 if the archive has none.
  virtual void read_root_id(std::string truck, std::uint64_t number,
                            Callback<std::uint64_t> callback) = 0;
  // `keys` ascend, and are of the root's truck.
  virtual void find_cataloged(storage::AgedRoot root, std::vector<upload::VersionKey> keys,
                              Callback<CatalogedVersions> callback) = 0;

  // Only the configured one, if there is one.
  virtual void list_clusters(Callback<std::vector<ArchivedCluster>> callback) = 0;
  // Commits the states of the manifests. Called, again after a failure, when a disk that is empty
  // or may be old cannot get its history from other replicas.
  virtual void restore_index(RestoreScope scope, Callback<> callback) = 0;
  // False while the target may hold this installation's earlier files under another cluster id.
  [[nodiscard]] virtual bool is_identity_verified() const = 0;
};

// Those of which this server is the first replica.
struct OwnPartitions {
  std::uint32_t partition_count = 1;  // Of the cluster.
  // Ascending. This disk has every state of theirs that was committed before a given time.
  std::vector<std::uint32_t> merged_partitions;
  bool has_unmerged_partition = false;
};

// What the exporter needs from the coordinator.
class Coordinator {
 public:
  virtual ~Coordinator() = default;

  // From two current replicas. The state is committed, and includes every commit that preceded the
  // call. It is empty if the version is unknown. The cost does not depend on other versions.
  virtual void read_version(upload::VersionKey key, Callback<SizedVersion> callback) = 0;
  // Also reads, with the same guarantee, the versions of key.name that have `sha256`, tombstones
  // included. A version's hash is that of its Seal, or else its expected_sha256.
  virtual void read_with_siblings(upload::VersionKey key, Sha256Digest sha256,
                                  Callback<VersionWithSiblings> callback) = 0;
  // The same for the versions of key.name with that many completions or more.
  virtual void read_completed_versions(upload::VersionKey key, std::size_t min_completion_count,
                                       Callback<CompletedVersions> callback) = 0;
  // These two read the version as read_version() does. The others may be from an earlier read,
  // which has followed the commit of the version's completions. So a backlog costs linear time. As
  // read_with_siblings(), but the group answers only has_sibling().
  virtual void read_for_export(upload::VersionKey key, Sha256Digest sha256,
                               Callback<VersionWithSiblings> callback) {
    read_with_siblings(std::move(key), sha256, std::move(callback));
  }
  // As read_completed_versions() for two completions, but may omit those without a random id.
  virtual void read_for_event(upload::VersionKey key, Callback<CompletedVersions> callback) {
    read_completed_versions(std::move(key), 2, std::move(callback));
  }
  // Succeeds once two replicas have merged `state`. Works on any server, also during a rebuild.
  virtual void commit_state(upload::VersionKey key, storage::UploadState state,
                            Callback<> callback) = 0;
  // Commits the state of a manifest. A member with history needs only those of its own trucks.
  virtual void restore_state(upload::VersionKey key, storage::UploadState state,
                             Callback<RestoreOutcome> callback) {
    commit_state(std::move(key), std::move(state),
                 [callback = std::move(callback)](const Expected<>& result) {
                   callback(result.map([] { return RestoreOutcome::kRestored; }));
                 });
  }

  // True if another replica has all bytes of `seal` on its disk. Fails if a silent one may.
  virtual void find_peer_copy(upload::VersionKey key, upload::Seal seal,
                              Callback<bool> callback) = 0;

  // From 0. Empty unless this server is a current replica of `truck`.
  [[nodiscard]] virtual std::optional<std::size_t> get_replica_rank(
      const std::string& truck) const = 0;
  // Both require a map.
  [[nodiscard]] virtual std::uint32_t get_partition(const std::string& truck) const = 0;
  [[nodiscard]] virtual OwnPartitions list_own_partitions(TimePoint time) const = 0;
  // Succeeds if no later map than this server's has committed anything before the call.
  virtual void confirm_map(Callback<> callback) = 0;
  // Empty until it is known and durable.
  [[nodiscard]] virtual std::optional<ClusterId> get_cluster_id() const = 0;
  // Identifies this server among a cluster's members, in a key. Empty while it is none of them.
  [[nodiscard]] virtual std::string get_member_tag() const = 0;
  // The present members have created this cluster's id, and would not have if they had seen
  // `cluster` in the archive. Requires a cluster id.
  [[nodiscard]] virtual bool may_replace_cluster(const ArchivedCluster& cluster) const = 0;
  // The disk may be a backup, and neither its peers nor the archive have completed it yet.
  [[nodiscard]] virtual bool may_lack_history() const = 0;
  // Neither the archive nor two other replicas have confirmed this disk's index since the start.
  [[nodiscard]] virtual bool needs_archive_check() const = 0;
  [[nodiscard]] virtual const ManifestCursors& get_manifest_cursors() const = 0;
  // This server has read and restored the manifests up to `cursors`.
  virtual void merge_manifest_cursors(const ManifestCursors& cursors) = 0;
  // Only old manifests of earlier releases are unread. See storage/upgrade_ordinals.h.
  virtual void note_recent_manifests_read() = 0;
  // Tells every server the cursor of the stream that this process writes.
  virtual void announce_manifest(const ManifestCursor& cursor) = 0;
  // While set on any server, no server answers an upload or a query, since "not found" and the
  // order of versions could be wrong.
  virtual void set_rebuilding(bool is_rebuilding) = 0;

  // It includes the register of every server from which a state or a reply has arrived.
  [[nodiscard]] virtual const ArchiveRegister& get_archive_register() const = 0;
  virtual void merge_archive_register(const ArchiveRegister& other) = 0;
  // This server has no export target, although another member has one, or may have.
  [[nodiscard]] virtual bool lacks_export_target() const = 0;
  // These two set the fields of this server's ArchiveAnnouncement.
  virtual void announce_archive_location(LocationHash location) = 0;
  virtual void announce_archive_pass(const ArchiveRegister& pass_register, PassResult result) = 0;
  // 0 unless this server has caught up, and the map has no handoff.
  [[nodiscard]] virtual std::uint64_t get_stable_map_version() const = 0;
  // Many trucks wait, and the disk has room. It lasts for a bounded time.
  [[nodiscard]] virtual bool should_exports_yield() const = 0;
  // Only while exports yield: the version was uploaded with a priority.
  [[nodiscard]] virtual bool is_urgent_version(const upload::VersionKey& key) const = 0;
};

}  // namespace haul::catalog
