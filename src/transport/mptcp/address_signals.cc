#include "transport/mptcp/address_signals.h"

#include <algorithm>

namespace haul::mptcp {
namespace {

constexpr std::size_t kMaxSignalCount = 16;
constexpr Duration kRepeatInterval = 1s;

}  // namespace

void AddressSignals::enqueue_add_address(const wire::AddAddress& option) {
  const bool is_echo = !option.truncated_hmac;
  enqueue_signal({.option = option, .remaining_count = is_echo ? 1 : 5});
}

void AddressSignals::enqueue_remove_address(std::uint8_t address_id) {
  enqueue_signal({.option = {.address_id = address_id}, .is_removal = true, .remaining_count = 2});
}

void AddressSignals::enqueue_signal(const Signal& signal) {
  if (signals_.size() == kMaxSignalCount) signals_.erase(signals_.begin());
  signals_.push_back(signal);
}

void AddressSignals::handle_echo(std::uint8_t address_id) {
  std::erase_if(signals_, [&](const Signal& signal) {
    return signal.option.truncated_hmac && signal.option.address_id == address_id;
  });
}

bool AddressSignals::poll_option(TimePoint now, wire::Options& options) {
  const auto signal = std::ranges::min_element(signals_, {}, &Signal::next_send_time);
  if (signal == signals_.end() || signal->next_send_time > now) return false;
  if (signal->is_removal) {
    options.remove_address = {.address_ids = {signal->option.address_id}, .count = 1};
  } else {
    options.add_address = signal->option;
  }
  signal->next_send_time = now + kRepeatInterval;
  if (--signal->remaining_count == 0) signals_.erase(signal);
  return true;
}

TimePoint AddressSignals::get_next_deadline() const {
  return signals_.empty() ? kNever
                          : std::ranges::min(signals_, {}, &Signal::next_send_time).next_send_time;
}

}  // namespace haul::mptcp
