// Splits a byte stream into messages and the payloads that follow Data messages.
#pragma once

#include "upload/protocol/protocol.h"

namespace haul::upload {

// For uncompressed ranges, which are passed on in parts as they arrive.
template <typename Message>
class PayloadReader {
 public:
  // Calls `handle(message, payload)`; a Data message describes just the part in `payload`.
  template <typename Handler>
  Expected<> read_messages(Bytes input, const Handler& handle) {
    while (!input.empty()) {
      if (rest_.size > 0) {
        Data part = rest_;
        part.size = std::min<std::size_t>(input.size(), rest_.size);
        handle(Message(part), input.first(part.size));
        input = input.subspan(part.size);
        rest_.offset += part.size;
        rest_.size -= part.size;
        continue;
      }
      auto message = frame_reader_.read_message(input);
      HAUL_TRY(message);
      if (!*message) continue;
      const auto* data = std::get_if<Data>(&**message);
      if (data == nullptr) {
        handle(std::move(**message), Bytes());
      } else if (data->offset <= UINT64_MAX - data->size && data->codec == Codec::kNone) {
        rest_ = *data;
      } else {
        return make_error(ErrorCause::kProtocolViolation,
                          "invalid Data: offset={} size={} codec={}", data->offset, data->size,
                          static_cast<int>(data->codec));
      }
    }
    return {};
  }

 private:
  FrameReader<Message> frame_reader_;
  Data rest_;
};

}  // namespace haul::upload
