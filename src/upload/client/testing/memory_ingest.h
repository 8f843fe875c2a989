// An in-memory stand-in for storage, which tests can block, fail and inspect.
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
    std::uint64_t committed_offset = 0;
    std::uint64_t generation = 1;
    bool is_complete = false;
  };

  std::map<storage::UploadIdentity, Content> contents;
  std::optional<storage::FailedReply> open_failure;  // The answer to every open.
  std::optional<std::string> blocked_name;           // Never committed.
  bool is_blocked = false;                           // Nothing is committed or released.
  std::uint64_t appended_bytes = 0;
  std::vector<storage::OpenRequest> open_requests;
  std::function<void(const SharedBytes&)> append_observer;

  explicit MemoryIngest(storage::IngestReplySink reply_sink) : reply_sink_(std::move(reply_sink)) {}

  void handle_request(const storage::IngestRequest& request) {
    if (const auto* open = std::get_if<storage::OpenRequest>(&request.body)) {
      open_requests.push_back(*open);
      if (open_failure) return reply_sink_({request.writer_id, *open_failure});
      const Content& content = contents[open->identity];
      writers_[request.writer_id] = {open->identity, content.committed_offset};
      reply_sink_(
          {request.writer_id, storage::OpenedReply{content.generation, content.committed_offset,
                                                   content.bytes.size()}});
    } else if (const auto* append = std::get_if<storage::AppendRequest>(&request.body)) {
      append_bytes(request.writer_id, *append);
    } else {
      writers_.erase(request.writer_id);
    }
  }

  // Commits and releases everything that was appended.
  void sync_contents() {
    if (is_blocked) return;
    for (const auto& [id, byte_count] : std::exchange(unreleased_bytes_, {})) {
      reply_sink_({id, storage::ReleasedReply{byte_count}});
    }
    for (auto& [identity, content] : contents) {
      if (identity.name == blocked_name || content.is_complete) continue;
      content.committed_offset = content.bytes.size();
      content.is_complete =
          content.bytes.size() == identity.size && compute_sha256(content.bytes) == identity.sha256;
    }
    for (auto writer = writers_.begin(); writer != writers_.end();) {
      writer = report_progress(writer->first, writer->second) ? writers_.erase(writer) : ++writer;
    }
  }

  // As after a crash: the writers and the uncommitted bytes are gone.
  void discard_unsynced_state() {
    writers_.clear();
    unreleased_bytes_.clear();
    for (auto& [identity, content] : contents) content.bytes.resize(content.committed_offset);
  }

  void end_generations() {
    for (auto& [identity, content] : contents) content = {.generation = content.generation + 1};
    for (const auto& [id, writer] : std::exchange(writers_, {})) {
      reply_sink_({id, storage::FailedReply{{ErrorCause::kUnavailable, "generation ended"}, true}});
    }
  }

  [[nodiscard]] std::size_t get_writer_count() const { return writers_.size(); }

 private:
  struct Writer {
    storage::UploadIdentity identity;
    std::uint64_t reported_offset = 0;
  };

  void append_bytes(storage::WriterId id, const storage::AppendRequest& append) {
    if (append_observer) append_observer(append.data);
    appended_bytes += append.data.size();
    unreleased_bytes_[id] += append.data.size();
    const auto writer = writers_.find(id);
    if (writer == writers_.end()) return;
    Buffer& bytes = contents[writer->second.identity].bytes;
    if (append.offset > bytes.size()) return;
    const Bytes new_bytes =
        append.data.view.subspan(std::min(bytes.size() - append.offset, append.data.size()));
    bytes.insert(bytes.end(), new_bytes.begin(), new_bytes.end());
  }

  // Returns true if the writer has ended.
  bool report_progress(storage::WriterId id, Writer& writer) {
    const Content& content = contents[writer.identity];
    if (std::exchange(writer.reported_offset, content.committed_offset) <
        content.committed_offset) {
      reply_sink_({id, storage::CommittedReply{content.generation, content.committed_offset}});
    }
    if (content.is_complete) reply_sink_({id, storage::CompletedReply{content.generation}});
    return content.is_complete;
  }

  storage::IngestReplySink reply_sink_;
  std::map<storage::WriterId, Writer> writers_;
  std::map<storage::WriterId, std::uint64_t> unreleased_bytes_;
};

}  // namespace haul::upload
