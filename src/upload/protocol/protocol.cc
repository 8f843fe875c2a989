#include "upload/protocol/protocol.h"

#include <algorithm>

namespace haul::upload {
namespace {

constexpr std::size_t kLengthSize = sizeof(std::uint32_t);
constexpr std::uint8_t kUntaggedMarker = 0;

template <typename Message>
void encode_frame(Buffer& output, const Message& message) {
  const std::size_t start = output.size();
  output.resize(start + kLengthSize);
  if (const auto* untagged = std::get_if<0>(&message)) {
    output.push_back(kUntaggedMarker);
    Encoder(output).write(*untagged);
  } else {
    append_tagged(output, message);
  }
  const std::size_t size = output.size() - start - kLengthSize;
  HAUL_CHECK(size <= kMaxMessageSize);
  store_big_endian(&output[start], static_cast<std::uint32_t>(size));
}

template <typename Message>
Expected<std::optional<Message>> decode_message(Bytes body) {
  std::optional<Message> message;
  if (!body.empty() && body[0] == kUntaggedMarker) {
    message = decode<std::variant_alternative_t<0, Message>>(body.subspan(1));
  } else {
    message = decode_tagged<Message>(body);
  }
  if (message) return message;
  return make_error(ErrorCause::kProtocolViolation,
                    "malformed upload message: size={} first_byte={}", body.size(),
                    body.empty() ? -1 : body[0]);
}

}  // namespace

SessionClose SessionClose::from_error(const Error& error) {
  return {error.is_temporary(), error.message.substr(0, kMaxErrorMessageSize)};
}

Error SessionClose::to_error() const {
  return {is_temporary ? ErrorCause::kUnavailable : ErrorCause::kFailed, message};
}

Failed Failed::from_error(Handle handle, const Error& error, bool should_reopen) {
  return {handle, error.cause, error.message.substr(0, kMaxErrorMessageSize), should_reopen};
}

Expected<> validate_upload_name(const std::string& name) {
  if (!name.empty() && name.size() <= kMaxNameSize) return {};
  return make_error(ErrorCause::kInvalidArgument, "the upload name has {} bytes; expected 1 to {}",
                    name.size(), kMaxNameSize);
}

Expected<> validate_truck_report(const TruckReport& report) {
  const std::size_t entry_count =
      std::max({report.links.size(), report.fallbacks.size(), report.documents.size()});
  std::size_t label_size = std::max(report.agent_version.size(), report.blocked_by.size());
  std::size_t text_size = std::max(report.oldest_file_name.size(), report.last_error.size());
  for (const LinkReport& link : report.links) {
    label_size = std::max({label_size, link.name.size(), link.state.size(), link.kind.size(),
                           link.quota_state.size()});
  }
  for (const FallbackReport& fallback : report.fallbacks) {
    label_size = std::max(label_size, fallback.cause.size());
  }
  for (const DocumentReport& document : report.documents) {
    label_size = std::max(label_size, document.state.size());
    text_size = std::max(text_size, document.error.size());
  }
  for (const auto& [name, value, limit] :
       {std::tuple("entry_count", entry_count, kMaxReportEntryCount),
        {"request_count", report.requests.size(), kMaxOpenRequestCount},
        {"label_size", label_size, kMaxReportLabelSize},
        {"text_size", text_size, kMaxReportTextSize}}) {
    if (value <= limit) continue;
    return make_error(ErrorCause::kProtocolViolation, "truck report is too large: {}={} (limit {})",
                      name, value, limit);
  }
  return {};
}

void append_frame(Buffer& output, const ClientMessage& message) { encode_frame(output, message); }
void append_frame(Buffer& output, const ServerMessage& message) { encode_frame(output, message); }

template <typename Message>
Expected<std::optional<Message>> FrameReader<Message>::read_message(Bytes& input) {
  const bool is_direct = partial_frame_.empty() && input.size() >= kLengthSize;
  if (!is_direct && !fill_partial_frame(input, kLengthSize)) return std::nullopt;
  const std::size_t size =
      load_big_endian<std::uint32_t>(is_direct ? input.data() : partial_frame_.data());
  if (size > kMaxMessageSize) {
    return make_error(ErrorCause::kProtocolViolation,
                      "upload message size={} exceeds the limit of {}", size, kMaxMessageSize);
  }
  if (is_direct && input.size() >= kLengthSize + size) {
    const Bytes body = input.subspan(kLengthSize, size);
    input = input.subspan(kLengthSize + size);
    return decode_message<Message>(body);
  }
  if (!fill_partial_frame(input, kLengthSize + size)) return std::nullopt;
  const Buffer frame = std::exchange(partial_frame_, {});
  return decode_message<Message>(Bytes(frame).subspan(kLengthSize));
}

template <typename Message>
bool FrameReader<Message>::fill_partial_frame(Bytes& input, std::size_t size) {
  if (partial_frame_.size() >= size) return true;
  const Bytes taken = input.first(std::min(input.size(), size - partial_frame_.size()));
  partial_frame_.insert(partial_frame_.end(), taken.begin(), taken.end());
  input = input.subspan(taken.size());
  return partial_frame_.size() == size;
}

template class FrameReader<ClientMessage>;
template class FrameReader<ServerMessage>;

}  // namespace haul::upload
