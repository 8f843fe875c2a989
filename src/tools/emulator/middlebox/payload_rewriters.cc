// Middleboxes that alter payload bytes and keep their number.
#include <algorithm>

#include "tools/emulator/middlebox/flow_table.h"
#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {
namespace {

// Returns false if all of the payload's 16-bit words are equal.
bool swap_words(MutableBytes payload, RandomSource& random) {
  const std::size_t word_count = payload.size() / 2;
  if (word_count < 2) return false;
  const std::size_t first_index = random.draw_below(word_count);
  const std::size_t search_index = random.draw_below(word_count);
  const MutableBytes first = payload.subspan(2 * first_index, 2);
  for (std::size_t step = 0; step < word_count; ++step) {
    const MutableBytes second = payload.subspan(2 * ((search_index + step) % word_count), 2);
    if (std::ranges::equal(first, second)) continue;
    std::ranges::swap_ranges(first, second);
    return true;
  }
  return false;
}

class RewritePayload final : public Middlebox {
 public:
  explicit RewritePayload(const RewritePayloadConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (includes_direction(config_.directions, packet.get_direction()) &&
        packet.has_stream_data() && context.random.draw_bool(config_.probability)) {
      if (config_.mode == RewritePayloadConfig::Mode::kFlip) {
        flip_bit(packet.edit_payload(), context.random);
        context.count_action();
      } else if (swap_words(packet.edit_payload(), context.random)) {
        context.count_action();
      }
    }
    context.send_packet(std::move(packet));
  }

 private:
  RewritePayloadConfig config_;
};

// Overwrites retransmitted uplink bytes with those that first had their sequence numbers.
class ReplayCache final : public Middlebox {
 public:
  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (packet.is_uplink() && (packet.is_opening() || packet.has_stream_data())) {
      Flow& flow = flows_.track_flow(packet);
      if (packet.has_stream_data() && flow.replay_or_store(packet)) context.count_action();
    }
    context.send_packet(std::move(packet));
  }

 private:
  static constexpr std::size_t kMaxSegmentCount = 4096;

  struct Flow {
    std::optional<std::uint32_t> initial_sequence;
    std::int64_t last_offset = 0;             // The last sequence number, extended to 64 bits.
    std::map<std::int64_t, Buffer> segments;  // By extended sequence number.

    bool replay_or_store(TcpPacket& packet) {
      last_offset += static_cast<std::int32_t>(packet.get_sequence() - last_offset);
      const std::int64_t begin = last_offset;
      const std::int64_t end = begin + std::ssize(packet.get_payload());
      bool is_replayed = false;
      auto segment = segments.upper_bound(begin);
      if (segment != segments.begin()) --segment;
      for (; segment != segments.end() && segment->first < end; ++segment) {
        const auto& [cached_begin, cached_bytes] = *segment;
        const std::int64_t overlap_begin = std::max(begin, cached_begin);
        const std::int64_t overlap_end = std::min(end, cached_begin + std::ssize(cached_bytes));
        if (overlap_begin >= overlap_end) continue;
        std::copy_n(&cached_bytes[overlap_begin - cached_begin], overlap_end - overlap_begin,
                    &packet.edit_payload()[overlap_begin - begin]);
        is_replayed = true;
      }
      Buffer& cached_bytes = segments[begin];
      const Bytes payload = packet.get_payload();
      if (cached_bytes.size() < payload.size()) cached_bytes.assign(payload.begin(), payload.end());
      if (segments.size() > kMaxSegmentCount) segments.erase(segments.begin());
      return is_replayed;
    }
  };

  FlowTable<Flow> flows_;
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const RewritePayloadConfig& config) {
  return std::make_unique<RewritePayload>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const ReplayCacheConfig& /*config*/) {
  return std::make_unique<ReplayCache>();
}

}  // namespace haul::emulator
