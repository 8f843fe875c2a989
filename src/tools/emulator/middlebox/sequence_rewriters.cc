// Middleboxes that give the two sides of a flow different sequence numbers.
#include <algorithm>
#include <deque>

#include "tools/emulator/middlebox/flow_table.h"
#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {
namespace {

class RewriteSequence final : public Middlebox {
 public:
  explicit RewriteSequence(const RewriteSequenceConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    const FlowKey flow = packet.get_flow();
    const Offsets* offsets = offsets_.find_flow(flow);
    if (offsets == nullptr && packet.is_opening()) {
      offsets = &(offsets_.get_or_add_flow(flow) = {
                      {context.random.draw_u32(), context.random.draw_u32()}});
    }
    if (offsets != nullptr) {
      const std::uint32_t ack_offset = (*offsets)[reverse_direction(packet.get_direction())];
      packet.set_sequence(packet.get_sequence() + (*offsets)[packet.get_direction()]);
      if (packet.has_any_flag(wire::kAck)) packet.set_ack(packet.get_ack() - ack_offset);
      if (config_.fixes_sack) {
        packet.translate_sack_blocks([=](std::uint32_t edge) { return edge - ack_offset; });
      }
      context.count_action();
    }
    context.send_packet(std::move(packet));
  }

 private:
  using Offsets = ByDirection<std::uint32_t>;

  RewriteSequenceConfig config_;
  FlowTable<Offsets> offsets_;
};

// Edits the uplink stream like an application-level gateway: it translates all later sequence
// numbers, and repeats an edit in a retransmission.
class ResizePayload final : public Middlebox {
 public:
  explicit ResizePayload(const ResizePayloadConfig& config)
      : probability_(config.probability),
        removed_size_(1 + std::max(0, -config.size_change)),
        inserted_size_(1 + std::max(0, config.size_change)) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    Flow& flow = flows_.track_flow(packet);
    if (packet.is_uplink()) {
      if (packet.has_stream_data()) draw_edit(context, flow, packet);
      context.send_packet(apply_edits(flow, packet));
      return;
    }
    if (packet.has_any_flag(wire::kAck)) {
      packet.set_ack(translate_to_client(flow, packet.get_ack()));
      packet.translate_sack_blocks(
          [&](std::uint32_t edge) { return translate_to_client(flow, edge); });
    }
    context.send_packet(std::move(packet));
  }

 private:
  static constexpr std::uint8_t kFillerByte = '#';
  static constexpr std::size_t kMaxEditCount = 1024;

  struct Flow {
    std::optional<std::uint32_t> initial_sequence;
    std::optional<std::uint32_t> next_sequence;
    // The client's sequence numbers at which `removed_size_` bytes become `inserted_size_` bytes.
    std::deque<std::uint32_t> edits;
    std::uint32_t forgotten_offset = 0;  // The total size change of the edits before those.
  };

  void draw_edit(MiddleboxContext& context, Flow& flow, const TcpPacket& packet) const {
    const std::uint32_t sequence = packet.get_sequence();
    const std::size_t size = packet.get_payload().size();
    const bool is_new = !is_before(sequence, flow.next_sequence.value_or(sequence));
    const std::uint32_t end = packet.get_end_sequence();
    flow.next_sequence = get_later_sequence(flow.next_sequence.value_or(end), end);
    if (!is_new || size < removed_size_ || !context.random.draw_bool(probability_)) return;
    if (flow.edits.size() == kMaxEditCount) {
      flow.edits.pop_front();
      flow.forgotten_offset += inserted_size_ - removed_size_;
    }
    flow.edits.push_back(sequence + context.random.draw_below(size - removed_size_ + 1));
    context.count_action();
  }

  [[nodiscard]] TcpPacket apply_edits(const Flow& flow, const TcpPacket& packet) const {
    const std::uint32_t begin = packet.get_sequence();
    const Bytes payload = packet.get_payload();
    const auto to_index = [&](std::uint32_t sequence) {
      return is_before(sequence, begin) ? 0
                                        : std::min<std::size_t>(sequence - begin, payload.size());
    };
    TcpPacket edited = packet.copy_with_payload({});
    std::uint32_t offset = flow.forgotten_offset;
    std::size_t index = 0;
    for (const std::uint32_t edit : flow.edits) {
      if (is_before(edit, begin)) {
        offset += inserted_size_ - std::min(removed_size_, begin - edit);
      } else if (to_index(edit) < payload.size()) {
        edited.append_payload(payload.subspan(index, std::max(index, to_index(edit)) - index));
        edited.append_payload(Buffer(inserted_size_, kFillerByte));
      } else {
        break;
      }
      index = to_index(edit + removed_size_);
    }
    edited.append_payload(payload.subspan(index));
    edited.set_sequence(begin + offset);
    return edited;
  }

  [[nodiscard]] std::uint32_t translate_to_client(const Flow& flow, std::uint32_t sequence) const {
    sequence -= flow.forgotten_offset;
    for (const std::uint32_t edit : flow.edits) {
      if (!is_before(edit, sequence)) break;
      if (is_before(sequence, edit + inserted_size_)) return edit;
      sequence -= inserted_size_ - removed_size_;
    }
    return sequence;
  }

  double probability_;
  std::uint32_t removed_size_;
  std::uint32_t inserted_size_;
  FlowTable<Flow> flows_;
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const RewriteSequenceConfig& config) {
  return std::make_unique<RewriteSequence>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const ResizePayloadConfig& config) {
  return std::make_unique<ResizePayload>(config);
}

}  // namespace haul::emulator
