// The exporter's reads of a version and of other versions of its name. See catalog::Coordinator.
#pragma once

#include <string>
#include <utility>

#include "server/cluster/quorum/list_operation.h"
#include "server/cluster/quorum/name_surveys.h"
#include "server/cluster/quorum/read_batcher.h"

namespace haul::cluster {

// A name with few versions costs one page. Of any other name, a request reads only its own version,
// and then shares a listing with the concurrent requests. A backlog of exports or events shares a
// survey.
//
// Each call only posts an event, so it may come from outside Node::process().
class VersionReader {
 public:
  explicit VersionReader(Context& context);

  void read_version(VersionKey key, Callback<catalog::SizedVersion> callback);
  void read_with_siblings(VersionKey key, Sha256Digest sha256,
                          Callback<catalog::VersionWithSiblings> callback);
  void read_completed_versions(VersionKey key, std::size_t min_completion_count,
                               Callback<catalog::CompletedVersions> callback);
  void read_for_export(VersionKey key, Sha256Digest sha256,
                       Callback<catalog::VersionWithSiblings> callback);
  void read_for_event(VersionKey key, Callback<catalog::CompletedVersions> callback);

  struct GroupRequest {
    Sha256Digest sha256{};
    Callback<std::shared_ptr<const catalog::ContentGroup>> callback;
  };
  using CompletionRequest = Callback<std::shared_ptr<const std::vector<catalog::Version>>>;
  using Name = std::pair<std::string, std::string>;  // With its truck first.
  using CompletionQuery = std::pair<Name, std::size_t>;

 private:
  // `surveys` may be null.
  void list_siblings(const VersionKey& key, const Sha256Digest& sha256, NameSurveys* surveys,
                     Callback<catalog::VersionWithSiblings> callback);
  void list_completions(const VersionKey& key, std::size_t min_completion_count,
                        NameSurveys* surveys, Callback<catalog::CompletedVersions> callback);

  Context& context_;
  ReadBatcher<Name, GroupRequest> group_reads_;
  ReadBatcher<CompletionQuery, CompletionRequest> completion_reads_;
  NameSurveys export_surveys_;
  NameSurveys event_surveys_;
};

}  // namespace haul::cluster
