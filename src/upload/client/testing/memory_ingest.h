// An in-memory stand-in for the coordinator, which tests can block, fail and inspect.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "upload/protocol/ingest.h"

namespace haul::upload {

class MemoryIngest {
 public:
  struct Content {
    Buffer bytes;
    std::optional<Seal> seal;
    Ordinal ordinal;
    std::uint64_t committed_offset = 0;
    std::uint64_t generation = 1;
    bool is_complete = false;
  };

  std::map<VersionKey, Content> contents;
  std::optional<ingest::FailedReply> open_failure;         // The answer to every open.
  std::optional<ingest::FailedReply> reservation_failure;  // The answer to every reservation.
  std::optional<std::string> blocked_name;                 // Never committed.
  std::optional<std::string> unanswered_prefix;            // Of the names whose open never ends.
  bool is_blocked = false;                                 // Nothing is committed or released.
  std::uint64_t max_upload_size = UINT64_MAX;              // Checked at each open.
  bool is_prefix_unavailable = false;  // Each open resumes at 0, with may_restore_prefix.
  std::uint64_t appended_bytes = 0;
  std::uint64_t reservation_count = 0;
  std::vector<ingest::OpenRequest> open_requests;

  explicit MemoryIngest(ingest::IngestReplySink reply_sink) : reply_sink_(std::move(reply_sink)) {}

  void handle_request(const ingest::IngestRequest& request) {
    std::visit([&](const auto& body) { this->handle_body(request.writer_id, body); }, request.body);
  }

  // Commits and releases everything that was appended.
  void sync_contents() {
    if (is_blocked) return;
    for (const auto& [id, byte_count] : std::exchange(unreleased_bytes_, {})) {
      reply_sink_({id, ingest::ReleasedReply{byte_count}});
    }
    for (auto& [key, content] : contents) {
      if (key.name == blocked_name || content.is_complete) continue;
      content.committed_offset = content.bytes.size();
      content.is_complete =
          content.seal && content.seal == Seal{content.bytes.size(), compute_sha256(content.bytes)};
    }
    for (auto writer = writers_.begin(); writer != writers_.end();) {
      const bool has_ended =
          writer->second.is_opened && report_progress(writer->first, writer->second);
      writer = has_ended ? writers_.erase(writer) : ++writer;
    }
  }

  void report_check_progress(std::uint64_t checked_size) {
    for (const auto& [id, writer] : writers_) reply_sink_({id, ingest::CheckedReply{checked_size}});
  }

  // As after a crash: the writers and the uncommitted bytes are gone.
  void discard_unsynced_state() {
    writers_.clear();
    unreleased_bytes_.clear();
    for (auto& [key, content] : contents) content.bytes.resize(content.committed_offset);
  }

  void remove_versions() {
    for (auto& [key, content] : contents) content = {.generation = content.generation + 1};
    stop_attempts(/*is_only_fenced=*/false);
  }

  void stop_attempts(bool is_only_fenced) {
    for (const auto& [id, writer] : std::exchange(writers_, {})) {
      reply_sink_({id, ingest::FailedReply{{ErrorCause::kRemoved, "removed"}, is_only_fenced}});
    }
  }

  [[nodiscard]] std::size_t get_writer_count() const { return writers_.size(); }

 private:
  struct Writer {
    VersionKey key;
    std::uint64_t reported_offset = 0;
    bool is_sealed = false;
    bool is_opened = true;
  };

  void handle_body(ingest::WriterId id, const ingest::ReserveRequest& reserve) {
    if (reservation_failure) return reply_sink_({id, *reservation_failure});
    ++reservation_count;
    const Ordinal epoch = Ordinal::create(reserve.recorded_epoch + reservation_count, 0).value();
    if (reserve.name.empty()) return reply_sink_({id, ingest::ReservedReply{epoch}});
    const Ordinal ordinal{++name_ordinals_[reserve.name]};
    const auto content = contents.find({reserve.truck, reserve.name, reserve.upload_id});
    reply_sink_(
        {id, ingest::ReservedReply{ordinal, ordinal.value == 1,
                                   content == contents.end() ? 0 : content->second.bytes.size()}});
  }

  void handle_body(ingest::WriterId id, const ingest::OpenRequest& open) {
    HAUL_CHECK(open.ordinal.is_assigned());
    open_requests.push_back(open);
    if (open_failure) return reply_sink_({id, *open_failure});
    if (open.expected_size > max_upload_size)
      return reply_sink_({id, ingest::FailedReply{{ErrorCause::kLimitExceeded, "too large"}}});
    if (is_prefix_unavailable) {
      return reply_sink_({id, ingest::OpenedReply{.may_restore_prefix = true}});
    }
    Content& content = contents[open.key];
    content.ordinal = open.ordinal;
    writers_[id] = {open.key, content.committed_offset};
    if (unanswered_prefix && open.key.name.starts_with(*unanswered_prefix)) {
      writers_[id].is_opened = false;
      return;
    }
    ingest::OpenedReply reply{content.committed_offset, content.committed_offset, std::nullopt,
                              content.seal, content.generation};
    if (!content.is_complete) {
      reply.resume_state.emplace().update(Bytes(content.bytes).first(content.committed_offset));
    }
    reply_sink_({id, reply});
  }

  void handle_body(ingest::WriterId id, const ingest::AppendRequest& append) {
    appended_bytes += append.data.size();
    unreleased_bytes_[id] += append.data.size();
    const auto writer = writers_.find(id);
    if (writer == writers_.end()) return;
    Buffer& bytes = contents[writer->second.key].bytes;
    HAUL_CHECK(append.offset <= bytes.size() && !writer->second.is_sealed);
    const Bytes new_bytes =
        append.data.view.subspan(std::min(bytes.size() - append.offset, append.data.size()));
    bytes.insert(bytes.end(), new_bytes.begin(), new_bytes.end());
  }

  void handle_body(ingest::WriterId id, const ingest::SealRequest& request) {
    const auto writer = writers_.find(id);
    if (writer == writers_.end()) return;
    writer->second.is_sealed = true;
    std::optional<Seal>& seal = contents[writer->second.key].seal;
    seal = seal.value_or(request.seal);
  }

  void handle_body(ingest::WriterId id, const ingest::CloseRequest&) { writers_.erase(id); }

  // Returns true if the writer has ended.
  bool report_progress(ingest::WriterId id, Writer& writer) {
    const Content& content = contents[writer.key];
    if (std::exchange(writer.reported_offset, content.committed_offset) <
        content.committed_offset) {
      reply_sink_({id, ingest::CommittedReply{content.committed_offset}});
    }
    if (!content.is_complete || !writer.is_sealed) return false;
    reply_sink_({id, ingest::CompletedReply{content.seal.value_or(Seal{})}});
    return true;
  }

  ingest::IngestReplySink reply_sink_;
  std::map<std::string, std::uint64_t> name_ordinals_;
  std::map<ingest::WriterId, Writer> writers_;
  std::map<ingest::WriterId, std::uint64_t> unreleased_bytes_;
};

}  // namespace haul::upload
