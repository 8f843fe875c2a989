// A source like the agent's, whose bytes, ordinal and Seal a test supplies when it chooses.
#pragma once

#include "base/random.h"
#include "upload/client/source.h"

namespace haul::upload {

class GrowingSource final : public Source {
 public:
  // Sources of one name have the same id.
  explicit GrowingSource(std::string name, Ordinal ordinal = {1}, std::uint64_t content_seed = 1)
      : description{.name = std::move(name), .upload_id = {1}, .supplies_ordinal = true},
        ordinal_(ordinal),
        random_(content_seed) {}

  void append_bytes(std::size_t size) {
    for (; size > 0; --size) content_.push_back(static_cast<std::uint8_t>(random_.draw_u64()));
    notify_client();
  }
  void set_ordinal(Ordinal ordinal) {
    ordinal_ = ordinal;
    notify_client();
  }
  // The Seal follows once every byte has been read or checked.
  void finish_content() {
    is_finished_ = true;
    notify_client();
  }
  void set_blocked(bool is_blocked) {
    is_blocked_ = is_blocked;
    notify_client();
  }

  [[nodiscard]] const SourceDescription& get_description() const override { return description; }
  [[nodiscard]] std::uint64_t get_available_size() const override { return content_.size(); }
  [[nodiscard]] std::uint64_t get_first_offset() const override { return first_offset; }
  [[nodiscard]] Ordinal get_ordinal() const override { return ordinal_; }
  Expected<std::optional<Seal>> poll_seal() override {
    if (!is_finished_ || hashed_size_ < content_.size()) return std::nullopt;
    return Seal{content_.size(), compute_sha256(content_)};
  }
  Expected<Bytes> read(std::uint64_t offset) override {
    if (offset < first_offset)
      return make_error(ErrorCause::kFailed, "offset={} is discarded", offset);
    if (is_blocked_) return Bytes{};
    const Bytes block =
        Bytes(content_).subspan(offset, std::min(content_.size() - offset, 64 * kKibibyte));
    record_hashing(offset + block.size());
    return block;
  }
  Expected<bool> check_prefix(const Sha256State& state) override {
    if (is_blocked_) return false;
    Sha256State own_state;
    own_state.update(Bytes(content_).first(std::min(content_.size(), state.byte_count)));
    if (own_state != state) return make_error(ErrorCause::kContentMismatch, "another prefix");
    record_hashing(state.byte_count);
    return true;
  }
  void set_ready_handler(const std::function<void()>& handler) override { handler_ = handler; }

  SourceDescription description;
  std::uint64_t first_offset = 0;

 private:
  void record_hashing(std::uint64_t size) {
    if (size <= hashed_size_) return;
    hashed_size_ = size;
    if (size == content_.size()) notify_client();
  }
  void notify_client() {
    if (handler_) handler_();
  }

  Ordinal ordinal_;
  SeededRandom random_;
  Buffer content_;
  std::function<void()> handler_;
  std::uint64_t hashed_size_ = 0;
  bool is_finished_ = false;
  bool is_blocked_ = false;
};

}  // namespace haul::upload
