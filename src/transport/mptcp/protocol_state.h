// The parts of a connection that its SegmentProcessor and its Transmitter work on.
#pragma once

#include "transport/mptcp/address_signals.h"
#include "transport/mptcp/data_receiver.h"
#include "transport/mptcp/data_sender.h"
#include "transport/mptcp/fallback.h"
#include "transport/mptcp/forgery_detector.h"

namespace haul::mptcp {

struct ProtocolState {
  ProtocolState(Context& endpoint_context, const StreamConfig& stream_config, const Key& key,
                bool opens_subflows)
      : context(endpoint_context),
        is_opener(opens_subflows),
        fallback(opens_subflows),
        local_key(key),
        config(stream_config),
        receiver(context, config, remote_key),
        sender(config, local_key) {}

  [[nodiscard]] bool has_working_subflow() const {
    return std::ranges::any_of(subflows, [](const auto& subflow) { return subflow->is_working(); });
  }

  Context& context;
  bool is_opener;
  bool is_idle = false;               // See Stream::set_idle().
  bool allows_deferred_acks = false;  // See Stream::allow_deferred_acks().
  // The least time between two probes, SYNs or timeouts on one path, as of the last full turn.
  Duration retry_interval{};
  Fallback fallback;
  Subflows subflows;
  Key local_key;
  Key remote_key;
  StreamConfig config;
  DataReceiver receiver;
  DataSender sender;
  ForgeryDetector forgery_detector;
  AddressSignals address_signals;
};

}  // namespace haul::mptcp
