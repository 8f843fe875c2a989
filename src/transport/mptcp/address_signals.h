// The ADD_ADDR and REMOVE_ADDR options that a connection has yet to send (RFC 8684 section 3.4).
#pragma once

#include <vector>

#include "base/time.h"
#include "transport/wire/options.h"

namespace haul::mptcp {

// Neither option is delivered reliably, so each is repeated a few times, or until its echo arrives.
class AddressSignals {
 public:
  void enqueue_add_address(const wire::AddAddress& option);
  void enqueue_remove_address(std::uint8_t address_id);
  void handle_echo(std::uint8_t address_id);

  // Sets one due option in `options`, or returns false.
  bool poll_option(TimePoint now, wire::Options& options);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct Signal {
    wire::AddAddress option;  // Only its address ID for a removal.
    bool is_removal = false;
    int remaining_count = 0;
    TimePoint next_send_time = TimePoint::min();
  };

  void enqueue_signal(const Signal& signal);

  std::vector<Signal> signals_;
};

}  // namespace haul::mptcp
