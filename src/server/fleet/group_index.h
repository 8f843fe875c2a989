// The labels of the trucks, and the configuration that its groups give to each. See
// journal/groups.md.
#pragma once

#include <mutex>
#include <set>
#include <span>

#include "server/api/group_protocol.h"
#include "server/fleet/document_table.h"
#include "upload/protocol/documents.h"

namespace haul::fleet {

inline constexpr std::string_view kLabelPrefix = "label/";
inline constexpr std::string_view kGroupPrefix = "group/";

// Each label is a document of its own, so concurrent operators overwrite nothing.
std::string make_label_key(const std::string& truck, const std::string& label_key);
std::string make_layer_key(const upload::Labels& selector, bool is_rollout);
// A truck in one rollout is also in every rollout with at least that percentage.
bool is_in_rollout(const std::string& truck, std::uint32_t percent);

// The version of a kGroupConfiguration: 53 bits, which JSON readers keep exact. The versions of
// release 0.3.0 are 0 or a hash of 48 bits, so they have the same `hash` and a time before 1975.
struct GroupVersion {
  static constexpr int kHashBitCount = 21;

  static GroupVersion decode(std::uint64_t version) {
    return {version >> kHashBitCount, version % (1U << kHashBitCount)};
  }
  [[nodiscard]] std::uint64_t encode() const { return unix_seconds << kHashBitCount | hash; }

  std::uint64_t unix_seconds = 0;  // Of the latest write that concerns the truck.
  std::uint64_t hash = 0;          // Of the content; 0 only if that is empty.
};

// Thread-safe.
class GroupIndex {
 public:
  // Of the version that a truck holds.
  enum class Relation : std::uint8_t {
    kCurrent,
    kDifferent,  // And older, if this server has every write of a majority.
    kUnknown,    // It comes from writes that this server lacks.
  };
  struct Assignment {
    GroupVersion version;
    std::shared_ptr<const Buffer> content;
    Relation relation{};
    // The keys of its rollouts, each with true if the held version includes it.
    std::map<std::string, bool> rollouts;
  };

  // As OrderIndex::update_document(). Ignores other documents.
  std::optional<std::string> update_document(const Document& document);
  // The fleet's configuration ends a rollout to the fleet that has no higher version.
  void set_fleet_version(std::uint64_t version);
  // The cluster's time. No write is a day ahead of it.
  void set_time(std::int64_t unix_seconds);

  [[nodiscard]] upload::Labels get_labels(const std::string& truck) const;
  [[nodiscard]] admin::LabelPage list_trucks(const admin::LabelsQuery& query,
                                             std::size_t limit) const;
  // In rising precedence, without the ended ones.
  [[nodiscard]] std::vector<admin::GroupLayer> list_layers() const;
  [[nodiscard]] std::optional<admin::GroupLayer> find_layer(const std::string& key) const;
  // `fleet_version` is that of the configuration that accompanies it; by default the latest.
  [[nodiscard]] Assignment get_assignment(const std::string& truck, std::uint64_t held_version = 0,
                                          std::optional<std::uint64_t> fleet_version = {}) const;

 private:
  struct Layer : admin::GroupLayer {
    std::string key;
    std::uint64_t version = 0;

    [[nodiscard]] bool has_ended(std::uint64_t fleet_version) const;
  };
  struct TruckLabels {
    upload::Labels labels;
    std::map<std::string, std::uint64_t> versions;  // By key, including the deleted ones.
  };
  struct Content {
    std::shared_ptr<const Buffer> bytes;
    std::uint64_t hash = 0;
  };

  void update_layer(const Document& document);
  // The caller of each holds the mutex.
  [[nodiscard]] Content join_layers(const std::vector<std::size_t>& indexes) const;
  [[nodiscard]] bool is_version_known(GroupVersion held, GroupVersion assigned,
                                      const TruckLabels& truck, bool has_group) const;
  // Whether `held` has a text that is later than each layer which the truck may have had.
  [[nodiscard]] bool has_lost_content(GroupVersion held, const std::string& truck,
                                      const TruckLabels& truck_labels) const;
  // Of the contents that the layers at `indexes` give, for all values of the labels with `keys`.
  void add_possible_hashes(std::vector<std::size_t> indexes, std::span<const std::string> keys,
                           std::multiset<std::uint64_t>& hashes) const;

  mutable std::mutex mutex_;
  std::map<std::string, TruckLabels> trucks_;
  std::vector<Layer> layers_;  // In rising precedence, including the ended ones.
  std::set<std::string> selector_keys_;
  std::uint64_t fleet_version_ = 0;
  std::uint64_t max_unix_seconds_ = UINT64_MAX;
  mutable std::map<std::vector<std::size_t>, Content> contents_;  // By the indexes of their layers.
  // By the arguments of add_possible_hashes().
  mutable std::map<std::pair<std::vector<std::size_t>, std::vector<std::string>>,
                   std::multiset<std::uint64_t>>
      possible_hashes_;
};

}  // namespace haul::fleet
