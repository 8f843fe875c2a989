// Collects what the next Receipt of one connection says, and decides when it cannot wait.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "upload/protocol/ranges.h"

namespace haul::upload {

class ReceiptBuilder {
 public:
  void add_processed_bytes(std::uint64_t byte_count) { processed_bytes_ += byte_count; }
  void set_window(const Window& window) {
    const auto entry = std::ranges::find(windows_, window.handle, &Window::handle);
    (entry == windows_.end() ? windows_.emplace_back() : *entry) = window;
  }
  void remove_window(Handle handle) {
    std::erase_if(windows_, [handle](const Window& window) { return window.handle == handle; });
  }

  // Behind a proxy the sender's slow start runs on receipts, so the first ones are frequent. Its
  // window is several times the receipted bytes, so a busy server reports only each doubling.
  [[nodiscard]] bool is_due(bool is_busy = false) const {
    return processed_bytes_ - reported_bytes_ >
           std::min(reported_bytes_ / (is_busy ? 1 : 8), kMaxUnreportedBytes);
  }
  // Returns nullopt if there is nothing new.
  std::optional<Receipt> take_receipt() {
    if (processed_bytes_ == reported_bytes_ && windows_.empty()) return std::nullopt;
    reported_bytes_ = processed_bytes_;
    return Receipt{processed_bytes_, std::exchange(windows_, {})};
  }

 private:
  static constexpr std::uint64_t kMaxUnreportedBytes = 512 * kKibibyte;

  std::uint64_t processed_bytes_ = 0;
  std::uint64_t reported_bytes_ = 0;
  std::vector<Window> windows_;
};

}  // namespace haul::upload
