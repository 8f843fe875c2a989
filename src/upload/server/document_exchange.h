// The documents that one subscribed session sends to its truck, and receives from it.
#pragma once

#include "upload/server/server_config.h"

namespace haul::upload {

class DocumentExchange {
 public:
  // `buffered_bytes` counts the incomplete documents of all sessions of a shard. It and `hooks`
  // must outlive this object.
  DocumentExchange(const ServerHooks& hooks, std::string truck, std::size_t& buffered_bytes)
      : hooks_(hooks), truck_(std::move(truck)), buffered_bytes_(buffered_bytes) {}
  DocumentExchange(const DocumentExchange&) = delete;
  DocumentExchange& operator=(const DocumentExchange&) = delete;
  ~DocumentExchange() { buffered_bytes_ -= assembler_.get_buffered_size(); }

  void handle_subscription(const Subscribe& subscription);
  // Call it for each report and heartbeat. Tells the truck of a stamp that may hide its reports.
  void compare_stamp(const std::optional<ReportStamp>& stamp, Buffer& output);
  void mark_changed() { is_changed_ = true; }
  // After either of those calls, appends the frames of each document that the truck lacks.
  void send_documents(Buffer& output);
  // Above `max_buffered_bytes` the document is discarded, and so not acknowledged.
  Expected<> handle_part(const DocumentPart& part, std::size_t max_buffered_bytes, Buffer& output);

 private:
  [[nodiscard]] bool replaces_higher_version(DocumentKind kind, std::uint64_t held_version) const;

  const ServerHooks& hooks_;
  std::string truck_;
  std::size_t& buffered_bytes_;
  HeldVersions held_versions_;
  DocumentAssembler assembler_;
  ReportStamp carried_stamp_;    // The highest on this connection, in either direction.
  bool accepts_stamps_ = false;  // False for an agent of release 0.2.
  bool is_changed_ = false;
  bool is_discarding_ = false;
};

}  // namespace haul::upload
