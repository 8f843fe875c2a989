// An object store that loses, alters and refuses objects, and applies requests late.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "server/exporter/core/target.h"
#include "tools/simulation/world.h"

namespace haul::simulation {

// Runs a function in the next turn of one server process, and never after that process has ended.
using ProcessExecutor = std::function<void(std::function<void()>)>;

struct ArchiveFeatures {
  bool echoes_checksums = true;
  bool has_reliable_tags = true;  // False, as for a directory: an altered object keeps its tag.
  bool has_locks = false;
  bool reports_locks = true;           // False: the servers lack the permission to read them.
  bool has_default_retention = false;  // Every object is locked.
};

// May change at any time. The probabilities are per request.
struct ArchiveConditions {
  Duration max_delay = 20ms;  // Each way.
  double refusal_probability = 0;
  double timeout_probability = 0;     // The request fails, and takes effect up to 10 s later.
  double corruption_probability = 0;  // Of written bytes, in transit.
  std::string refused_key_part;       // Requests for keys that contain it are denied.
  bool is_full = false;               // It refuses each PUT.
  // These hold requests for file content, or their replies, until release_requests().
  bool holds_writes = false;
  bool holds_deletes = false;
  bool holds_delete_replies = false;
  bool holds_head_replies = false;
  bool holds_manifest_writes = false;
};

struct ArchivedObject {
  std::string key;
  Buffer content;
  std::string tag;
  TimePoint ended_at = kNever;         // When it was deleted, replaced, lost or altered.
  bool is_damaged = false;             // It ended by a fault of the archive.
  std::set<std::uint64_t> reader_ids;  // The targets that have written or inspected it.

  [[nodiscard]] bool is_present() const { return ended_at == kNever; }
  [[nodiscard]] bool is_chunk() const { return key.starts_with(".haul/chunks/"); }
};

class SimulatedArchive {
 public:
  using DeletionObserver = std::function<void(const ArchivedObject&)>;

  SimulatedArchive(World& world, ArchiveFeatures features, DeletionObserver observer);

  // The client of one process. `reader_id` is unique to that process.
  std::unique_ptr<exporter::Target> create_target(std::uint64_t reader_id,
                                                  ProcessExecutor executor);

  ArchiveConditions& get_conditions() { return conditions_; }
  [[nodiscard]] std::size_t get_held_request_count() const { return held_requests_.size(); }
  // Ends the holds, and applies the held requests in order.
  void release_requests();

  // The present objects with file content, without manifests and other metadata.
  [[nodiscard]] std::vector<std::string> list_data_keys() const;
  // Present or not.
  [[nodiscard]] const std::vector<const ArchivedObject*>& get_chunks() const { return chunks_; }
  // Refuses the deletion of the object. Requires ArchiveFeatures::has_locks.
  void set_lock(const std::string& key, bool is_locked);
  void lose_object(const std::string& key);
  void alter_object(const std::string& key);
  // Every object, present or not, that consists of at least `size` leading bytes of the version.
  [[nodiscard]] std::vector<const ArchivedObject*> find_objects(const upload::VersionKey& key,
                                                                std::uint64_t size) const;

 private:
  class Client;

  [[nodiscard]] bool is_locked(const std::string& key) const;
  Expected<ArchivedObject*> inspect_object(const std::string& key, std::uint64_t reader_id);
  Expected<Buffer> receive_payload(const exporter::Payload& payload);
  exporter::WriteResult write_object(const exporter::ObjectHeader& header, Buffer content,
                                     std::uint64_t reader_id);
  void end_object(const std::string& key, bool is_damaged);

  World& world_;
  ArchiveFeatures features_;
  DeletionObserver observer_;
  SeededRandom random_;
  ArchiveConditions conditions_;
  std::vector<std::unique_ptr<ArchivedObject>> all_objects_;
  std::vector<const ArchivedObject*> chunks_;
  std::map<std::string, ArchivedObject*> present_objects_;
  std::map<std::string, std::map<std::size_t, Buffer>> multipart_uploads_;
  std::set<std::string> locked_keys_;
  std::vector<std::function<void()>> held_requests_;
};

}  // namespace haul::simulation
