// A FIFO queue that allocates on first use and reuses its slots.
#pragma once

#include <algorithm>
#include <vector>

namespace haul::emulator {

template <typename Element>
class RingQueue {
 public:
  [[nodiscard]] bool is_empty() const { return size_ == 0; }
  [[nodiscard]] Element& get_front() { return slots_[head_]; }
  [[nodiscard]] const Element& get_front() const { return slots_[head_]; }

  // The returned slot holds a previous element, whose memory an assignment can reuse.
  Element& append_slot() {
    if (size_ == slots_.size()) {
      std::rotate(slots_.begin(), slots_.begin() + head_, slots_.end());
      head_ = 0;
      slots_.resize(std::max<std::size_t>(4, 2 * size_));
    }
    return slots_[(head_ + size_++) & (slots_.size() - 1)];
  }
  void remove_front() {
    head_ = (head_ + 1) & (slots_.size() - 1);
    --size_;
  }

 private:
  std::vector<Element> slots_;  // The size is 0 or a power of two.
  std::size_t head_ = 0;
  std::size_t size_ = 0;
};

}  // namespace haul::emulator
