// A test that plays the peer of one endpoint, segment by segment, in virtual time.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "transport/mptcp/endpoint.h"
#include "transport/mptcp/keys.h"

namespace haul::mptcp::testing {

// Sequence numbers are relative to the SYN, and data offsets count from 0. A path has one subflow.
class ScriptTest : public ::testing::Test, PacketSink {
 protected:
  struct Input {
    std::uint8_t flags = wire::kAck;
    std::optional<std::uint32_t> sequence;  // By default, the next one.
    std::optional<std::uint32_t> ack;       // By default, of all that the endpoint has sent.
    std::string_view payload;
    wire::Options options;
    std::int32_t timestamp_shift = 0;  // Milliseconds.
    bool echoes_syn = false;           // Otherwise, the echoed timestamp is invalid.
  };

  struct Output : wire::Segment {
    std::string text;  // Replaces the payload.
  };

  // Each completes a handshake with MP_CAPABLE on path 0, and discards its output.
  void establish_opener(std::size_t path_count = 1, bool offers_sack = true);
  void establish_listener();
  // Sends "first" as the opener's first mapping, and its DATA_ACK.
  void confirm_opener();
  // Sends the SYN/ACK for the opener's latest join on the path.
  void answer_join(std::size_t path_index);
  // Returns the listener's SYN/ACK.
  Output send_syn(std::size_t path_index, const wire::Options& options);
  void join_listener(std::size_t path_index, bool is_backup = false);

  void inject_segment(std::size_t path_index, const Input& input);
  void advance_time(Duration duration);
  void write_text(std::string_view text);
  std::string read_text();
  // What the endpoint has sent on the path since the last call.
  std::vector<Output> take_output(std::size_t path_index);
  Output take_last_output(std::size_t path_index);
  [[nodiscard]] std::uint64_t get_count(Counter counter) const {
    return endpoint_.get_counters()[counter];
  }

  [[nodiscard]] wire::Options make_data_ack(std::uint64_t data_offset) const;
  // Also acknowledges offset 0.
  [[nodiscard]] Input make_data(std::uint64_t data_offset, std::uint32_t sequence,
                                std::string_view payload, bool has_data_fin = false) const;

  SeededRandom random_{1};
  Endpoint endpoint_{{}, random_};
  StreamPtr stream_;
  Key peer_key_ = derive_key(0x0123'4567'89ab'cdef);
  Key endpoint_key_;

 private:
  struct Path {
    SocketAddress endpoint_address;
    SocketAddress peer_address;
    std::uint32_t endpoint_initial_sequence = 0;
    std::uint32_t endpoint_sequence = 0;
    std::uint32_t peer_sequence = 0;
    std::vector<Output> output;
    std::uint32_t syn_timestamp = 0;
  };

  MutableBytes reserve_packet(const Route& route, std::size_t size) override;
  void commit_packet() override;

  TimePoint now_{1000s};
  std::map<std::size_t, Path> paths_;
  std::size_t sending_path_index_ = 0;
  Buffer packet_;
  bool is_listening_ = false;
};

}  // namespace haul::mptcp::testing
