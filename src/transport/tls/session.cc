// The part of Session that reads and writes records.
#include "transport/tls/session.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "transport/tls/handshake.h"

namespace haul::tls {
namespace {

using Fragments = absl::InlinedVector<Bytes, 16>;

constexpr std::size_t kMessageHeaderSize = 4;

void copy_from_stream(const ByteStream& stream, std::size_t offset, MutableBytes output) {
  while (!output.empty()) {
    const Bytes block = stream.peek(offset);
    const std::size_t size = std::min(block.size(), output.size());
    std::memcpy(output.data(), block.data(), size);
    output = output.subspan(size);
    offset += size;
  }
}

Fragments gather_from_stream(const ByteStream& stream, std::size_t offset, std::size_t size) {
  Fragments fragments;
  for (const std::size_t end = offset + size; offset < end; offset += fragments.back().size()) {
    const Bytes block = stream.peek(offset);
    fragments.push_back(block.first(std::min(block.size(), end - offset)));
  }
  return fragments;
}

std::size_t sum_sizes(std::span<const Bytes> parts) {
  std::size_t size = 0;
  for (const Bytes part : parts) size += part.size();
  return size;
}

}  // namespace

std::optional<std::size_t> Session::find_record_size(std::size_t offset) const {
  if (stream_.get_readable_size() < offset + kRecordHeaderSize) return std::nullopt;
  std::array<std::uint8_t, kRecordHeaderSize> header{};
  copy_from_stream(stream_, offset, header);
  const std::size_t size = kRecordHeaderSize + load_big_endian<std::uint16_t>(&header[3]);
  const bool is_valid = std::equal(kRecordPrefix.begin(), kRecordPrefix.end(), header.begin()) &&
                        size >= kRecordOverhead && size <= kMaxRecordSize;
  return is_valid ? size : 0;
}

std::size_t Session::get_readable_size_bound() const {
  const std::size_t buffered_size = unread_plaintext_.size() - unread_offset_;
  if (!is_established_ || failure_ || has_peer_finished_) return buffered_size;
  const std::size_t readable_size = stream_.get_readable_size();
  const auto record_size = find_record_size();
  if (record_size && *record_size <= readable_size) return buffered_size + readable_size;
  // A read() is also needed to report that the stream was truncated.
  return buffered_size + (stream_.has_peer_finished() ? 1 : 0);
}

std::size_t Session::read(MutableBytes output) {
  std::size_t stored_size = read_buffered_plaintext(output);
  while (stored_size < output.size() && is_established_ && !failure_ && !has_peer_finished_) {
    const std::size_t readable_size = stream_.get_readable_size();
    const auto record_size = find_record_size();
    if (record_size == 0) {
      fail_record(std::min(readable_size, kMaxRecordSize), "has an invalid header");
    } else if (!record_size || *record_size > readable_size) {
      if (stream_.has_peer_finished()) {
        fail({FailureKind::kTruncated, "the stream ended without a TLS close_notify"});
      }
      break;
    } else if (const std::size_t inner_size = *record_size - kRecordOverhead + 1;
               inner_size <= output.size() - stored_size) {
      stored_size += open_record(*record_size, &output[stored_size]);
    } else if (stored_size == 0) {
      unread_plaintext_.resize(inner_size);
      unread_plaintext_.resize(open_record(*record_size, unread_plaintext_.data()));
      stored_size = read_buffered_plaintext(output);
    } else {
      break;
    }
  }
  if (is_established_) update_read_threshold();
  return stored_size;
}

void Session::update_read_threshold() {
  stream_.set_read_threshold(failure_ ? 0 : find_record_size().value_or(0));
}

std::size_t Session::read_buffered_plaintext(MutableBytes output) {
  const std::size_t size = std::min(output.size(), unread_plaintext_.size() - unread_offset_);
  std::copy_n(unread_plaintext_.begin() + unread_offset_, size, output.begin());
  unread_offset_ += size;
  if (unread_offset_ == unread_plaintext_.size()) {
    unread_plaintext_ = Buffer();
    unread_offset_ = 0;
  }
  return size;
}

// Returns the number of application bytes in `output`.
std::size_t Session::open_record(std::size_t record_size, std::uint8_t* output) {
  std::size_t size = record_size - kRecordHeaderSize - kRecordTagSize;
  std::array<std::uint8_t, kRecordHeaderSize> header{};
  std::array<std::uint8_t, kRecordTagSize> tag{};
  copy_from_stream(stream_, 0, header);
  copy_from_stream(stream_, record_size - kRecordTagSize, tag);
  if (!read_cipher_.open_record(header, gather_from_stream(stream_, kRecordHeaderSize, size), tag,
                                output)) {
    fail_record(record_size, "failed authentication");
    return 0;
  }
  // The content is followed by its type and by any number of zeros (RFC 8446 section 5.4).
  do {
    --size;
  } while (size > 0 && output[size] == 0);
  const auto type = static_cast<ContentType>(output[size]);
  if (type == ContentType::kAlert) {
    handle_alert({output, size});
  } else if (type == ContentType::kHandshake) {
    handle_post_handshake_messages({output, size}, record_size);
  } else if (type != ContentType::kApplicationData) {
    fail({FailureKind::kAlert, fmt::format("unexpected TLS content type {}", output[size])});
  }
  handshake_.reset();
  consume_stream(record_size);
  return type == ContentType::kApplicationData ? size : 0;
}

void Session::handle_alert(Bytes alert) {
  if (alert.size() != 2) {
    fail({FailureKind::kAlert, fmt::format("a TLS alert has {} bytes, expected 2", alert.size())});
  } else if (alert[1] == SSL_AD_CLOSE_NOTIFY) {
    has_peer_finished_ = true;
  } else if (alert[1] != SSL_AD_USER_CANCELLED) {
    fail(describe_alert(alert[1], FailureKind::kAlert));
  }
}

// A message must not span records, which no peer needs for a ticket or a key update.
void Session::handle_post_handshake_messages(Bytes messages, std::size_t record_size) {
  constexpr std::uint32_t kKeyUpdateHeader = SSL3_MT_KEY_UPDATE << 24 | 1;
  if (messages.size() == kMessageHeaderSize + 1 &&
      load_big_endian<std::uint32_t>(messages.data()) == kKeyUpdateHeader &&
      messages.back() <= SSL_KEY_UPDATE_REQUESTED) {
    read_cipher_.update_key();
    is_key_update_requested_ |= messages.back() == SSL_KEY_UPDATE_REQUESTED;
  } else if (!messages.empty() && messages[0] == SSL3_MT_NEWSESSION_TICKET) {
    store_ticket(record_size);
  } else {
    fail({FailureKind::kAlert, "unexpected TLS handshake message after the handshake"});
  }
}

std::size_t Session::get_write_capacity() const {
  return is_established_ && !is_write_closed_ ? stream_.get_write_capacity() : 0;
}

void Session::write(std::initializer_list<Bytes> parts) {
  if (is_write_closed_) return;
  if (!is_established_) {
    for (const Bytes part : parts)
      early_writes_.insert(early_writes_.end(), part.begin(), part.end());
    return;
  }
  Fragments fragments;
  std::size_t free_size = kMaxRecordPlaintextSize;
  const auto flush_record = [&] {
    update_write_key_if_due();
    write_record(ContentType::kApplicationData, fragments);
    fragments.clear();
    free_size = kMaxRecordPlaintextSize;
  };
  for (Bytes part : parts) {
    while (!part.empty()) {
      fragments.push_back(part.first(std::min(part.size(), free_size)));
      part = part.subspan(fragments.back().size());
      free_size -= fragments.back().size();
      if (free_size == 0) flush_record();
    }
  }
  if (!fragments.empty()) flush_record();
}

void Session::write_padding() {
  if (!is_established_ || is_write_closed_) return;
  update_write_key_if_due();
  write_record(ContentType::kApplicationData, {}, kMaxRecordPlaintextSize);
}

void Session::close_write() {
  if (std::exchange(is_write_closed_, true)) return;
  if (is_established_) write_alert(SSL_AD_CLOSE_NOTIFY);
  // After a failed handshake this delivers the alert. Otherwise the handshake's end closes.
  if (is_established_ || failure_) stream_.close_write();
}

void Session::write_record(ContentType type, std::span<const Bytes> parts,
                           std::size_t padding_size) {
  static constexpr std::array<std::uint8_t, kMaxRecordPlaintextSize> kZeros{};
  const auto type_byte = static_cast<std::uint8_t>(type);
  Fragments plaintext(parts.begin(), parts.end());
  plaintext.emplace_back(&type_byte, 1);
  plaintext.emplace_back(kZeros.data(), padding_size);
  std::array<std::uint8_t, kMaxRecordSize> storage;
  const MutableBytes record(storage.data(), sum_sizes(parts) + padding_size + kRecordOverhead);
  write_cipher_.seal_record(plaintext, record);
  stream_.write(record);
}

void Session::write_alert(std::uint8_t description) {
  const std::uint8_t level = description == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  const std::array alert{level, description};
  write_record(ContentType::kAlert, std::array{Bytes(alert)});
}

// RFC 8446 section 4.6.3.
void Session::update_write_key_if_due() {
  if (!std::exchange(is_key_update_requested_, false) &&
      write_cipher_.get_sequence_number() < context_.options_.key_update_record_count) {
    return;
  }
  static constexpr std::array<std::uint8_t, 5> kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                          SSL_KEY_UPDATE_NOT_REQUESTED};
  write_record(ContentType::kHandshake, std::array{Bytes(kKeyUpdate)});
  write_cipher_.update_key();
}

std::optional<std::uint64_t> Session::get_incomplete_record_offset() const {
  const std::size_t readable_size = stream_.get_readable_size();
  if (!is_established_ || failure_ || readable_size == 0 ||
      find_record_size().value_or(kRecordHeaderSize) <= readable_size) {
    return std::nullopt;
  }
  return read_offset_;
}

Buffer Session::copy_stream_bytes(std::size_t size) const {
  Buffer bytes(size);
  copy_from_stream(stream_, 0, bytes);
  return bytes;
}

void Session::consume_stream(std::size_t size) {
  if (size > 0) stream_.consume(size);
  read_offset_ += size;
}

void Session::fail(Failure failure) {
  Context::Counters& counters = context_.counters_;
  counters.certificate_failure_count += failure.kind == FailureKind::kCertificate ? 1 : 0;
  counters.handshake_failure_count +=
      failure.kind == FailureKind::kHandshake || failure.kind == FailureKind::kProtocol ? 1 : 0;
  counters.record_failure_count += failure.kind == FailureKind::kRecord ? 1 : 0;
  failure_ = std::make_unique<Failure>(std::move(failure));
}

// Sends no alert, so that the application can still report the evidence to its peer.
void Session::fail_record(std::size_t size, std::string_view cause) {
  fail({.kind = FailureKind::kRecord,
        .message = fmt::format("the TLS record at stream offset {} {}", read_offset_, cause),
        .record_offset = read_offset_,
        .record_bytes = copy_stream_bytes(size)});
}

}  // namespace haul::tls
