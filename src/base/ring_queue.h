// A double-ended queue with random access that, unlike std::deque, can hold no memory when empty.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

namespace haul {

template <typename Element>
class RingQueue {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  Element& operator[](std::size_t index) { return slots_[(head_ + index) & (capacity_ - 1)]; }
  const Element& operator[](std::size_t index) const {
    return slots_[(head_ + index) & (capacity_ - 1)];
  }
  Element& front() { return (*this)[0]; }
  Element& back() { return (*this)[size_ - 1]; }
  [[nodiscard]] const Element& front() const { return (*this)[0]; }
  [[nodiscard]] const Element& back() const { return (*this)[size_ - 1]; }

  Element& push_back(Element element) {
    if (size_ == capacity_) grow();
    return (*this)[size_++] = std::move(element);
  }
  void pop_front() {
    front() = Element{};
    head_ = (head_ + 1) & (capacity_ - 1);
    --size_;
  }
  void pop_back() {
    back() = Element{};
    --size_;
  }
  // Also frees the memory.
  void clear() { *this = RingQueue{}; }

  // The index of the first element for which `is_before` is false; those that satisfy it come
  // first.
  template <typename Predicate>
  [[nodiscard]] std::size_t find_partition_point(Predicate is_before) const {
    std::size_t low = 0;
    for (std::size_t high = size_; low < high;) {
      const std::size_t middle = (low + high) / 2;
      if (is_before((*this)[middle])) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

 private:
  void grow() {
    const std::uint32_t capacity = std::max<std::uint32_t>(2, 2 * capacity_);
    auto slots = std::make_unique<Element[]>(capacity);
    for (std::size_t index = 0; index < size_; ++index) slots[index] = std::move((*this)[index]);
    slots_ = std::move(slots);
    capacity_ = capacity;
    head_ = 0;
  }

  std::unique_ptr<Element[]> slots_;
  std::uint32_t capacity_ = 0;  // 0 or a power of two.
  std::uint32_t head_ = 0;
  std::uint32_t size_ = 0;
};

}  // namespace haul
