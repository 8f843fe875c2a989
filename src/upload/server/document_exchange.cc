#include "upload/server/document_exchange.h"

#include <algorithm>
#include <iterator>

namespace haul::upload {

void DocumentExchange::handle_subscription(const Subscribe& subscription) {
  held_versions_.clear();
  for (const auto& [kind, version] : subscription.held) held_versions_[kind] = version;
  accepts_stamps_ = subscription.accepts_stamps;
  mark_changed();
}

void DocumentExchange::compare_stamp(const std::optional<ReportStamp>& stamp, Buffer& output) {
  if (!accepts_stamps_ || !hooks_.find_highest_stamp) return;
  if (stamp) carried_stamp_ = std::max(carried_stamp_, *stamp);
  const ReportStamp highest_stamp = hooks_.find_highest_stamp(truck_);
  if (highest_stamp <= carried_stamp_) return;
  carried_stamp_ = highest_stamp;
  append_frame(output, ServerMessage(HighestStamp{highest_stamp}));
}

// Restored servers may have lost a higher order, and a stolen server key may have forged one. A
// further listing does no harm, and a truck compares certificates itself.
bool DocumentExchange::replaces_higher_version(DocumentKind kind,
                                               std::uint64_t held_version) const {
  return accepts_stamps_ &&
         (kind == DocumentKind::kListingOrder || kind == DocumentKind::kCertificate ||
          (hooks_.is_plausible_version && !hooks_.is_plausible_version(held_version)));
}

void DocumentExchange::send_documents(Buffer& output) {
  if (!std::exchange(is_changed_, false) || !hooks_.list_documents) return;
  std::vector<DocumentPart> parts;
  std::optional<std::size_t> configuration_end_index;
  for (TruckDocumentPtr document : hooks_.list_documents(truck_, held_versions_)) {
    if (!accepts_stamps_ && document->translation) document = document->translation;
    const auto [kind, version] = document->id;
    std::uint64_t& held_version = held_versions_[kind];
    if (version == held_version || !(supersedes_version(document->id, held_version) ||
                                     replaces_higher_version(kind, held_version)))
      continue;
    held_version = version;
    std::ranges::move(split_document(*document), std::back_inserter(parts));
    if (!is_configuration_kind(kind)) continue;
    if (configuration_end_index) parts[*configuration_end_index].has_successor = true;
    configuration_end_index = parts.size() - 1;
  }
  for (DocumentPart& part : parts) append_frame(output, ServerMessage(std::move(part)));
}

Expected<> DocumentExchange::handle_part(const DocumentPart& part, std::size_t max_buffered_bytes,
                                         Buffer& output) {
  if (part.stamp) carried_stamp_ = std::max(carried_stamp_, *part.stamp);
  is_discarding_ = (is_discarding_ && part.offset > 0) ||
                   (part.size > part.bytes.size() && buffered_bytes_ >= max_buffered_bytes);
  buffered_bytes_ -= assembler_.get_buffered_size();
  if (is_discarding_) {
    assembler_ = {};
    return {};
  }
  auto document = assembler_.add_part(part);
  buffered_bytes_ += assembler_.get_buffered_size();
  HAUL_TRY(document);
  if (*document && hooks_.accept_document &&
      hooks_.accept_document(truck_, std::move(**document))) {
    append_frame(output, ServerMessage(DocumentReceived{part.document}));
  }
  return {};
}

}  // namespace haul::upload
